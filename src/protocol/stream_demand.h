#pragma once

#include "protocol/log_messages.h"

namespace cirrus {

// Tells a log that a read waits for `stream`, so that it sends the next batches without delay.
struct StreamDemandMessage {
  static constexpr rpc::MessageSpec kSpec{"log.demand_stream"};

  StreamId stream = 0;
  CIRRUS_FIELDS((1, stream));
};

}  // namespace cirrus
