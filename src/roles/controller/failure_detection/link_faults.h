#pragma once

#include <compare>
#include <map>
#include <string>

#include "protocol/identifiers.h"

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
  void record_fault(const NodeInfo& node, Duration now);

  // Those of the node's zone, or of its availability zone if that is suspect.
  LinkFaults get_faults(const NodeInfo& node, Duration now) const;

  // Whether the node's availability zone is the last one that has had recent faults in several
  // zones, and in more than any other.
  bool is_in_suspect_availability_zone(const NodeInfo& node, Duration now) const;

 private:
  struct ZoneFaults {
    LinkFaults faults;
    std::string availability_zone;
  };

  struct Suspicion {
    std::string availability_zone;
    Duration last_time{};
    Duration expiry{};
    uint32_t repetition_count = 0;
  };

  LinkFaults get_zone_faults(const std::string& zone, Duration now) const;
  bool has_most_faulty_zones(const std::string& availability_zone, Duration now) const;

  std::map<std::string, ZoneFaults> zones_;
  Suspicion suspicion_;
};

}  // namespace cirrus::controller
