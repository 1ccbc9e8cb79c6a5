#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "cluster/placement_policy.h"

namespace cirrus {

// Reads and commits resume after a failure if each requirement keeps usable nodes in
// `required_zone_count` zones. Every statement about what may fail or stop derives from these.
struct ServiceRequirement {
  enum class Kind : uint8_t { votes, log_group, team, recruits };

  Kind kind = Kind::recruits;
  std::string subject;  // What `usable_nodes` provide, such as "a copy of team 7".
  size_t required_zone_count = 1;
  size_t full_zone_count = 1;  // With full replication.
  std::vector<NodeInfo> usable_nodes;
  std::vector<NodeInfo> unusable_members;  // Empty for recruits.
};

using NodePredicate = absl::FunctionRef<bool(const NodeInfo&)>;

// Returns the number of zones with a usable node that is not stopped.
size_t count_remaining_zones(const ServiceRequirement& requirement, NodePredicate is_stopped);

// Whether the requirement holds without the stopped nodes.
bool is_requirement_met(const ServiceRequirement& requirement, NodePredicate is_stopped);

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
