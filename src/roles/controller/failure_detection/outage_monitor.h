#pragma once

#include <map>
#include <string>
#include <vector>

#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// Tells the outage of an availability zone, whose disks are likely to return, from failures of
// machines. An availability zone with team members is down while none of its nodes runs, or while
// more than half of its zones with team members are down, and at least three.
class OutageMonitor {
 public:
  // Returns the availability zones whose storage nodes are not replaced for being down. Call it
  // every few seconds or more often.
  std::vector<std::string> update_outages(const NodeRegistry& registry, const Metadata& metadata,
                                          const ClusterConfiguration& configuration);

 private:
  // Readings of NodeRegistry::get_clock().
  struct Outage {
    Duration start_time{};
    Duration last_time{};
  };

  std::map<std::string, Outage> outages_;
};

}  // namespace cirrus::controller
