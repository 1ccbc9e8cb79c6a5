#pragma once

// The commands with which an operator ends the wait for lost disks.

#include "cluster/disaster_recovery/recover_procedure.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {

// Runs `cirruskv recover`, and writes its output to the trace.
Task<RecoverOutcome> run_recover_command(SimulatedCluster& cluster, RecoverOptions options);

// The next functions are single steps of that command, for scenarios with a fault between them.

Task<Result<RecoveryPlan>> fetch_recovery_plan(SimulatedCluster& cluster, bool may_omit_log_groups);

// Returns once the register has the plan.
Task<Status> accept_plan(SimulatedCluster& cluster, RecoveryPlan plan,
                         std::vector<LossReport> accepted_losses, bool may_omit_log_groups);

// Accepts the plan without the loss of any range, if the recovery lacks logs or if
// `has_unavailable_team`. Changes nothing if the plan requires such a loss.
Task<Status> force_recovery(SimulatedCluster& cluster, bool has_unavailable_team,
                            bool may_omit_log_groups = false);

// Returns the losses of ranges that `cirruskv recover` would list now. It has --without-logs only
// if no plan exists otherwise.
std::vector<LossReport> fetch_reported_losses(SimulatedCluster& cluster,
                                              bool may_omit_log_groups = false);

// Accepts that plan if it has such losses, and returns them.
std::vector<LossReport> accept_reported_losses(SimulatedCluster& cluster,
                                               bool may_omit_log_groups = false);

// Runs the command that `cirruskv status` names for lost coordinators or logs, but only if
// the disk of such a node is absent, or lacks an intact log of the last generation. It also
// runs `recover` if restarted logs wait for a team with fewer than two persisted copies.
void run_advised_command(SimulatedCluster& cluster);

}  // namespace cirrus::simulator
