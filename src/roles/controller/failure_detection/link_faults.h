#pragma once

#include <compare>
#include <map>
#include <string>

#include "protocol/identifiers.h"
#include "protocol/zone_label.h"

namespace cirrus::controller {

// The recent link faults of one zone. Lower is better: a fault that lasts is observed again and
// again, so the zone with the latest one is the most likely to fail next.
struct LinkFaults {
  Duration last_time{};
  uint32_t count = 0;

  friend auto operator<=>(const LinkFaults&, const LinkFaults&) = default;
};

// Attributes link faults to failure domains. The nodes of a zone may share a link, and so may the
// zones of an availability zone. Times are readings of NodeRegistry::get_clock().
class LinkFaultHistory {
 public:
  // Also suspects the node's availability zone if several of its zones have had recent faults, and
  // more than those of any other. Only one is suspect at a time.
  void record_fault(const NodeInfo& node, Duration now);
  void suspect_availability_zone(const std::string& name, Duration now);

  // Those of the node's zone, or of its availability zone if that is suspect.
  LinkFaults get_faults(const NodeInfo& node, Duration now) const;

  bool is_in_suspect_availability_zone(const NodeInfo& node, Duration now) const;

 private:
  struct ZoneFaults {
    LinkFaults faults;
    std::string availability_zone;
  };

  LinkFaults get_zone_faults(const std::string& zone, Duration now) const;
  bool has_most_faulty_zones(const std::string& availability_zone, Duration now) const;

  std::map<std::string, ZoneFaults, ZoneLabelOrder> zones_;
  std::string suspect_;
  Duration suspicion_time_{};
};

}  // namespace cirrus::controller
