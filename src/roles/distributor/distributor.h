#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct DistributorOptions {
  // How often teams and shards are compared with the state of the nodes.
  Duration planning_interval = 250ms;

  // How often shard sizes and traffic are measured. It grows with the shard count.
  Duration measurement_interval = 2s;

  // A storage node that is dead or suspect for this long is replaced, unless its zone is in
  // maintenance.
  Duration failure_timeout = 30s;
  // How long the salvage after a forced recovery waits for storage nodes that may hold more data.
  Duration salvage_timeout = 30s;

  // The logs stop retaining the stream for a storage node that is dead or suspect for this long.
  // The first applies to a dead one, while every log takes less space than remains free on its
  // disk.
  Duration reboot_trim_hold_timeout = 1h;
  Duration trim_hold_timeout = 60s;
  Duration low_space_trim_hold_timeout = 5s;

  // Teams form once no storage node has appeared for this long, so that nodes which start
  // together are placed together.
  Duration registration_quiet_period = 500ms;

  // The size at which a shard splits follows the amount of data, between these bounds.
  uint64_t min_split_bytes = 16 * kMebibyte;
  uint64_t max_split_bytes = 500 * kMebibyte;

  // Traffic below this rate never causes a split or a move.
  double min_busy_operations_per_second = 2000;

  // No further move leaves or enters a team that has this many moves, or bytes, in flight. A move
  // takes seconds however small it is, so small shards move in parallel.
  size_t max_moves_per_team = 32;
  uint64_t max_moving_bytes_per_team = 4 * kGibibyte;
};

// Manages tenants, teams and shards for the generation of the current view.
std::unique_ptr<Role> start_distributor(RoleContext context, const DistributorOptions& options,
                                        rpc::ServiceId service);

}  // namespace cirrus
