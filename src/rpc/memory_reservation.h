#pragma once

// Flow control for large requests. A client that reserves memory first keeps its request until the
// node can hold it. One that does not may lose its connection at ClientLimits::max_memory_bytes.

#include "base/bytes.h"
#include "base/fields.h"
#include "rpc/message.h"

namespace cirrus::rpc {

// The only item grants the reservation. It lasts until the client closes the stream, which it does
// after the reply to its large request, or until ClientLimits::reservation_timeout.
struct ReserveMemoryRequest {
  static constexpr MessageSpec kSpec{"rpc.reserve_memory", Access::tenant};
  using Item = Empty;

  uint64_t tenant = 0;
  uint64_t byte_count = 0;
  CIRRUS_FIELDS((1, tenant), (2, byte_count));
};

}  // namespace cirrus::rpc
