#include "cluster/disaster_recovery/recovery_planner.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <iterator>

#include "base/checksum.h"
#include "cluster/disaster_recovery/returned_logs.h"
#include "cluster/disaster_recovery/salvage_former_copies.h"
#include "cluster/streams/kept_version.h"

namespace cirrus {
namespace {

using enum CopyDescription::State;

// Returns the first version from `position` on after which no log supplies `stream`, if any.
std::optional<Version> find_stream_gap(const std::vector<Generation>& generations, StreamId stream,
                                       Version position) {
  if (position < generations.front().begin_version) return position;
  for (size_t index = 0; index + 1 < generations.size(); ++index) {
    const Generation& generation = generations[index];
    const LogGroup& group = generation.log_groups[generation.get_group_index(stream)];
    if (group.last_readable_version.has_value() &&
        position < generations[index + 1].begin_version) {
      return std::max(position, *group.last_readable_version);
    }
  }
  return std::nullopt;
}

bool reads_logs(const CopyDescription& copy) {
  return copy.state == following || copy.state == changing || copy.is_replayable;
}

// The stream of `copy` drops the ranges that `metadata` has moved to other teams, at an unknown
// version after `version`.
void drop_moved_ranges(const Metadata& metadata, Version version, CopyDescription& copy) {
  for (const HeldRange& held : std::exchange(copy.ranges, {})) {
    for (const auto shard :
         metadata.get_shards().find_intersecting(held.range.begin, held.range.end)) {
      HeldRange& part = copy.ranges.emplace_back(held);
      part.range = shard.get_range().intersect(held.range);
      if (held.dropped_version != 0 || shard.value.owner == copy.team ||
          shard.value.destination == copy.team)
        continue;
      part.is_owned = false;
      part.dropped_version = version + 1;
    }
  }
}

std::vector<TeamId> list_owners(const Metadata& metadata, const CopyDescription& copy) {
  std::set<TeamId> owners;
  for (const HeldRange& held : copy.ranges) {
    for (const auto shard :
         metadata.get_shards().find_intersecting(held.range.begin, held.range.end))
      owners.insert(shard.value.owner);
  }
  return {owners.begin(), owners.end()};
}

class RecoveryPlanner {
 public:
  explicit RecoveryPlanner(RecoveryInventory& inventory)
      : inventory_(inventory),
        state_(inventory.recovered_state),
        metadata_(inventory.metadata),
        copies_(inventory.copies) {}

  // Moves each copy to the end of its own stream.
  void advance_copies() {
    keep_delivered_versions();
    for (auto& [node, copy] : copies_) advance_copy(node, copy.description);
    read_returned_logs();
  }

  RecoveryPlan make_plan() {
    advance_copies();
    predict_best_sources(metadata_, state_, inventory_.stream_scans, copies_);
    const SalvageSources sources(metadata_, state_, copies_);
    RecoveryPlan plan{.state = PlanState::planned,
                      .generation = inventory_.stored_state.generations.back().id,
                      .newest_version = sources.get_newest_version(),
                      .are_logs_current = sources.are_logs_current(),
                      .sources = list_sources(sources),
                      .losses = list_losses(sources),
                      .absent_members = list_absent_members()};
    plan.has_only_losses = has_only_losses(plan, sources);
    plan.id = compute_plan_id(plan, sources);
    plan.waiting_for = describe_incomplete_inventories(plan);
    if (!plan.waiting_for.empty()) {
      plan.state = PlanState::collecting;
    } else if (is_accepted(plan)) {
      plan.state = PlanState::accepted;
    }
    return plan;
  }

 private:
  // A copy also keeps versions in its memory that it does not know to be committed, up to the
  // newest version of the plan. That is what any other copy keeps, or what a node knows to be
  // committed.
  void keep_delivered_versions() {
    ClusterState state = state_;
    const auto find_version = [&](NodeId node, const CopyDescription& copy) {
      const Version applied_version = inventory_.applied_versions[node];
      if (!reads_logs(copy) || applied_version <= copy.point.version) return copy.point.version;
      return find_kept_version(state, copy.team, copy.point, applied_version);
    };
    Version newest_version = inventory_.generation_end.value_or(GenerationEnd()).committed_version;
    for (const auto& [node, copy] : copies_) {
      if (copy.description.point.timeline !=
          inventory_.stored_state.generations.back().start_version)
        continue;
      newest_version = std::max(newest_version, find_version(node, copy.description));
    }
    state.history.timelines.back().forecast_version = newest_version;
    for (auto& [node, copy] : copies_)
      copy.description.point.version = find_version(node, copy.description);
  }

  // Moves a copy to the last version that the remaining logs supply.
  void advance_copy(NodeId node, CopyDescription& copy) {
    if (!reads_logs(copy)) return;
    const bool is_following = std::exchange(copy.state, stranded) == following;
    HistoryPoint& point = copy.point;
    const std::optional<UnappliedFork> fork = find_unapplied_fork(state_, copy.team);
    if (fork.has_value() && fork->is_reached_by(point)) fork_points_[node] = point;
    if (!state_.history.contains(point, copy.team)) return;
    std::optional<Version> gap = find_stream_gap(state_.generations, copy.team, point.version);
    if (const auto obstacle = inventory_.obstacles.find(node);
        obstacle != inventory_.obstacles.end()) {
      gap = std::max(point.version, obstacle->second.version);
      if (!obstacle->second.is_trimmed) copy.state = changing;
    }
    if (fork.has_value() && point.version < fork->fork_version &&
        gap.value_or(fork->fork_version) >= fork->fork_version) {
      fork_points_[node] = {fork->generation->start_version, fork->fork_version};
    }
    if (!gap.has_value()) {
      copy.state = following;
      // A damaged copy replays its stream only after the acceptance of its loss.
      if (!is_following && !copy.is_damaged && !has_passed_suspension(copy))
        replaying_teams_.insert(copy.team);
      // Metadata of an older log group may lack moves that the stream has.
      const Timeline& timeline = state_.history.timelines.back();
      if (!is_following && !metadata_.is_reset() &&
          !metadata_.is_salvage_pending(inventory_.stored_state.history) &&
          timeline.get_fork_version(copy.team) == timeline.get_fork_version(kMetadataDeltaStream)) {
        drop_moved_ranges(metadata_, point.version, copy);
      }
    }
    point = state_.history.locate_version(gap.value_or(state_.generations.back().start_version),
                                          copy.team);
  }

  // Moves the copies that reach the fork of an unapplied plan towards the newest version, if the
  // logs of the ended generation have later versions.
  void read_returned_logs() {
    const Version newest_version = SalvageSources(metadata_, state_, copies_).get_newest_version();
    for (const auto& [node, point] : fork_points_) {
      CopyDescription& copy = copies_.at(node).description;
      UnappliedFork fork = find_unapplied_fork(state_, copy.team).value_or(UnappliedFork());
      fork.newest_version = newest_version;
      if (!fork.continues_copy(point)) continue;
      const auto obstacle = inventory_.obstacles.find(node);
      const bool is_readable = obstacle == inventory_.obstacles.end();
      copy.state = is_readable || obstacle->second.is_trimmed ? stranded : changing;
      copy.point = {point.timeline, is_readable ? fork.get_end_version() : point.version};
    }
  }

  // Whether `copy` has all commits of its team, so that a replay would add no range. The copy of a
  // former member stops after each plan, and would otherwise defer its team's loss forever.
  bool has_passed_suspension(const CopyDescription& copy) const {
    const TeamSuspension* suspension = inventory_.stored_state.find_team_suspension();
    return suspension != nullptr && suspension->includes_team(copy.team) &&
           copy.point.version >= suspension->version;
  }

  std::vector<LossReport> list_losses(const SalvageSources& sources) const {
    const GenerationEnd end = inventory_.generation_end.value_or(GenerationEnd());
    const Version newest_version = sources.get_newest_version();
    // The versions after a recovery whose plan is unapplied hold no transaction.
    const Version committed_version = sources.follows_unapplied_plan() ? 0 : end.committed_version;
    // The distributor does not know `committed_version`, so no id of a range depends on it.
    const SalvageSources committed_sources(metadata_, state_, copies_, committed_version);
    const TenantsById tenants = index_tenants(inventory_.known_tenants.tenants);
    const auto may_block_team = [&](TeamId team) {
      return committed_sources.are_logs_current() && !gives_up_logs(team);
    };
    LossesByTeam losses = find_losses(sources);
    // The stream may assign further ranges, so the next plan decides on such a team.
    std::erase_if(losses, [&](const auto& entry) {
      return may_block_team(entry.first) && replaying_teams_.contains(entry.first);
    });
    std::vector<LossReport> reports = describe_losses(committed_sources, losses, tenants);
    for (LossReport& report : reports) {
      if (may_block_team(report.team)) report.acceptance = LossAcceptance::optional;
    }
    if (committed_version > newest_version) {
      std::ranges::move(describe_losses(committed_sources, find_newest_ranges(sources), tenants),
                        std::back_inserter(reports));
    }
    // A commit mark matters only if nothing else makes the loss of its version need an id.
    const bool is_mark_decisive = !sources.follows_unapplied_plan() &&
                                  end.suspected_version <= newest_version &&
                                  end.marked_version > newest_version;
    const bool needs_loss_id = end.suspected_version > newest_version || is_mark_decisive;
    if (needs_loss_id ||
        end.max_acknowledged_version > state_.generations.back().recovery_version) {
      reports.push_back(describe_loss_after(
          newest_version, is_mark_decisive ? end.marked_version : committed_version));
      if (!needs_loss_id) reports.back().acceptance = LossAcceptance::implied;
      if (!sources.are_logs_current())
        reports.back().max_unpersisted_duration = find_max_unpersisted_duration(sources);
    }
    return reports;
  }

  // Returns nothing if a copy with the newest version has kept its memory.
  std::optional<Duration> find_max_unpersisted_duration(const SalvageSources& sources) const {
    std::optional<Duration> duration;
    for (const auto& [node, copy] : copies_) {
      if (!sources.is_newest(sources.get_row_version(copy.description))) continue;
      if (!copy.description.max_unpersisted_duration.has_value()) return std::nullopt;
      duration = std::max(duration, copy.description.max_unpersisted_duration);
    }
    return duration;
  }

  // Whether the recovery gives up further logs of the stream of `team`. An absent team may have
  // passed the gap of a reinstated generation, which the outdated copy of a former member causes.
  bool gives_up_logs(TeamId team) const {
    const std::vector<Generation>& stored_generations = inventory_.stored_state.generations;
    return std::ranges::any_of(state_.generations, [&](const Generation& generation) {
      const size_t index = generation.get_group_index(team);
      const std::optional<Version> version = generation.log_groups[index].last_readable_version;
      if (!version.has_value()) return false;
      const auto stored = std::ranges::find(stored_generations, generation.id, &Generation::id);
      if (stored == stored_generations.end()) return has_member_copy(team);
      return *version < stored->log_groups[index].last_readable_version.value_or(*version + 1);
    });
  }

  bool has_member_copy(TeamId id) const {
    const Team* team = metadata_.find_team(id);
    return team != nullptr && std::ranges::any_of(team->members, [&](const TeamMember& member) {
             const auto copy = copies_.find(member.node.id);
             return member.is_ready && copy != copies_.end() && copy->second.description.team == id;
           });
  }

  std::vector<PlanSource> list_sources(const SalvageSources& sources) const {
    const RangeMap<RangeSource> best_sources = sources.find_sources(true);
    std::map<NodeId, uint32_t> range_counts;
    for (const auto source : best_sources) ++range_counts[source.value.node];
    std::vector<PlanSource> plan_sources;
    for (const auto& [node, range_count] : range_counts) {
      if (node == 0) continue;
      const InventoriedCopy& copy = copies_.at(node);
      const RowVersion version = sources.get_row_version(copy.description);
      const bool is_damaged = copy.description.is_damaged;
      if (copy.description.state == following && sources.is_newest(version) && !is_damaged)
        continue;
      plan_sources.push_back({copy.holder.node.address, copy.description.team, range_count, version,
                              copy.description.scan_id});
      if (is_damaged) plan_sources.back().owners = list_owners(metadata_, copy.description);
    }
    return plan_sources;
  }

  // A member whose disk has been wiped runs as another node at the same address.
  std::vector<Address> list_absent_members() const {
    std::set<Address> running_addresses;
    for (const auto& [node, copy] : copies_) running_addresses.insert(copy.holder.node.address);
    std::vector<Address> addresses;
    for (const auto& [id, team] : metadata_.get_teams()) {
      for (const TeamMember& member : team.members) {
        if (copies_.contains(member.node.id) || running_addresses.contains(member.node.address))
          continue;
        addresses.push_back(member.node.address);
      }
    }
    return addresses;
  }

  bool has_only_losses(const RecoveryPlan& plan, const SalvageSources& sources) const {
    const ClusterState& stored_state = inventory_.stored_state;
    if (plan.losses.empty() || inventory_.generation_end.has_value() ||
        metadata_.is_salvage_pending(stored_state.history) || !replaying_teams_.empty() ||
        !std::equal(stored_state.generations.begin(), stored_state.generations.end(),
                    state_.generations.begin())) {
      return false;
    }
    const RangeMap<RangeSource> best_sources = sources.find_sources(true);
    for (const auto source : best_sources) {
      if (source.value.node == 0 || copies_.at(source.value.node).description.state == following)
        continue;
      for (const auto shard : metadata_.get_shards().find_intersecting(source.begin, source.end)) {
        if (std::ranges::count(plan.losses, shard.value.owner, &LossReport::team) == 0)
          return false;
      }
    }
    return std::ranges::all_of(metadata_.get_teams(), [&](const auto& team) {
      return std::ranges::count(plan.losses, team.first, &LossReport::team) > 0 ||
             std::ranges::any_of(copies_, [&](const auto& copy) {
               return copy.second.description.team == team.first &&
                      copy.second.description.state == following;
             });
    });
  }

  // With current logs, the newest version grows until the acceptance ends the generation, and any
  // copy that follows its stream has it.
  static PlanId compute_plan_id(const RecoveryPlan& plan, const SalvageSources& sources) {
    std::string text = fmt::format("plan {}", plan.are_logs_current ? 0 : plan.newest_version);
    for (const PlanSource& source : plan.sources) {
      text += source.scan_id != 0 ? fmt::format(" {}", source.scan_id) : serialize(source);
    }
    for (const LossReport& loss : plan.losses) {
      text +=
          fmt::format(" {} {} +{} -{}", loss.id, static_cast<int>(loss.acceptance),
                      fmt::join(loss.added_tenants, " +"), fmt::join(loss.removed_tenants, " -"));
    }
    // An id of an earlier disaster must not accept a later one.
    text += fmt::format(" after {}", sources.get_metadata().get_salvage_version());
    return static_cast<PlanId>(compute_checksum(text));
  }

  // Unless the logs are current, any incomplete inventory may hide the newest copy.
  std::string describe_incomplete_inventories(const RecoveryPlan& plan) const {
    for (const auto& [node, copy] : copies_) {
      if (plan.are_logs_current || copy.description.state != changing) continue;
      return fmt::format(
          "the logs that the copy on {} needs; start their nodes, or pass --without-logs if they "
          "are lost for good",
          copy.holder.node.address.to_string());
    }
    for (const LossReport& loss : plan.losses) {
      if (loss.acceptance != LossAcceptance::required || loss.unscanned_copies.empty()) continue;
      return fmt::format(
          "node {} to scan its damaged copy for readable rows; stop it to give up that copy",
          loss.unscanned_copies.front().to_string());
    }
    return {};
  }

  bool is_accepted(const RecoveryPlan& plan) const {
    const ClusterState& stored_state = inventory_.stored_state;
    const StoredRecoveryPlan* stored = stored_state.find_accepted_plan();
    return stored != nullptr && plan.newest_version >= stored->newest_version &&
           accept_recovery_plan(plan, stored->accepted_losses, stored_state).is_ok();
  }

  RecoveryInventory& inventory_;
  const ClusterState& state_;
  const Metadata& metadata_;
  CopyInventory& copies_;
  std::map<NodeId, HistoryPoint> fork_points_;  // Where copies reach an UnappliedFork.
  std::set<TeamId> replaying_teams_;  // Each has a copy that has yet to reach its stream, and will.
};

}  // namespace

std::vector<Version> list_replay_positions(const ClusterState& state, const CopyDescription& copy) {
  if (!reads_logs(copy) || !state.history.contains(copy.point, copy.team)) return {};
  const std::vector<Generation>& generations = state.generations;
  const Version fork_version = state.history.timelines.back().get_fork_version(copy.team);
  const Version end_version =
      std::min(fork_version,
               find_stream_gap(generations, copy.team, copy.point.version).value_or(fork_version));
  std::vector<Version> positions;
  for (size_t index = 0; index + 1 < generations.size(); ++index) {
    const Version position = std::max(copy.point.version, generations[index].begin_version);
    if (position < std::min(end_version, generations[index + 1].begin_version))
      positions.push_back(position);
  }
  return positions;
}

bool may_need_former_copies(RecoveryInventory inventory) {
  RecoveryPlanner(inventory).advance_copies();
  return may_need_former_copies(
      SalvageSources(inventory.metadata, inventory.recovered_state, inventory.copies));
}

StreamScanPlan plan_stream_scans(RecoveryInventory inventory) {
  RecoveryPlanner(inventory).advance_copies();
  return plan_stream_scans(
      SalvageSources(inventory.metadata, inventory.recovered_state, inventory.copies));
}

RecoveryPlan make_recovery_plan(RecoveryInventory inventory) {
  return RecoveryPlanner(inventory).make_plan();
}

Version find_base_version(const ClusterState& state) {
  const StoredRecoveryPlan* plan = state.find_accepted_plan();
  return plan != nullptr ? plan->base_version : state.history.forced_timeline.start_version;
}

Result<StoredRecoveryPlan> accept_recovery_plan(const RecoveryPlan& plan,
                                                const std::vector<LossId>& ids,
                                                const ClusterState& state) {
  if (plan.state == PlanState::collecting) {
    return make_error(ErrorCode::not_committed, "the plan is waiting for {}", plan.waiting_for);
  }
  if (const LossReport* loss = plan.find_unaccepted_loss(ids)) {
    return make_error(ErrorCode::not_committed,
                      "plan {:08x} requires the acceptance of loss {:08x}", plan.id, loss->id);
  }
  StoredRecoveryPlan stored{.id = plan.id,
                            .newest_version = plan.newest_version,
                            .base_version = find_base_version(state)};
  for (const LossReport& loss : plan.losses) {
    if (loss.acceptance == LossAcceptance::implied) continue;
    if (loss.is_accepted_by(ids)) {
      stored.accepted_losses.push_back(loss.id);
      if (!loss.parts.empty()) stored.has_range_loss = true;
    } else {
      stored.blocked_teams.push_back(loss.team);
    }
  }
  const auto is_blocked = [&](TeamId team) {
    return std::ranges::count(stored.blocked_teams, team) > 0;
  };
  for (const PlanSource& source : plan.sources) {
    if (source.scan_id != 0 && std::ranges::none_of(source.owners, is_blocked))
      stored.scan_ids.push_back(source.scan_id);
  }
  return stored;
}

void update_plan_state(const Metadata& metadata, Version position, ClusterState& state) {
  // A follower can still hold earlier metadata, or that of a superseded history.
  if (position < state.generations.back().start_version ||
      state.history.is_lost(metadata.get_salvage_version()))
    return;
  if (metadata.is_salvage_pending(state.history)) {
    // A register of disk format 2 has no plan, and old logs can lack the result of an applied one.
    if (!state.recovery_plan.has_value())
      state.recovery_plan = {.base_version = find_base_version(state)};
    state.recovery_plan->state = PlanState::accepted;
  } else if (state.recovery_plan.has_value()) {
    state.recovery_plan->state = PlanState::applied;
  }
}

}  // namespace cirrus
