#pragma once

// What the register records about the cluster's time. cluster/clock_measurement.h has the rules.

#include <vector>

#include "base/time.h"
#include "protocol/identifiers.h"

namespace cirrus {

// While the machine of `node` runs under `machine_boot_id`, its boot clock plus `boot_time` is an
// estimate of the cluster's time that no step of a wall clock affects.
struct ClockAnchor {
  NodeId node = 0;
  uint64_t machine_boot_id = 0;
  UnixTime boot_time{};
  Address address;
  CIRRUS_STORED_FIELDS((1, node), (2, machine_boot_id), (3, boot_time), (4, address));

  friend bool operator==(const ClockAnchor&, const ClockAnchor&) = default;
};

struct ClockState {
  // The median wall clock minus the cluster's time: the lasting forward steps of that clock, less
  // the later backward ones. It is not negative.
  Duration wall_offset{};
  // At most one for each coordinator. A former one keeps its own until most successors have one.
  std::vector<ClockAnchor> anchors;
  // How often the cluster's time has been set back. It changes only with a new generation.
  uint64_t setback_count = 0;
  CIRRUS_STORED_FIELDS((1, wall_offset), (2, anchors), (3, setback_count));

  friend bool operator==(const ClockState&, const ClockState&) = default;
};

}  // namespace cirrus
