#include "roles/controller/failure_detection/outage_monitor.h"

#include <algorithm>
#include <set>

#include "cluster/storage_opening.h"
#include "protocol/zone_label.h"

namespace cirrus::controller {
namespace {

// Two machines may fail at any time, and are repaired at once.
constexpr size_t kMinFailedZoneCount = 3;

std::vector<std::string> find_failed_availability_zones(const NodeRegistry& registry,
                                                        const Metadata& metadata,
                                                        const ClusterConfiguration& configuration) {
  ZoneMap<ZoneViewSet> member_zones;
  for (const auto& [id, team] : metadata.get_teams()) {
    for (const TeamMember& member : team.members) {
      const NodeInfo& node = member.node;
      if (node.availability_zone.empty() || configuration.is_drained(node.id)) continue;
      member_zones[node.availability_zone].insert(node.zone);
    }
  }
  if (member_zones.empty()) return {};
  ZoneViewSet live_zones;
  ZoneViewSet live_availability_zones;
  for (const auto& [id, record] : registry.get_records()) {
    if (!registry.is_alive(record) && !registry.is_relayed(record)) continue;
    if (is_opening_storage(record.report)) continue;
    live_zones.insert(record.report.node.zone);
    live_availability_zones.insert(record.report.node.availability_zone);
  }
  std::vector<std::string> names;
  for (const auto& [name, zones] : member_zones) {
    const size_t failed_count =
        std::ranges::count_if(zones, [&](const auto& zone) { return !live_zones.contains(zone); });
    if (!live_availability_zones.contains(name) ||
        (failed_count >= kMinFailedZoneCount && 2 * failed_count > zones.size())) {
      names.emplace_back(name);
    }
  }
  return names;
}

}  // namespace

std::vector<std::string> OutageMonitor::update_outages(const NodeRegistry& registry,
                                                       const Metadata& metadata,
                                                       const ClusterConfiguration& configuration) {
  const ControllerOptions& options = registry.get_options();
  const Duration now = registry.get_clock();
  for (const std::string& name :
       find_failed_availability_zones(registry, metadata, configuration)) {
    outages_.try_emplace(name, Outage{.start_time = now}).first->second.last_time = now;
  }
  // Machines do not boot at the same instant. Nor do they register with a new controller at the
  // same instant, which must not delay a repair.
  std::erase_if(outages_, [&](const auto& entry) {
    const Outage& outage = entry.second;
    return now - outage.last_time >
           std::min(outage.last_time - outage.start_time, options.availability_zone_return_timeout);
  });
  std::vector<std::string> names;
  for (const auto& [name, outage] : outages_) {
    if (now - outage.start_time < options.availability_zone_outage_timeout) names.push_back(name);
  }
  return names;
}

}  // namespace cirrus::controller
