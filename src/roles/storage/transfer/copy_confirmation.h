#pragma once

// The distributor orders a deletion only while enough other copies exist, but a node may replay
// that order much later, from an old disk. So a node asks the current owners before it deletes.

#include "cluster/role.h"
#include "protocol/salvage_messages.h"
#include "roles/storage/versions/shard_history.h"

namespace cirrus::storage {

inline constexpr Duration kConfirmationInterval = 200ms;
inline constexpr Duration kConfirmationTimeout = 1s;

enum class DeletionPurpose : uint8_t {
  // Needs `replica_count` zones, or all in which the owner has a member that is not released.
  free_space,
  // The outdated rows make way for a current copy. That may be what restores `replica_count`
  // copies, so it needs one confirmation.
  replace_copy,
};

// Returns whether, for each complete one of `ranges`, enough other nodes confirm a durable copy
// that is at least as new as `version`.
Task<bool> confirm_other_copies(RoleContext context, std::vector<HeldRange> ranges, Version version,
                                DeletionPurpose purpose);

// Returns the complete ranges of `shards`.
std::vector<HeldRange> list_held_ranges(const ShardMap& shards);

// Returns the parts of the complete `ranges` that are not complete in `shards`.
std::vector<HeldRange> subtract_complete_ranges(const std::vector<HeldRange>& ranges,
                                                const ShardMap& shards);

// Returns a map whose complete ranges are those that the damaged or incomplete copies of the other
// members of `team` can read. Returns nothing if no member reports such a copy.
Task<std::optional<ShardMap>> query_readable_ranges(RoleContext context, Team team);

// Returns once another member of `team_id` has a copy that follows the team's stream.
Task<> wait_for_following_teammate(RoleContext context, TeamId team_id);

}  // namespace cirrus::storage
