#pragma once

#include <cstddef>
#include <optional>

#include "cluster/placement_policy.h"

namespace cirrus {

// What may fail at once, so that reads and commits resume without an operator.
struct FaultTolerance {
  size_t zone_count = 0;
  size_t availability_zone_count = 0;
  // The zones that may fail together with one availability zone.
  size_t further_zone_count = 0;

  friend bool operator==(const FaultTolerance&, const FaultTolerance&) = default;
};

// Lowers `tolerance` until `required_zone_count` zones of `nodes` survive. A node without an
// availability zone may be in any, so it counts as lost with the first.
void limit_tolerance(NodeSpan nodes, size_t required_zone_count,
                     std::optional<FaultTolerance>& tolerance);

}  // namespace cirrus
