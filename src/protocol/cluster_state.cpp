#include "protocol/cluster_state.h"

#include <algorithm>

namespace cirrus {

void ClusterState::replace_coordinators(std::vector<NodeInfo> new_coordinators) {
  constexpr size_t kMaxFormerCoordinatorCount = 64;
  for (const NodeInfo& node : coordinators) former_coordinators.push_back(node.address);
  coordinators = std::move(new_coordinators);
  for (const NodeInfo& node : coordinators) std::erase(former_coordinators, node.address);
  while (former_coordinators.size() > kMaxFormerCoordinatorCount) {
    former_coordinators.erase(former_coordinators.begin());
  }
}

Version ClusterState::subtract_service_versions(Version version, Version span) const {
  Version result = version - span;
  for (auto jump = recent_jumps.rbegin(); jump != recent_jumps.rend(); ++jump) {
    if (jump->from_version >= version) continue;
    const Version jump_end = std::min(jump->to_version, version);
    if (result >= jump_end) break;
    result -= jump_end - jump->from_version;
  }
  return std::max<Version>(result, 0);
}

std::vector<Address> list_coordinators_and_logs(const ClusterState& state) {
  std::vector<Address> addresses = state.get_coordinator_addresses();
  for (const Generation& generation : state.generations) {
    for (const LogGroup& group : generation.log_groups) {
      for (const RoleInstance& log : group.replicas) addresses.push_back(log.node.address);
    }
  }
  return addresses;
}

}  // namespace cirrus
