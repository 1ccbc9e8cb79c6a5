#pragma once

// What a forced recovery records about logs that are absent or old.

#include "roles/controller/controller_context.h"
#include "roles/controller/recovery/recovery_version.h"

namespace cirrus::controller {

// See RecoveryConditions::applied_versions. Requires: the register has a generation.
std::map<size_t, Version> find_applied_versions(const ControllerContext& context);

// Records where the log groups of `generation` end, if they do not reach `point`.
void record_lost_versions(const RecoveryPoint& point, Generation& generation);

// A generation begins with a copy of its predecessor's tail. If a group of `point` lacks that copy,
// makes readers take the versions up to `tail_version` from the predecessor's logs.
void use_tail_of_predecessor(const RecoveryPoint& point, Version tail_version,
                             Generation& generation);

// Records the last version that each log group of `generation` supplies to a forced recovery.
void record_forced_versions(const RecoveryPoint& point, Generation& generation);

// A retirement rests on reports from storage, which a restore from snapshots may have undone. If
// all copies of a team or a range precede the generations of `state`, prepends the retired ones
// that a node's stored state describes and whose logs still exist, as far as those logs are
// readable. A marked restore also does so if the logs of `state` have no metadata snapshot.
Task<Status> reinstate_retired_generations(const ControllerContext& context, ClusterState& state);

// Gives up the versions of all generations but the last that no running log supplies. A reader
// would wait for them without limit. A group with an absent or damaged log needs `may_omit_logs`.
// A log that has returned makes its versions readable again. Returns the last version of the last
// generation's tail that the logs of its predecessor hold, or 0.
Task<Result<Version>> record_lost_earlier_logs(const ControllerContext& context,
                                               ClusterState& state, bool may_omit_logs);

// The message completes the phrase "waiting for".
Error make_missing_metadata_error(Version position);

// Clears `resets_metadata` of the last generation of `state` if the logs hold a complete snapshot
// after their last gap.
Task<Status> avoid_metadata_reset(const ControllerContext& context, ClusterState& state);

}  // namespace cirrus::controller
