#pragma once

#include <vector>

#include "base/bytes.h"
#include "base/fields.h"
#include "rpc/message.h"

namespace cirrus {

// From a storage node whose traffic has just risen. The distributor measures the shards of `keys`
// at once, so the delay does not depend on the size of the shard map.
struct TrafficSurgeMessage {
  static constexpr rpc::MessageSpec kSpec{"distributor.report_traffic_surge"};

  std::vector<Bytes> keys;  // Absolute; a sample of the recent operations.
  CIRRUS_FIELDS((1, keys));
};

}  // namespace cirrus
