#pragma once

#include "cluster/role.h"

namespace cirrus::commit_proxy {

// Returns once the ready members of `team_id` have applied the committed `version`. It is advisory:
// it does not wait for a failed member, nor long for a slow one, and it returns after a second.
Task<> wait_until_applied(RoleContext context, TeamId team_id, Version version);

}  // namespace cirrus::commit_proxy
