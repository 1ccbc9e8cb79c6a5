#pragma once

// Works out, without I/O, how far the logs continue rows whose own stream does not: those that have
// changed teams, and those of a FormerCopy.
//
// Invariant: the segments of a key are adjacent, begin at the version of its rows, and each is in a
// stream that received the key's mutations throughout it.

#include <map>
#include <set>

#include "cluster/disaster_recovery/salvage_sources.h"
#include "protocol/moved_row_messages.h"

namespace cirrus {

// Whether a stream has the mutations of `range` just before and just after `version`.
struct RangeControl {
  Version version = 0;
  KeyRange range;
  bool is_held_before = false;
  bool is_held_after = false;
};

// The logs supply the versions (begin_version, end_version] of a team's stream.
struct StreamScan {
  Version begin_version = 0;
  Version end_version = 0;
  std::vector<RangeControl> controls;  // In version order.
};

// A gap in the logs separates the scans of one team.
using StreamScans = std::multimap<TeamId, StreamScan>;

struct StreamScanPlan {
  std::set<Version> row_versions;  // A scan begins at each one that no earlier scan has reached.
  std::set<TeamId> teams;          // The scan adds all others whose streams the logs hold.
  Timeline forced_timeline;
};

// The result is empty unless another stream may continue the best copy of some range.
StreamScanPlan plan_stream_scans(const SalvageSources& sources);

using RowContinuations = std::map<NodeId, ContinueRowsMessage>;

// Chooses the former copies of `inventory`, and adds the rows that the nodes will hold once they
// have applied the returned messages.
RowContinuations predict_best_sources(const Metadata& metadata, const ClusterState& state,
                                      const StreamScans& scans, CopyInventory& inventory);

}  // namespace cirrus
