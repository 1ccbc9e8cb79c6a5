#pragma once

// The distributor orders a deletion only while enough other copies exist, but a node may replay
// that order much later, from an old disk. So a node asks the current owners before it deletes.

#include "cluster/role.h"
#include "protocol/salvage_messages.h"

namespace cirrus::storage {

inline constexpr Duration kConfirmationInterval = 200ms;

// Returns whether, for each complete one of `ranges`, another node confirms a copy that is at least
// as new as `version`.
Task<bool> confirm_other_copies(RoleContext context, std::vector<HeldRange> ranges,
                                Version version);

}  // namespace cirrus::storage
