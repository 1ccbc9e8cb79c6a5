#pragma once

#include <array>
#include <vector>

#include "client/options.h"
#include "node/node.h"
#include "roles/log/log_options.h"
#include "simulator/world/world_options.h"

namespace cirrus::simulator {

class MessageTap;

// With `mixed`, each start of a node draws the engine of its new copies: rocksdb or native.
enum class EngineKind : uint8_t { model, rocksdb, native, mixed };
inline constexpr std::array kEngineNames = {"model", "rocksdb", "native", "mixed"};

// The capabilities of each node of one machine. A machine is a zone.
using MachineLayout = std::vector<NodeCapabilities>;

inline constexpr NodeCapabilities kAnyRole = {true, true, true};
inline constexpr NodeCapabilities kStatelessOnly = {true, false, false};
inline constexpr NodeCapabilities kLogOnly = {false, true, false};
inline constexpr NodeCapabilities kStorageOnly = {false, false, true};

// The production defaults, except for log files small enough to preallocate in memory.
inline RoleOptions make_default_role_options() {
  RoleOptions options;
  options.log->segment_bytes = 256 * kKibibyte;
  options.log->initial_segment_bytes = 32 * kKibibyte;
  options.log->block_bytes = 512;
  return options;
}

struct ClusterOptions {
  // By default each role has processes of its own, so that a fault affects one kind of role.
  std::vector<MachineLayout> machines =
      std::vector<MachineLayout>(6, {kStatelessOnly, kLogOnly, kStorageOnly});

  // If not 0, the machines take turns in this many availability zones.
  size_t availability_zone_count = 0;

  // The first node of each of the first machines is a coordinator.
  size_t coordinator_count = 5;

  ClusterConfiguration configuration;
  VersionLimits limits;
  RoleOptions roles = make_default_role_options();
  rpc::TransportOptions transport;
  DatabaseOptions database;
  EngineKind engine = EngineKind::model;
  WorldOptions world;
  int64_t log_read_bytes_per_second = 0;  // Of each node's DiskDevice.

  // If set, sees the messages of every node.
  MessageTap* tap = nullptr;

  // If set, decorates each engine that a node opens.
  std::function<std::shared_ptr<Engine>(std::shared_ptr<Engine>)> wrap_engine;
};

}  // namespace cirrus::simulator
