#pragma once

// A quarantined FormerCopy is a source of the ranges for which no other copy is as new. A node
// serves one copy, so a chosen one replaces its node's own copy in the inventory.

#include <functional>

#include "cluster/disaster_recovery/salvage_sources.h"

namespace cirrus {

// Whether a former copy may be newer than the best copy of some range.
bool may_need_former_copies(const SalvageSources& sources);

// Returns the ranges of `former`, divided at those of `best_sources`. A part counts as complete
// only if it has no source, or an older one.
std::vector<HeldRange> compare_former_ranges(const SalvageSources& sources,
                                             const RangeMap<RangeSource>& best_sources,
                                             const CopyDescription& former);

// Adds to an inventory the rows that its copies would hold after reading the logs.
using RowPredictor = std::function<void(CopyInventory&)>;

// Chooses former copies, newest first. One is chosen only if it improves the source of a range, and
// if other nodes supply all rows and tenants of its node's own copy at the same or a later version.
// Both conditions count the rows of `predict_rows`. The ranges for which another copy is as new
// count as incomplete.
void choose_former_copies(const Metadata& metadata, const ClusterState& state,
                          CopyInventory& inventory, const RowPredictor& predict_rows = {});

}  // namespace cirrus
