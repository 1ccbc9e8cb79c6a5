#pragma once

// What the distributor asks of storage nodes after a forced recovery.

#include <vector>

#include "base/key_range.h"
#include "protocol/history.h"

namespace cirrus {

struct HeldRange {
  KeyRange range;
  bool is_owned = false;
  bool is_complete = false;
  // If not 0, the range left the team at this version, and the rows are those of that version.
  Version dropped_version = 0;
  CIRRUS_FIELDS((1, range), (2, is_owned), (3, is_complete), (5, dropped_version));
};

// A node's copy of a team's data, at its committed version.
struct CopyDescription {
  enum class State : uint8_t {
    absent,     // The node has no readable copy.
    changing,   // The copy has yet to reach its stream, or is being stranded.
    following,  // It follows its stream.
    stranded,   // It is intact, durable and closed, and the logs cannot continue it.
  };

  State state = State::absent;
  TeamId team = kNoTeam;
  HistoryPoint point;
  std::vector<HeldRange> ranges;  // In key order.
  std::vector<TenantId> tenants;
  CIRRUS_FIELDS((1, state), (2, team), (3, point), (4, ranges), (5, tenants));
};

struct DescribeCopyRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.describe_copy"};
  using Reply = CopyDescription;

  // Whether the node must first stop following its stream, so that the copy becomes stranded.
  bool should_strand = false;
  // The start version of the forced recovery. A copy that a trim has stranded is `changing` until
  // the node has tried the logs again after that recovery.
  Version forced_version = 0;
  CIRRUS_FIELDS((1, should_strand), (2, forced_version));
};

}  // namespace cirrus
