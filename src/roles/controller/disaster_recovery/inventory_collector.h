#pragma once

// Collects the inventories from which make_recovery_plan() decides.
//
// Invariant: a collection changes neither the register nor a disk, and fences only generations
// that have ended.

#include "cluster/disaster_recovery/recovery_planner.h"
#include "roles/controller/controller_context.h"
#include "roles/controller/recovery/log_fence.h"

namespace cirrus::controller {

struct EarlierLogs {
  // The register's value with the earlier generations that a forced recovery would read.
  ClusterState state;
  Version tail_version = 0;  // See use_tail_of_predecessor().
};

Task<Result<EarlierLogs>> collect_earlier_logs(ControllerContext context, bool may_omit_log_groups);

// Plans a forced recovery from the running nodes. Fails if the logs permit none.
// Requires: the register has a generation.
Task<Result<RecoveryPlan>> plan_recovery(ControllerContext context, bool has_generation_ended,
                                         bool may_omit_log_groups);

// The same for a recovery that has chosen `point` from `fence`. `state` has the earlier generations
// that the recovery reads.
Task<RecoveryPlan> plan_recovery_at(ControllerContext context, ClusterState state,
                                    const LogFence& fence, RecoveryPoint point);

// Makes all running copies durable, so that no crash changes a source after the logs are given up.
// That includes the unconfirmed versions up to `newest_version`, which the accepted plan keeps. The
// message of an error completes the phrase "waiting for".
Task<Status> persist_copies(ControllerContext context, Version newest_version);

}  // namespace cirrus::controller
