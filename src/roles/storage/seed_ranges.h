#pragma once

#include "cluster/role.h"

namespace cirrus::storage {

// Returns the ranges that a salvage has taken from the seed of `team`. `point` is just before the
// first entry of the team's stream, which must be committed. Waits while no log answers.
Task<Result<std::vector<KeyRange>>> read_seed_ranges(RoleContext context, TeamId team,
                                                     HistoryPoint point);

}  // namespace cirrus::storage
