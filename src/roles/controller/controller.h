#pragma once

#include <functional>
#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct ControllerOptions {
  // Failure detection.
  Duration tick_interval = 50ms;
  Duration node_silence_timeout = 1s;
  // The bounds of the FailureTimeout, which applies to nodes that transactions wait for, and the
  // time in which the influence of a long round trip on it halves.
  Duration min_failure_timeout = 120ms;
  Duration max_failure_timeout = 900ms;
  Duration failure_timeout_half_life = 300s;
  // A disk is slow once heartbeats with a stall of `slow_disk_stall` or more have outweighed the
  // others by `slow_disk_period`. A log moves only if its disk is also slower than another
  // replica's.
  Duration slow_disk_stall = 40ms;
  Duration slow_disk_period = 2500ms;
  // A recovery avoids a disk with a stall of this length at once, as a recruit and as a source.
  Duration hung_disk_stall = 500ms;
  // A storage replica that applies nothing for this long, while the cluster commits, is suspect.
  Duration storage_stall_timeout = 10s;
  // So is one that flushes nothing for this long while a teammate does. It must be well above
  // StorageOptions::persist_interval.
  Duration storage_flush_timeout = 60s;
  Duration commit_probe_interval = 200ms;
  // Doubles with every two consecutive generations that commit nothing.
  Duration commit_stall_timeout = 2s;
  // A read version proxy is replaced after it has suspected a peer for this long.
  Duration accusation_timeout = 300ms;
  // Placement avoids a node for this long after a fault. It doubles with each repeated fault.
  Duration fault_penalty_duration = 30s;
  Duration dead_node_retention = 600s;
  // The storage nodes of an availability zone that is down are replaced only after the first. Once
  // it has returned, those that are still down get as long as it was down, up to the second.
  Duration availability_zone_outage_timeout = 1h;
  Duration availability_zone_return_timeout = 5min;

  // Recovery. A new controller recruits once no node has registered for the quiet period.
  Duration registration_quiet_period = 100ms;
  Duration max_registration_wait = 500ms;
  // Bounds the wait for the old logs and the wait for enough nodes; the next attempt claims anew.
  Duration phase_timeout = 5s;
  Duration fence_retry_interval = 50ms;
  // How long to wait for further live logs, which may serve as sources of the tail.
  Duration live_log_wait = 100ms;
  // How long a forced recovery waits for further logs, and any recovery for a source of the tail
  // whose disk does not hang.
  Duration restarted_log_wait = 1s;
  // Both grow when they expire repeatedly.
  Duration link_check_timeout = 400ms;
  Duration recruit_timeout = 1500ms;
  Duration max_retry_delay = 500ms;
  // A controller whose recovery is stuck may be the one that is cut off, so it resigns. Its
  // successor waits longer, because the outage is then likely to be real.
  Duration resignation_timeout = 3s;
  Duration successor_resignation_timeout = 20s;

  // Maintenance.
  Duration maintenance_interval = 250ms;
  // A placement that is better, but not needed, must stay available this long to cause a recovery.
  Duration placement_improvement_delay = 3s;
  // See ImprovementBudget.
  Duration improvement_interval = 600s;
  Duration first_placement_period = 60s;
  // A node that returns after a fault gets roles back only if a node with several has used this
  // many cores for `cpu_sample_period`. Otherwise it waits for the next recovery.
  double busy_core_count = 0.5;
  Duration cpu_sample_period = 3s;
  // Roles leave a node that has been much slower than its peers for this long; see SpeedComparison.
  Duration slow_machine_period = 25s;
  Duration needless_move_backoff = 1800s;
  // A role count halves once half of the instances would have sufficed for `demand_retention`.
  Duration demand_sample_period = 1s;
  Duration demand_retention = 600s;
  // The client packets that one proxy's machine should receive.
  double proxy_packets_per_second = 4000;
  // The bytes that a commit proxy's machine should send to all logs. Both shares add up.
  double proxy_bytes_per_second = 100e6;
  // The stream batches that one log's machine should send. It must exceed
  // LogOptions::max_batches_per_second, which a log can reach with any number of subscribers.
  double log_packets_per_second = 12'000;
  // The bytes that one log should append, and the time for which its disk should hold them.
  double log_bytes_per_second = 64e6;
  Duration log_space_horizon = 600s;
  // Each of these proxies sends a few hundred confirmations a second, which the log groups share.
  double read_version_proxies_per_log_group = 10;
  // The CPU time that a node with a commit proxy, the sequencer or a log should use.
  double commit_node_core_count = 0.7;
  // A second resolver adds two hops to each commit, so it is added only near saturation.
  double resolver_node_core_count = 0.9;
  // A further read version proxy needs no recovery, so it is added only near saturation.
  double read_version_node_core_count = 0.9;
  Duration coordinator_replacement_timeout = 10s;
  Duration coordinator_removal_timeout = 30s;  // If no replacement exists.
  uint32_t max_listed_shard_count = 1000;

  // The limits of BackupHold.
  uint64_t max_backup_hold_bytes = 64 * kGibibyte;
  Duration backup_generation_hold_timeout = 60s;
};

class ControllerRole : public Role {
 public:
  // Returns the running recovery, including the part of it that earlier controllers have run.
  virtual std::optional<UnfinishedRecovery> find_unfinished_recovery() const = 0;
};

// Recovers the cluster and publishes views. The node runs it while it holds the election.
// `is_port_blocked` returns whether the coordinators of other zones cannot connect to the node.
std::unique_ptr<ControllerRole> start_controller(RoleContext context,
                                                 const ControllerOptions& options,
                                                 std::vector<Address> coordinators,
                                                 std::function<bool()> is_port_blocked);

}  // namespace cirrus
