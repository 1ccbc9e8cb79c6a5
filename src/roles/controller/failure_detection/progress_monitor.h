#pragma once

#include <map>

#include "protocol/controller_messages.h"
#include "protocol/metadata.h"
#include "roles/controller/controller.h"

namespace cirrus::controller {

// Finds the storage members that run, but make no durable progress. Each verdict needs a teammate
// that does, so a stall of a whole team or cluster blames no member. Times are readings of
// NodeRegistry::get_clock().
class ProgressMonitor {
 public:
  explicit ProgressMonitor(const ControllerOptions& options) : options_(options) {}

  // `interval` is the time since the node's previous report in which the cluster was committing.
  void record_report(const NodeReport& report, Duration now, Duration interval);
  void remove_node(NodeId node) { members_.erase(node); }

  StorageStall get_stall(NodeId node) const;
  // Zero without a stall.
  Duration get_stall_duration(NodeId node, Duration now) const;

 private:
  struct TeamProgress {
    // The highest recent version of any member, and the time of its report.
    Version applied_version = 0;
    Duration version_time{};
    // The latest reports of members with complete copies.
    Duration flush_time{};
    Duration unblocked_fetch_time{};
  };

  struct MemberProgress {
    TeamId team = kNoTeam;  // The last one that the node has reported.
    BootId boot_id = 0;
    Version durable_version = 0;
    Duration report_time{};
    // Of the current process: its age, and for how long it has had no open replica.
    Duration uptime{};
    Duration closed_duration{};

    // The team's version at the last restart. The member has caught up once that is durable.
    Version restart_version = 0;
    // The processes since it last caught up whose uptime alone has reset `restart_count`.
    uint32_t stable_process_count = 0;
    uint32_t restart_count = 0;
    Duration first_restart_time{};
    // The time with an open replica that its flushes have not covered: until the team's last flush,
    // and after it.
    Duration flush_stall{};
    Duration unconfirmed_flush_stall{};
    // For how long the node's fetches have been stalled while those of a teammate have not.
    Duration fetch_stall{};

    StorageStall stall = StorageStall::none;
    Duration stall_start_time{};
  };

  void update_team_version(TeamProgress& team, const StorageProgress& storage, Duration now) const;
  void count_restarts(MemberProgress& member, const NodeReport& report, Duration now,
                      Duration interval) const;
  void update_flush_stall(MemberProgress& member, const StorageProgress& storage, Duration now,
                          Duration interval);
  void update_fetch_stall(MemberProgress& member, const StorageProgress& storage, Duration now,
                          Duration interval);
  StorageStall classify_stall(const MemberProgress& member, const StorageProgress& storage,
                              Duration now) const;

  const ControllerOptions& options_;
  std::map<NodeId, MemberProgress> members_;
  std::map<TeamId, TeamProgress> teams_;
};

// Makes the live members suspect that have not begun their membership `storage_stall_timeout` after
// its commit. They hold the logs, but measure no stall. `metadata` is current through `position`.
void mark_stalled_joins(const Metadata& metadata, Version position,
                        const ControllerOptions& options, std::vector<NodeStatus>& nodes);

}  // namespace cirrus::controller
