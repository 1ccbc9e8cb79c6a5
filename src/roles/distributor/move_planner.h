#pragma once

#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/move_budget.h"
#include "roles/distributor/node_health_table.h"
#include "roles/distributor/shard_layout.h"

namespace cirrus::distributor {

// Returns the starts of moves, in order of urgency: off teams that are evacuated or full, of the
// empty shards of restores, toward even traffic, toward even size, and onto the team of a neighbor
// that a tiny shard can merge with. Also removes evacuated teams once they are empty, and transfers
// a member of a team whose shards are all in `held_ranges` to their destination.
Changes plan_moves(const Metadata& metadata, const NodeHealthTable& health_table,
                   const ShardLayout& layout, const std::set<KeyRange>& held_ranges,
                   const DistributorOptions& options, MoveBudget& budget);

}  // namespace cirrus::distributor
