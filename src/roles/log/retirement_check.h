#pragma once

// A view omits a log once storage has passed it, which a restore of storage from snapshots undoes.

#include "cluster/role.h"

namespace cirrus::log_role {

// Returns once each team has a running member with a complete copy that is durable at `version`. No
// log of the earlier versions then has the last copy of a commit. After each round of requests,
// `unconfirmed_team`, which must outlive the task, is the first team without one, or kNoTeam.
Task<> wait_for_durable_copies(RoleContext context, Version version, TeamId& unconfirmed_team);

}  // namespace cirrus::log_role
