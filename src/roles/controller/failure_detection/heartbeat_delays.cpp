#include "roles/controller/failure_detection/heartbeat_delays.h"

#include <algorithm>

#include "protocol/zone_label.h"
#include "roles/controller/placement/spread_guard.h"

namespace cirrus::controller {
namespace {

constexpr size_t kMinLateZoneCount = 2;
// A node that is silent for longer has failed, and says nothing about its link.
constexpr Duration kObservationPeriod = 3s;

ZoneSet list_late_availability_zones(const NodeRegistry& registry) {
  struct Zones {
    ZoneViewSet all;
    ZoneViewSet punctual;
  };
  ZoneMap<Zones> availability_zones;
  const Duration now = registry.get_clock();
  for (const auto& [id, record] : registry.get_records()) {
    const NodeInfo& node = record.report.node;
    const Duration silence = now - record.last_report_time;
    if (node.availability_zone.empty() || silence >= kObservationPeriod ||
        (record.session == 0 && !record.is_relayed)) {
      continue;
    }
    Zones& zones = availability_zones[node.availability_zone];
    zones.all.insert(node.zone);
    const bool was_late =
        record.last_late_time.has_value() && now - *record.last_late_time < kObservationPeriod;
    if (!was_late && silence < kLateReportInterval) zones.punctual.insert(node.zone);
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

void suspect_late_availability_zone(const ControllerContext& context) {
  const ZoneSet names = list_late_availability_zones(context.registry);
  if (names.size() == 1 && can_serve_without(context, *names.begin())) {
    context.registry.record_late_availability_zone(*names.begin());
  }
}

bool is_own_availability_zone_suspect(const ControllerContext& context) {
  const ZoneSet names = list_late_availability_zones(context.registry);
  return names.size() > 1 && !names.contains(context.node.availability_zone);
}

}  // namespace cirrus::controller
