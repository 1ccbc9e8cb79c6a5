#include "protocol/cluster_state.h"

#include <algorithm>

namespace cirrus {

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

bool ClusterView::is_on_transaction_path(const Address& address) const {
  const auto has_address = [&](const std::vector<RoleInstance>& instances) {
    return std::ranges::any_of(
        instances, [&](const RoleInstance& instance) { return instance.node.address == address; });
  };
  return transaction_roles.sequencer.node.address == address ||
         has_address(transaction_roles.commit_proxies) ||
         has_address(transaction_roles.resolvers) || has_address(read_version_proxies) ||
         std::ranges::any_of(get_generation().log_groups, has_address, &LogGroup::replicas);
}

}  // namespace cirrus
