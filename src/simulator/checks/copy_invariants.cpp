#include "simulator/checks/copy_invariants.h"

#include <algorithm>

#include "roles/distributor/distributor.h"
#include "simulator/world.h"

namespace cirrus::simulator {
namespace {

// Bounds the time between the arrival of a node list and its use by the distributor.
constexpr Duration kListDelay = 1s;

}  // namespace

bool is_member_transfer(const MetadataDelta& delta, const std::vector<TeamMember>& previous_members,
                        const Team& team) {
  return team.members.size() + 1 == previous_members.size() &&
         std::ranges::any_of(delta.changes, [&](const MetadataChange& change) {
           const auto* update = std::get_if<PutTeam>(&change);
           return update != nullptr && update->team.id != team.id &&
                  std::ranges::any_of(previous_members, [&](const TeamMember& member) {
                    return member.is_ready && update->team.find_member(member.node.id) != nullptr;
                  });
         });
}

CopyInvariants::CopyInvariants(MessageTap& tap, const ClusterOptions& options,
                               Violations& violations)
    : options_(options), violations_(violations), disks_(options) {
  tap.subscribe(TapPoint::reply_received, this, &CopyInvariants::record_node_list);
  tap.subscribe(TapPoint::reply_sent, this, &CopyInvariants::record_view);
  tap.subscribe(TapPoint::request_sent, this, &CopyInvariants::record_proposal);
  tap.subscribe(TapPoint::reply_sent, this, &CopyInvariants::check_committed_proposal);
  tap.subscribe(TapPoint::request_sent, this, &CopyInvariants::check_report);
  tap.subscribe(TapPoint::reply_sent, this, &CopyInvariants::check_move_confirmation);
  tap.subscribe(TapPoint::reply_sent, this, &CopyInvariants::check_copy_confirmation);
}

void CopyInvariants::record_node_list(const TappedCall<ListNodesRequest>& call) {
  const Result<ListNodesReply> reply = call.decode_reply();
  if (!reply.is_ok()) return;
  NodeLists& lists = node_lists_.get_state(call.process);
  lists.previous_present_nodes = std::exchange(lists.present_nodes, {});
  lists.previous_healthy_nodes = std::exchange(lists.healthy_nodes, {});
  lists.previous_view_id = std::exchange(lists.view_id, lists.reported_view_id);
  const Instant now = call.process.get_runtime().get_time();
  lists.previous_hold_times = lists.hold_times;
  HoldTimes& hold_times = lists.hold_times;
  hold_times.list_time = now;
  lists.first_list_time = lists.first_list_time.value_or(now);
  std::map<std::pair<std::string, uint64_t>, uint64_t> log_bytes_by_disk;
  hold_times.do_logs_lack_space = false;
  for (const NodeStatus& node : reply->nodes) {
    const NodeId id = node.report.node.id;
    if (node.is_alive) {
      const DiskSpace& space = node.report.disk_space;
      uint64_t& log_bytes = log_bytes_by_disk[{node.report.node.address.host, space.device_id}];
      for (const RoleHealth& role : node.report.roles) log_bytes += role.reclaimable_bytes;
      hold_times.do_logs_lack_space |= log_bytes > space.available_bytes;
    }
    if (node.is_alive && !node.is_suspect) lists.last_healthy_times[id] = now;
    if (node.is_alive && !node.is_suspect && node.report.storage) lists.healthy_nodes.insert(id);
    Instant& hold_start_time = hold_times.start_times.try_emplace(id, now).first->second;
    hold_start_time = lists.healthy_nodes.contains(id)
                          ? now
                          : std::min(hold_start_time, now - node.unhealthy_duration);
    const auto healthy_time = lists.last_healthy_times.find(id);
    const bool is_recent = healthy_time != lists.last_healthy_times.end() &&
                           std::max(now - healthy_time->second, node.unhealthy_duration) <
                               options_.roles.distributor->failure_timeout / 2;
    if (is_recent || (node.is_alive && node.report.storage)) lists.present_nodes.insert(id);
  }
}

void CopyInvariants::record_view(const TappedCall<RegisterNodeRequest>& call) {
  if (call.reply.kind != rpc::FrameKind::reply || call.reply.payload == last_view_payload_) return;
  last_view_payload_ = call.reply.payload;
  const Result<ClusterView> view = call.decode_item();
  if (!view.is_ok()) return;
  for (const NodeId node : view->state.configuration.drained_nodes) {
    last_drained_view_ids_[node] = std::max(last_drained_view_ids_[node], view->id);
  }
  const History& history = view->state.history;
  if (std::exchange(branch_version_, history.branch_version) == history.branch_version) return;
  // The recovery may have lost the recorded deltas.
  idle_owners_.assign({"", Bytes(kAbsoluteKeyEnd)}, kNoTeam);
  const auto is_lost = [&](Version version) {
    return history.is_lost(version, kMetadataDeltaStream);
  };
  for (auto& [team, versions] : transfer_versions_) std::erase_if(versions, is_lost);
  std::erase_if(moves_,
                [&](const auto& entry) { return is_lost(entry.second.assignment_version); });
  std::erase_if(completed_moves_,
                [&](const CompletedMove& move) { return is_lost(move.switch_version); });
  for (auto& [team, members] : members_) {
    std::erase_if(members, [&](const TeamMember& member) {
      return !member.is_released() && is_lost(member.retention_version);
    });
  }
}

void CopyInvariants::record_proposal(const TappedCall<ProposeDeltaRequest>& call) {
  proposal_ = call.request;
  proposal_violation_.clear();
  proposed_swaps_.clear();
  proposed_transfer_source_ = kNoTeam;
  const ProposeDeltaRequest request = call.decode_request();
  for (const MetadataChange& change : request.delta.changes) {
    if (const auto* assignment = std::get_if<AssignShard>(&change)) {
      record_assignment(*assignment, call.process);
    } else if (const auto* update = std::get_if<PutTeam>(&change)) {
      if (is_member_transfer(request.delta, members_[update->team.id], update->team)) {
        record_member_transfer(update->team, call.process);
      }
      const size_t ready_count = std::ranges::count_if(update->team.members, &TeamMember::is_ready);
      std::vector<Version>& versions = transfer_versions_[update->team.id];
      while (!versions.empty() &&
             ready_count + versions.size() > options_.configuration.replica_count) {
        versions.pop_back();
      }
      std::erase_if(members_[update->team.id], [&](const TeamMember& member) {
        return std::ranges::count(update->team.members, member) == 0;
      });
    } else if (const auto* removal = std::get_if<RemoveTeam>(&change)) {
      members_.erase(removal->team);
    } else if (const auto* salvage = std::get_if<Salvage>(&change)) {
      for (const TeamId team : salvage->abandoned_teams) members_.erase(team);
      idle_owners_.assign({"", Bytes(kAbsoluteKeyEnd)}, kNoTeam);
      moves_.clear();
      completed_moves_.clear();
    }
  }
}

void CopyInvariants::record_assignment(const AssignShard& change, const Process& distributor) {
  idle_owners_.assign(change.range, kNoTeam);
  std::erase_if(completed_moves_, [&](const CompletedMove& move) {
    return move.copy.team != change.shard.owner &&
           !move.copy.range.intersect(change.range).is_empty();
  });
  if (change.shard.is_swapped) proposed_swaps_.insert(moves_.extract(change.range));
  // Any other change of its keys shows that a move has ended, even if that reply was lost.
  std::erase_if(moves_, [&](const auto& entry) {
    const bool is_move_end = entry.first == change.range && change.shard.destination == kNoTeam;
    return !is_move_end && !entry.first.intersect(change.range).is_empty();
  });
  const auto move = moves_.find(change.range);
  if (move == moves_.end()) return;
  const Shard& shard = move->second.shard;
  if (!shard.is_swapped && shard.destination != change.shard.owner) return;
  const size_t copy_count =
      list_confirmed_zones(change.range, move->second, change.shard.owner).size();
  if (copy_count >= options_.configuration.replica_count) return;
  const TeamId source = move->second.get_other_team(change.shard.owner);
  const size_t required_count =
      count_required_copies(change.range, source, shard.is_swapped, distributor);
  if (copy_count >= required_count) return;
  proposal_violation_ =
      fmt::format("{} moves from team {} to team {} with {} of {} required copies",
                  change.range.to_string(), source, change.shard.owner, copy_count, required_count);
}

void CopyInvariants::record_member_transfer(const Team& source, const Process& distributor) {
  proposed_transfer_source_ = source.id;
  size_t member_count = 0;
  Zones member_zones;
  for (const TeamMember& member : source.members) {
    if (!member.is_ready || member.is_released()) continue;
    ++member_count;
    member_zones.insert(member.node.zone);
  }
  const auto check_copies = [&](const KeyRange& range, Zones zones) {
    const size_t copy_count = member_count + zones.size();
    if (copy_count < options_.configuration.replica_count) {
      proposal_violation_ = fmt::format("team {} transfers a member while {} has {} other copies",
                                        source.id, range.to_string(), copy_count);
    }
    zones.insert(member_zones.begin(), member_zones.end());
    if (zones.size() >= options_.configuration.replica_count) return;
    const size_t required_count =
        count_awaited_zones(range, source.id, true, node_lists_.get_state(distributor),
                            options_.roles.distributor->trim_hold_timeout);
    if (zones.size() >= required_count) return;
    proposal_violation_ = fmt::format("team {} transfers a member and leaves {} in {} of {} zones",
                                      source.id, range.to_string(), zones.size(), required_count);
  };
  for (const auto shard : idle_owners_) {
    if (shard.value == source.id) check_copies(shard.get_range(), {});
  }
  for (const auto& [range, move] : moves_) {
    if (move.shard.owner != source.id && move.shard.destination != source.id) continue;
    check_copies(range, list_confirmed_zones(range, move, move.get_other_team(source.id)));
  }
}

// A copy that was lost after all members had theirs counts, like one lost just after the switch.
CopyInvariants::Zones CopyInvariants::list_confirmed_zones(const KeyRange& range, const Move& move,
                                                           TeamId team) {
  const auto confirmations = move.confirmations.find(team);
  if (confirmations == move.confirmations.end()) return {};
  Zones zones;
  for (const auto& [id, time] : confirmations->second.last_times) {
    const StorageNode& node = nodes_.at(id);
    if (time >= confirmations->second.last_new_time ||
        disks_.find_copy(*node.process, {range, team, move.start_version}) !=
            CopyPresence::absent) {
      zones.insert(node.zone);
    }
  }
  // The absent members of a former owner have confirmed nothing.
  for (const TeamMember& member : members_[team]) {
    const auto node = nodes_.find(member.node.id);
    if (move.shard.is_swapped && !member.is_released() && node != nodes_.end() &&
        member.retention_version < move.start_version &&
        disks_.find_copy(*node->second.process, {range, team}) == CopyPresence::present) {
      zones.insert(node->second.zone);
    }
  }
  return zones;
}

// A distributor may not have learned of an undo.
bool CopyInvariants::may_be_drained(NodeId node, const NodeLists& lists) const {
  const auto entry = last_drained_view_ids_.find(node);
  return entry != last_drained_view_ids_.end() && entry->second >= lists.previous_view_id;
}

bool CopyInvariants::has_complete_team(const NodeLists& lists) const {
  return std::ranges::any_of(members_, [&](const auto& entry) {
    std::set<std::string> zones;
    for (const TeamMember& member : entry.second) {
      const NodeId id = member.node.id;
      if (lists.healthy_nodes.contains(id) && lists.previous_healthy_nodes.contains(id) &&
          !may_be_drained(id, lists)) {
        zones.insert(member.node.zone);
      }
    }
    return zones.size() >= options_.configuration.replica_count;
  });
}

// `low_space_timeout` replaces `reboot_trim_hold_timeout` while the logs lack space.
bool CopyInvariants::may_have_expired(NodeId node, const NodeLists& lists,
                                      Duration low_space_timeout) const {
  const auto has_expired = [&](const HoldTimes& times) {
    Duration timeout = options_.roles.distributor->reboot_trim_hold_timeout;
    if (times.do_logs_lack_space) timeout = std::min(timeout, low_space_timeout);
    const auto entry = times.start_times.find(node);
    const Instant start_time = entry != times.start_times.end()
                                   ? entry->second
                                   : lists.first_list_time.value_or(times.list_time);
    return times.list_time - start_time + kListDelay >= timeout;
  };
  return has_expired(lists.hold_times) || has_expired(lists.previous_hold_times);
}

// Only a repair may give up members that have timed out, and only those that are drained or have
// exceeded their hold timeout.
size_t CopyInvariants::count_awaited_zones(const KeyRange& range, TeamId source, bool is_repair,
                                           const NodeLists& lists, Duration low_space_timeout) {
  Zones zones;
  for (const TeamMember& member : members_[source]) {
    const NodeId id = member.node.id;
    if (member.is_released() || !member.is_ready || !nodes_.contains(id) ||
        disks_.find_copy(*nodes_.at(id).process, {range, source}) != CopyPresence::present) {
      continue;
    }
    const bool is_present =
        lists.present_nodes.contains(id) && lists.previous_present_nodes.contains(id);
    if (is_present || !is_repair ||
        !(may_be_drained(id, lists) || may_have_expired(id, lists, low_space_timeout))) {
      zones.insert(member.node.zone);
    }
  }
  return std::min<size_t>(zones.size(), options_.configuration.replica_count);
}

// A move is a repair if every team lacks a member, or did at its swap. Before a swap, a lack of
// log space lowers the count to no less than half of the replicas.
size_t CopyInvariants::count_required_copies(const KeyRange& range, TeamId source, bool is_swapped,
                                             const Process& distributor) {
  const NodeLists& lists = node_lists_.get_state(distributor);
  const DistributorOptions& options = *options_.roles.distributor;
  const size_t replica_count = options_.configuration.replica_count;
  const bool is_repair = is_swapped || !has_complete_team(lists);
  const auto count_zones = [&](Duration low_space_timeout) {
    return count_awaited_zones(range, source, is_repair, lists, low_space_timeout);
  };
  const size_t awaited_count = count_zones(options.trim_hold_timeout);
  const size_t required_count =
      is_swapped ? awaited_count + transfer_versions_[source].size()
                 : std::max(awaited_count, std::min(count_zones(options.reboot_trim_hold_timeout),
                                                    (replica_count + 1) / 2));
  return std::clamp<size_t>(required_count, 1, replica_count);
}

void CopyInvariants::check_committed_proposal(const TappedCall<ProposeDeltaRequest>& call) {
  const Result<ProposeDeltaReply> reply = call.decode_reply();
  if (!reply.is_ok() || call.request != proposal_) return;
  if (!proposal_violation_.empty()) violations_.add("copies: {}", proposal_violation_);
  const Version version = reply->commit_version;
  if (proposed_transfer_source_ != kNoTeam)
    transfer_versions_[std::exchange(proposed_transfer_source_, kNoTeam)].push_back(version);
  const ProposeDeltaRequest request = call.decode_request();
  for (const MetadataChange& change : request.delta.changes) {
    if (const auto* update = std::get_if<PutTeam>(&change)) {
      for (TeamMember& member : members_[update->team.id] = update->team.members) {
        if (member.joined_version == 0) member.joined_version = version;
        if (member.retention_version == 0) member.retention_version = version;
      }
    }
    const auto* assignment = std::get_if<AssignShard>(&change);
    if (assignment == nullptr) continue;
    const KeyRange& range = assignment->range;
    const Shard& shard = assignment->shard;
    if (shard.destination == kNoTeam) idle_owners_.assign(range, shard.owner);
    if (shard.is_swapped) {
      const auto move = moves_.insert(proposed_swaps_.extract(range));
      if (!move.inserted) continue;
      move.position->second.shard = shard;
      move.position->second.assignment_version = version;
    } else if (shard.destination != kNoTeam) {
      moves_[range] = {shard, shard.owner, version, version};
    } else if (const auto move = moves_.extract(range); !move.empty()) {
      // A former owner has had its copies since before the move.
      const Version min_version =
          shard.owner == move.mapped().source ? 0 : move.mapped().start_version;
      if (move.mapped().shard.is_swapped || move.mapped().shard.destination == shard.owner) {
        completed_moves_.push_back({{range, shard.owner, min_version}, version});
      }
    }
  }
}

void CopyInvariants::check_report(const TappedCall<HeartbeatMessage>& call) {
  const NodeReport report = call.decode_request().report;
  node_lists_.get_state(call.process).reported_view_id = report.view_id;
  if (!report.storage.has_value()) return;
  nodes_[report.node.id] = {&call.process, report.node.zone};
  const TeamId team = report.storage->team;
  Version& checked_version = checked_switch_versions_.get_state(call.process);
  const bool is_counted = std::ranges::any_of(members_[team], [&](const TeamMember& member) {
    return member.node.id == report.node.id && has_recoverable_copy(team, member, report);
  });
  if (!is_counted || completed_moves_.empty()) {
    checked_version = 0;
    return;
  }
  for (const CompletedMove& move : completed_moves_) {
    if (move.copy.team != team || move.switch_version <= checked_version) continue;
    check_disk(call.process, move.copy, "counts as a recoverable copy");
  }
  checked_version = completed_moves_.back().switch_version;
}

void CopyInvariants::check_move_confirmation(const TappedCall<AwaitRangeDurableRequest>& call) {
  if (!call.decode_reply().is_ok()) return;
  const AwaitRangeDurableRequest request = call.decode_request();
  check_disk(call.process, {request.range, request.team, request.move_version}, "confirms a move");
  const auto entry = moves_.find(request.range);
  if (entry == moves_.end()) return;
  // The id of a storage service is that of its node.
  nodes_.try_emplace(call.service, StorageNode{&call.process, call.process.get_name()});
  Confirmations& confirmations = entry->second.confirmations[request.team];
  const Duration now = call.process.get_world().get_time();
  if (confirmations.last_times.insert_or_assign(call.service, now).second) {
    confirmations.last_new_time = now;
  }
}

void CopyInvariants::check_copy_confirmation(const TappedCall<ConfirmCopyRequest>& call) {
  if (!call.decode_reply().is_ok()) return;
  const ConfirmCopyRequest request = call.decode_request();
  for (const KeyRange& range : request.ranges) {
    check_disk(call.process, {range}, "permits a deletion");
  }
}

void CopyInvariants::check_disk(Process& process, const RangeCopy& copy, std::string_view claim) {
  if (process.is_disk_damaged_since_start()) return;
  if (disks_.find_copy(process, copy) != CopyPresence::absent) return;
  violations_.add("copies: {} {}, but its disk lacks {}", process.get_name(), claim,
                  copy.range.to_string());
}

}  // namespace cirrus::simulator
