#pragma once

#include "base/time.h"
#include "rpc/message.h"

namespace cirrus {

struct WallClockReply {
  UnixTime time{};
  CIRRUS_FIELDS((1, time));
};

// To kBackupService, which every node has.
struct WallClockRequest {
  static constexpr rpc::MessageSpec kSpec{"backup.read_wall_clock"};
  using Reply = WallClockReply;
};

}  // namespace cirrus
