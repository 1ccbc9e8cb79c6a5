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
bool are_most_zones_late(const ControllerContext& context) {
  const NodeRegistry& registry = context.registry;
  ZoneViewSet zones;
  ZoneViewSet punctual_zones;
  ZoneViewSet resumed_zones;
  for (const auto& [id, record] : registry.get_records()) {
    const std::string& zone = record.report.node.zone;
    if (!is_observed(registry, record) || is_same_zone_label(zone, context.node.zone) ||
        registry.is_in_late_availability_zone(id)) {
      continue;
    }
    zones.insert(zone);
    if (is_punctual(registry, record)) punctual_zones.insert(zone);
    if (is_recent(registry, record.last_late_time)) resumed_zones.insert(zone);
  }
  return resumed_zones.size() >= kMinLateZoneCount && 2 * punctual_zones.size() < zones.size();
}

ZoneSet list_late_availability_zones(const NodeRegistry& registry) {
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
    if (late_count >= kMinLateZoneCount && late_count > zones.punctual.size()) names.emplace(name);
  }
  return names;
}

bool can_serve_without(const ControllerContext& context, const std::string& availability_zone) {
  const NodeRegistry& registry = context.registry;
  const ClusterConfiguration& configuration = context.store.get_state().configuration;
  ZoneViewSet log_zones;
  for (const auto& [id, record] : registry.get_records()) {
    if (!is_same_zone_label(record.report.node.availability_zone, availability_zone) &&
        registry.is_alive(record) && is_usable_for_log(registry, configuration, record)) {
      log_zones.insert(record.report.node.zone);
    }
  }
  return !is_same_zone_label(availability_zone, context.node.availability_zone) &&
         log_zones.size() >= configuration.replica_count &&
         !registry.has_coordinator_majority(availability_zone);
}

}  // namespace

bool is_punctual(const NodeRegistry& registry, const NodeRecord& record) {
  return !is_recent(registry, record.last_late_time) &&
         registry.get_clock() - record.last_report_time < kLateReportInterval;
}

void suspect_late_availability_zone(const ControllerContext& context) {
  const ZoneSet names = list_late_availability_zones(context.registry);
  if (names.size() == 1 && can_serve_without(context, *names.begin())) {
    context.registry.record_late_availability_zone(*names.begin());
  }
}

bool is_own_link_suspect(const ControllerContext& context) {
  const ZoneSet names = list_late_availability_zones(context.registry);
  return (names.size() > 1 && !names.contains(context.node.availability_zone)) ||
         are_most_zones_late(context);
}

}  // namespace cirrus::controller
