#include "roles/controller/failure_detection/link_faults.h"

#include <algorithm>

#include "base/probe.h"
#include "protocol/zone_label.h"

namespace cirrus::controller {
namespace {

constexpr Duration kLinkFaultDuration = 10s;
constexpr size_t kMinFaultyZoneCount = 2;

}  // namespace

void LinkFaultHistory::record_fault(const NodeInfo& node, Duration now) {
  const LinkFaults faults = get_zone_faults(node.zone, now);
  // One observation may blame several nodes of a zone.
  if (faults.count > 0 && faults.last_time == now) return;
  zones_[node.zone] = {{now, faults.count + 1}, node.availability_zone};

  if (node.availability_zone.empty()) return;
  if (is_in_suspect_availability_zone(node, now) ||
      has_most_faulty_zones(node.availability_zone, now)) {
    suspect_availability_zone(node.availability_zone, now);
  }
}

void LinkFaultHistory::suspect_availability_zone(const std::string& name, Duration now) {
  CIRRUS_PROBE("the controller suspects the link of an availability zone");
  suspect_ = name;
  suspicion_time_ = now;
}

LinkFaults LinkFaultHistory::get_faults(const NodeInfo& node, Duration now) const {
  const LinkFaults faults = get_zone_faults(node.zone, now);
  if (!is_in_suspect_availability_zone(node, now)) return faults;
  return {suspicion_time_, faults.count + 1};
}

bool LinkFaultHistory::is_in_suspect_availability_zone(const NodeInfo& node, Duration now) const {
  return !suspect_.empty() && is_same_zone_label(node.availability_zone, suspect_) &&
         now - suspicion_time_ < kLinkFaultDuration;
}

LinkFaults LinkFaultHistory::get_zone_faults(const std::string& zone, Duration now) const {
  const auto entry = zones_.find(zone);
  const bool is_recent =
      entry != zones_.end() && now - entry->second.faults.last_time < kLinkFaultDuration;
  return is_recent ? entry->second.faults : LinkFaults();
}

bool LinkFaultHistory::has_most_faulty_zones(const std::string& availability_zone,
                                             Duration now) const {
  ZoneMap<size_t> zone_counts;
  for (const auto& [zone, entry] : zones_) {
    if (get_zone_faults(zone, now).count > 0) ++zone_counts[entry.availability_zone];
  }
  const size_t own_count = zone_counts[availability_zone];
  return own_count >= kMinFaultyZoneCount &&
         std::ranges::all_of(zone_counts, [&](const auto& entry) {
           return is_same_zone_label(entry.first, availability_zone) || entry.second < own_count;
         });
}

}  // namespace cirrus::controller
