#pragma once

#include <map>
#include <set>

#include "protocol/controller_messages.h"
#include "protocol/sequencer_messages.h"
#include "protocol/shard_messages.h"
#include "simulator/checks/durable_copies.h"
#include "workloads/violations.h"

namespace cirrus::simulator {

// Whether `team` has lost one of `previous_members`, which `delta` adds to another team.
bool is_member_transfer(const MetadataDelta& delta, const std::vector<TeamMember>& previous_members,
                        const Team& team);

// Compares the copies that the cluster counts with the durable contents of the disks. It checks
// each confirmation of a range, each report of a recoverable copy by a team that has received a
// shard, and the number of copies before and after each switch of an owner and each member
// transfer.
class CopyInvariants {
 public:
  // `options` must outlive the object.
  CopyInvariants(MessageTap& tap, const ClusterOptions& options, Violations& violations);

 private:
  using Zones = std::set<std::string>;

  struct StorageNode {
    Process* process = nullptr;
    std::string zone;
  };

  struct Confirmations {
    std::map<NodeId, Duration> last_times;
    Duration last_new_time{};
  };

  struct Move {
    Shard shard;
    TeamId source = kNoTeam;  // The owner at `start_version`.
    Version start_version = 0;
    Version assignment_version = 0;  // Of the start or the last swap.
    std::map<TeamId, Confirmations> confirmations;

    TeamId get_other_team(TeamId team) const {
      return team == shard.owner ? shard.destination : shard.owner;
    }
  };

  struct CompletedMove {
    RangeCopy copy;
    Version switch_version = 0;
  };

  // The state of the hold timeouts at one node list.
  struct HoldTimes {
    // No hold timeout has begun before these times.
    std::map<NodeId, Instant> start_times;
    Instant list_time;
    bool do_logs_lack_space = false;
  };

  // What the controller has told the distributor of one process. A node is present if it is alive
  // or well within `failure_timeout`. The distributor may still act on the previous list.
  struct NodeLists {
    std::map<NodeId, Instant> last_healthy_times;
    std::optional<Instant> first_list_time;
    HoldTimes hold_times;
    HoldTimes previous_hold_times;
    std::set<NodeId> present_nodes;
    std::set<NodeId> previous_present_nodes;
    std::set<NodeId> healthy_nodes;
    std::set<NodeId> previous_healthy_nodes;
    // The view in the last heartbeat of the process: now, and at each of the two lists.
    ViewId reported_view_id;
    ViewId view_id;
    ViewId previous_view_id;
  };

  void record_node_list(const TappedCall<ListNodesRequest>& call);
  void record_view(const TappedCall<RegisterNodeRequest>& call);
  void record_proposal(const TappedCall<ProposeDeltaRequest>& call);
  void record_assignment(const AssignShard& change, const Process& distributor);
  void record_member_transfer(const Team& source, const Process& distributor);
  void check_committed_proposal(const TappedCall<ProposeDeltaRequest>& call);
  void check_report(const TappedCall<HeartbeatMessage>& call);
  void check_move_confirmation(const TappedCall<AwaitRangeDurableRequest>& call);
  void check_copy_confirmation(const TappedCall<ConfirmCopyRequest>& call);
  void check_disk(Process& process, const RangeCopy& copy, std::string_view claim);
  Zones list_confirmed_zones(const KeyRange& range, const Move& move, TeamId team);
  bool may_have_expired(NodeId node, const NodeLists& lists, Duration low_space_timeout) const;
  bool may_be_drained(NodeId node, const NodeLists& lists) const;
  bool has_complete_team(const NodeLists& lists) const;
  size_t count_awaited_zones(const KeyRange& range, TeamId source, bool is_repair,
                             const NodeLists& lists, Duration low_space_timeout);
  size_t count_required_copies(const KeyRange& range, TeamId source, bool is_swapped,
                               const Process& distributor);

  const ClusterOptions& options_;
  Violations& violations_;
  DurableCopies disks_;
  std::map<NodeId, StorageNode> nodes_;
  // The committed members of each team, without those that a later proposal may have changed.
  std::map<TeamId, std::vector<TeamMember>> members_;
  std::map<KeyRange, Move> moves_;                 // Those whose start is known to have committed.
  std::vector<CompletedMove> completed_moves_;     // Those whose range has not moved again.
  RangeMap<TeamId> idle_owners_{kAbsoluteKeyEnd};  // kNoTeam if the range may be moving.
  std::map<KeyRange, Move> proposed_swaps_;
  // The versions of each team's member transfers that no ready member has replaced.
  std::map<TeamId, std::vector<Version>> transfer_versions_;
  ProcessStates<Version> checked_switch_versions_;
  ProcessStates<NodeLists> node_lists_;
  std::map<NodeId, ViewId> last_drained_view_ids_;
  Version branch_version_ = 0;
  Bytes last_view_payload_;
  // The last proposal, and the violation that it is if it commits.
  Bytes proposal_;
  std::string proposal_violation_;
  TeamId proposed_transfer_source_ = kNoTeam;
};

}  // namespace cirrus::simulator
