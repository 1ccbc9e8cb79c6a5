#pragma once

#include <optional>

#include "base/time.h"
#include "rpc/message.h"

namespace cirrus {

struct WallClockReply {
  UnixTime time{};
  uint64_t machine_boot_id = 0;  // 0 from version 0.4.0.
  Duration time_since_boot{};
  // The time of the machine's boot, by the wall clock at the start of the process.
  std::optional<UnixTime> initial_boot_time;
  CIRRUS_FIELDS((1, time), (2, machine_boot_id), (3, time_since_boot), (4, initial_boot_time));
};

// To kBackupService, which every node has.
struct WallClockRequest {
  static constexpr rpc::MessageSpec kSpec{"backup.read_wall_clock"};
  using Reply = WallClockReply;
};

}  // namespace cirrus
