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

}  // namespace cirrus
