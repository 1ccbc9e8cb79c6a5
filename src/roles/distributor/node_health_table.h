#pragma once

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "cluster/disk_space_table.h"
#include "protocol/controller_messages.h"
#include "protocol/metadata.h"
#include "roles/distributor/distributor.h"

namespace cirrus::distributor {

// A team member, as the distributor judges it.
enum class MemberState : uint8_t {
  serving,  // Alive, with a recoverable copy.
  copying,  // Alive, without one.
  down,     // Dead, but it may yet return.
  leaving,  // Alive, but drained or long suspect: it must be replaced.
  lost,     // Dead for too long, dead and drained, or replaced by a new disk at its address.
};

// The copies of a team's shards, in distinct zones and at most `replica_count`.
struct CopyCounts {
  size_t surviving_count = 0;
  // Adds the absent members that are not released.
  size_t recoverable_count = 0;
  // Adds only those that are not drained and are within their hold timeout.
  size_t awaited_count = 0;
  // Adds those that are not drained and have been absent for less than `reboot_trim_hold_timeout`,
  // but they raise it to at most half of `replica_count`.
  size_t min_repair_count = 0;

  // Whether a shard may move from this team to `destination`. If every team lacks a member, only
  // an evacuation frees the nodes for a repair, and its destination lacks a member too.
  bool permits_move_to(const CopyCounts& destination, bool is_repair) const {
    const size_t required_count = is_repair ? min_repair_count : recoverable_count;
    return destination.surviving_count >= std::max<size_t>(required_count, 1);
  }

  // Whether a move must keep both teams' copies until this team has transferred a member to
  // `destination`.
  bool needs_member_transfer_to(const CopyCounts& destination) const {
    return destination.surviving_count < awaited_count;
  }
};

// The controller's latest reports on the nodes, and how long each has been unhealthy.
class NodeHealthTable {
 public:
  explicit NodeHealthTable(const DistributorOptions& options) : options_(options) {}

  void update(const std::vector<NodeStatus>& nodes, const ClusterConfiguration& configuration,
              Instant now);

  // See ListNodesReply.
  void set_awaited_availability_zones(std::vector<std::string> names) {
    awaited_availability_zones_ = std::move(names);
  }
  // Whether the member has timed out, but is expected to return with its availability zone, or at
  // the end of a maintenance.
  bool is_awaited(TeamId team, const TeamMember& member) const;

  // Whether the node is in the zone or the availability zone of a running maintenance.
  bool is_in_maintenance(const NodeInfo& node) const;
  // Whether the reclaimable logs of each disk take less space than remains free on it.
  bool have_logs_room() const { return have_logs_room_; }

  // Whether the node is alive and not suspect, and for how long it has not been.
  bool is_healthy(NodeId id) const;
  Duration get_unhealthy_duration(NodeId id) const;
  // The verdict outlasts a restart of the node.
  StorageStall get_stall(NodeId id) const;
  // At most an hour. A spare appears healthy even if the cause of its last stall remains.
  Duration get_time_since_stall(NodeId id) const;
  // Whether the live node was suspect within `trim_hold_timeout`.
  bool was_recently_suspect(NodeId id) const {
    return nodes_.at(id).last_suspect_time > now_ - options_.trim_hold_timeout;
  }
  // Whether the unhealthy node was due for its release long enough ago for a trim of the logs.
  bool has_outlasted_trim_hold(NodeId id) const {
    return get_unhealthy_duration(id) > options_.trim_hold_timeout + options_.failure_timeout;
  }

  // Whether the logs on some disk will soon pause growth, or make its storage nodes full.
  bool is_log_shortage_near() const;
  // For how long the logs retain the stream of the unhealthy node.
  Duration get_trim_hold_timeout(NodeId id, bool is_log_space_low) const;

  // Judges by the member's last report, also if it is dead.
  bool has_copy(TeamId team, const TeamMember& member) const;

  MemberState get_member_state(TeamId team, const TeamMember& member) const;
  size_t count_members(const Team& team, std::initializer_list<MemberState> states) const;

  // Whether the member has a copy or can be expected to regain one.
  bool is_surviving(const TeamMember& member) const;
  bool are_all_survivors_alive(const Team& team) const;
  CopyCounts count_copies(const Team& team) const;
  // Counts the members that a spare could copy now. Their copies need not be recoverable.
  size_t count_sources(const Team& team) const;

  // Null unless the node is alive and runs the storage role.
  const NodeReport* find_live_node(NodeId id) const;
  std::vector<const NodeReport*> list_live_nodes() const;

  // Healthy storage nodes that are in no team and not drained.
  std::vector<const NodeReport*> get_spares(const Metadata& metadata) const;

  const DiskSpaceTable& get_disk_space() const { return disk_space_; }

  // The free space above the node's reserve and the working space of the storage nodes on its
  // disk; negative once there is less. Requires: the node is alive.
  int64_t get_usable_bytes(const NodeReport& report) const;
  static int64_t get_reserved_bytes(const NodeReport& report);

  // Whether the node's disk has no room for growth, even after its logs have been trimmed. The
  // threshold is higher if it `was_full`, so that the verdict does not flap.
  bool is_disk_full(const NodeReport& report, bool was_full) const;

  // The margin is the last usable space of a disk, which no single tenant may take. The surplus is
  // what any tenant may add before the margin begins; it is negative within the margin.
  static int64_t get_margin_bytes(const NodeReport& report);
  int64_t get_surplus_bytes(const NodeReport& report) const;

  // The surplus that ends the restrictions of tenants, and whether the node has it.
  int64_t get_release_bytes(const NodeReport& report) const;
  bool can_end_restrictions(const NodeReport& report) const {
    return get_surplus_bytes(report) >= get_release_bytes(report);
  }

  bool have_registrations_settled() const {
    return now_ - last_registration_time_ >= options_.registration_quiet_period;
  }
  const ClusterConfiguration& get_configuration() const { return configuration_; }
  Instant get_update_time() const { return now_; }

 private:
  struct Entry {
    NodeStatus status;
    Instant last_healthy_time;
    Instant hysteresis_end_time = Instant::min();
    Instant last_stall_time = Instant::min();
    Instant last_suspect_time = Instant::min();
  };

  bool has_timed_out(const NodeInfo& node) const;
  // Whether another node runs at the address of the dead `node`.
  bool is_superseded(const NodeInfo& node) const;

  const DistributorOptions& options_;
  std::map<NodeId, Entry> nodes_;
  std::set<Address> live_addresses_;
  DiskSpaceTable disk_space_;
  ClusterConfiguration configuration_;
  std::vector<std::string> awaited_availability_zones_;
  Version committed_version_ = 0;
  bool have_logs_room_ = true;
  std::optional<Instant> first_update_time_;
  Instant last_registration_time_;
  Instant now_;
};

}  // namespace cirrus::distributor
