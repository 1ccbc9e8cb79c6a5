#pragma once

#include "base/bytes.h"
#include "base/hash_map.h"
#include "base/time.h"
#include "runtime/runtime.h"

namespace cirrus::simulator {

struct NetworkModel {
  // One way, drawn for each write.
  Duration min_latency = 50us;
  Duration max_latency = 300us;
  // The chance that a write is late by up to `max_spike_latency`, as after a lost packet.
  double spike_probability = 0;
  Duration max_spike_latency = 20ms;
  // The chance that a write is accepted only in part, so that it arrives in pieces.
  double short_write_probability = 0.01;
  // Whether bytes that a fault has held back wait for the next retransmission after it, and end the
  // connection after kAcknowledgmentTimeout. Otherwise they arrive as soon as the fault ends.
  bool has_retransmission_backoff = false;
  // For each direction of each connection.
  int64_t bytes_per_second = 1000 * kMebibyte;
  size_t socket_buffer_bytes = 1 * kMebibyte;
  // A network interface handles the writes that it sends or receives one at a time, at these costs.
  Duration packet_cost{};
  Duration interface_cost_per_kibibyte{};
  // A connection's writes beyond this many in flight share a packet, and cost only their bytes.
  size_t max_packets_in_flight = SIZE_MAX;
};

struct DiskModel {
  // A job starts after up to `max_start_latency`, and completes after the time of its operations.
  Duration max_start_latency = 150us;
  Duration max_sync_latency = 300us;
  Duration max_read_latency = 100us;
  int64_t bytes_per_second = 1000 * kMebibyte;
  // A low rate gives the kilobytes of a simulated engine the compaction time of gigabytes.
  int64_t compaction_bytes_per_second = 48 * kMebibyte;
};

// The CPU time that the event loop spends. A process starts no turn while it is busy.
struct CpuModel {
  Duration turn_cost = 1us;
  // A turn also costs this percentage of the idle time before it, up to `max_wakeup_cost`.
  int64_t wakeup_cost_percent = 0;
  Duration max_wakeup_cost{};

  Duration send_cost{};
  Duration receive_cost{};
  Duration cost_per_kibibyte{};  // Sent or received.
  Duration disk_job_cost{};

  // For each frame received; a request adds the cost of its message type.
  Duration frame_cost{};
  HashMap<uint32_t, Duration> request_costs;
};

struct WorldOptions {
  NetworkModel network;
  DiskModel disk;
  CpuModel cpu;

  // Prints the events of at least this severity to stdout. It has no influence on the run.
  std::optional<Severity> printed_severity;
};

}  // namespace cirrus::simulator
