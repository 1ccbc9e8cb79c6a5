#include "roles/controller/failure_detection/heartbeat_delays.h"

#include <algorithm>

#include "protocol/zone_label.h"
#include "roles/controller/placement/spread_guard.h"

namespace cirrus::controller {
namespace {

constexpr size_t kMinLateZoneCount = 2;
// A node that is silent for longer has failed, and says nothing about its link.
constexpr Duration kObservationPeriod = 3s;

bool is_recent(const NodeRegistry& registry, std::optional<Duration> time) {
  return time.has_value() && registry.get_clock() - *time < kObservationPeriod;
}

bool is_observed(const NodeRegistry& registry, const NodeRecord& record) {
  return (record.session != 0 || record.is_relayed) && is_recent(registry, record.last_report_time);
}

// Machines that have failed together send no late heartbeat.
bool are_most_zones_late(const NodeRegistry& registry, const NodeInfo& controller) {
  ZoneViewSet zones;
  ZoneViewSet punctual_zones;
  ZoneViewSet resumed_zones;
  for (const auto& [id, record] : registry.get_records()) {
    const std::string& zone = record.report.node.zone;
    if (!is_observed(registry, record) || is_same_zone_label(zone, controller.zone) ||
        registry.is_in_late_availability_zone(id)) {
      continue;
    }
    zones.insert(zone);
    if (is_punctual(registry, record)) punctual_zones.insert(zone);
    if (is_recent(registry, record.last_late_time)) resumed_zones.insert(zone);
  }
  return resumed_zones.size() >= kMinLateZoneCount && 2 * punctual_zones.size() < zones.size();
}

ZoneSet list_late_availability_zones(const NodeRegistry& registry,
                                     size_t min_zone_count = kMinLateZoneCount) {
  struct Zones {
    ZoneViewSet all;
    ZoneViewSet punctual;
  };
  ZoneMap<Zones> availability_zones;
  for (const auto& [id, record] : registry.get_records()) {
    const NodeInfo& node = record.report.node;
    if (node.availability_zone.empty() || !is_observed(registry, record)) continue;
    Zones& zones = availability_zones[node.availability_zone];
    zones.all.insert(node.zone);
    if (is_punctual(registry, record) && !is_recent(registry, record.last_link_fault_time)) {
      zones.punctual.insert(node.zone);
    }
  }
  ZoneSet names;
  for (const auto& [name, zones] : availability_zones) {
    const size_t late_count = zones.all.size() - zones.punctual.size();
    if (late_count >= min_zone_count && late_count > zones.punctual.size()) names.emplace(name);
  }
  return names;
}

bool can_serve_without(const NodeRegistry& registry, const ClusterConfiguration& configuration,
                       const NodeInfo& controller, const std::string& availability_zone) {
  ZoneViewSet log_zones;
  for (const auto& [id, record] : registry.get_records()) {
    if (!is_same_zone_label(record.report.node.availability_zone, availability_zone) &&
        registry.is_alive(record) && is_usable_for_log(registry, configuration, record)) {
      log_zones.insert(record.report.node.zone);
    }
  }
  return !is_same_zone_label(availability_zone, controller.availability_zone) &&
         log_zones.size() >= configuration.replica_count &&
         !registry.has_coordinator_majority(availability_zone);
}

bool has_punctual_majority(const NodeRegistry& registry) {
  const std::vector<NodeInfo>& members = registry.get_coordinators();
  const size_t punctual_count = std::ranges::count_if(members, [&](const NodeInfo& member) {
    return registry.is_alive(member.id) && is_punctual(registry, *registry.find_node(member.id));
  });
  return 2 * punctual_count > members.size();
}

}  // namespace

bool is_fault_in_other_availability_zone(const NodeRegistry& registry, const ClusterState& state,
                                         const NodeInfo& controller) {
  ZoneSet names;
  for (const auto& [id, record] : registry.get_records()) {
    if (!is_recent(registry, record.last_report_time)) continue;
    if (!is_punctual(registry, record) || !registry.is_alive(record))
      names.insert(record.report.node.availability_zone);
  }
  if (names.size() != 1 || names.begin()->empty()) return false;
  const std::vector<Generation>& generations = state.generations;
  const auto is_confined = [&](const LogGroup& group) {
    const std::optional<std::string> name = find_confining_availability_zone(group);
    return name.has_value() && names.contains(*name);
  };
  return !generations.empty() && std::ranges::none_of(generations.back().log_groups, is_confined) &&
         has_punctual_majority(registry) &&
         can_serve_without(registry, state.configuration, controller, *names.begin());
}

bool is_punctual(const NodeRegistry& registry, const NodeRecord& record) {
  return !is_recent(registry, record.last_late_time) &&
         registry.get_clock() - record.last_report_time < kLateReportInterval;
}

void suspect_late_availability_zone(const ControllerContext& context) {
  const ZoneSet names = list_late_availability_zones(context.registry);
  if (names.size() == 1 &&
      can_serve_without(context.registry, context.store.get_state().configuration, context.node,
                        *names.begin())) {
    context.registry.record_late_availability_zone(*names.begin());
  }
}

bool is_own_link_suspect(const NodeRegistry& registry, const NodeInfo& controller) {
  const ZoneSet names = list_late_availability_zones(registry);
  // An availability zone with only a coordinator is never late by itself.
  const bool is_witness_late = !names.empty() && !has_punctual_majority(registry) &&
                               list_late_availability_zones(registry, 1).size() > 1;
  return ((names.size() > 1 || is_witness_late) && !names.contains(controller.availability_zone)) ||
         are_most_zones_late(registry, controller);
}

}  // namespace cirrus::controller
