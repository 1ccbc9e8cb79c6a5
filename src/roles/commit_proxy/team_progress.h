#pragma once

#include "cluster/role.h"

namespace cirrus::commit_proxy {

// Returns once the ready members of `team_id` have applied the committed `version`, or after a
// second. It does not wait for a failed member, nor long for a slow one, because reads avoid both.
// `is_team_lagging` is the rate limiter's finding that most live members are behind.
Task<> wait_until_applied(RoleContext context, TeamId team_id, Version version,
                          bool is_team_lagging);

}  // namespace cirrus::commit_proxy
