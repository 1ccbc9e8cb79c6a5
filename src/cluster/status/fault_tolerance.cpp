#include "cluster/status/fault_tolerance.h"

#include <algorithm>
#include <functional>
#include <map>

#include "protocol/zone_label.h"

namespace cirrus {

size_t count_remaining_zones(const ServiceRequirement& requirement, NodePredicate is_stopped) {
  ZoneViewSet zones;
  for (const NodeInfo& node : requirement.usable_nodes) {
    if (!is_stopped(node)) zones.insert(node.zone);
  }
  return zones.size();
}

bool is_requirement_met(const ServiceRequirement& requirement, NodePredicate is_stopped) {
  return count_remaining_zones(requirement, is_stopped) >= requirement.required_zone_count;
}

void limit_tolerance(NodeSpan nodes, size_t required_zone_count,
                     std::optional<FaultTolerance>& tolerance) {
  ZoneMap<std::string_view> labels;  // By zone.
  for (const NodeInfo& node : nodes) labels.try_emplace(node.zone, node.availability_zone);
  ZoneMap<size_t> zone_counts;
  for (const auto& [zone, label] : labels) ++zone_counts[label];
  size_t lost_count = std::exchange(zone_counts[""], 0);
  std::multiset<size_t, std::greater<>> sizes;
  for (const auto& [label, count] : zone_counts) sizes.insert(count);

  FaultTolerance limit{.zone_count = labels.size() - std::min(required_zone_count, labels.size())};
  for (const size_t size : sizes) {
    lost_count += size;
    if (size == 0 || lost_count > limit.zone_count) break;
    if (++limit.availability_zone_count == 1)
      limit.further_zone_count = limit.zone_count - lost_count;
  }
  const FaultTolerance previous = tolerance.value_or(limit);
  tolerance = {std::min(previous.zone_count, limit.zone_count),
               std::min(previous.availability_zone_count, limit.availability_zone_count),
               std::min(previous.further_zone_count, limit.further_zone_count)};
}

}  // namespace cirrus
