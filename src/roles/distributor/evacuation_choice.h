#pragma once

#include <set>

#include "roles/distributor/node_health_table.h"
#include "roles/distributor/shard_layout.h"

namespace cirrus::distributor {

// Returns those of `incomplete_teams` whose shards should move now.
std::set<TeamId> select_current_evacuations(const std::set<TeamId>& incomplete_teams,
                                            const Metadata& metadata,
                                            const NodeHealthTable& health_table,
                                            const ShardLayout& layout);

}  // namespace cirrus::distributor
