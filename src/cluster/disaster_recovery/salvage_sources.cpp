#include "cluster/disaster_recovery/salvage_sources.h"

#include <algorithm>
#include <set>
#include <tuple>

namespace cirrus {
namespace {

using enum CopyDescription::State;

// Returns the version of a copy that records `rows`, although its position implies `position`.
RowVersion limit_to_shared_history(const RowVersion& rows, const RowVersion& position) {
  if (position.is_exact || rows.shared_version <= position.shared_version) return rows;
  // A later recovery has abandoned the history to which `rows` refers.
  return {position.shared_version, false, rows.is_exact ? rows.shared_version : rows.own_version};
}

// An interrupted fetch may end inside an outcome bucket, where no shard may end.
KeyRange round_to_shard(KeyRange range) {
  if (is_outcome_bucket(get_tenant_of_key(range.end))) {
    range.end = std::max(range.begin, range.end.substr(0, kTenantPrefixBytes));
  }
  return range;
}

}  // namespace

SalvageSources::SalvageSources(const Metadata& metadata, const ClusterState& state,
                               const CopyInventory& inventory, Version committed_version)
    : metadata_(metadata),
      state_(state),
      history_(state.history),
      inventory_(inventory),
      forced_timeline_(history_.find_forced_timeline_after(metadata.get_salvage_version())),
      first_unsalvaged_version_(forced_timeline_.start_version),
      newest_version_(committed_version) {
  if (metadata.is_reset()) include_unsalvaged_forks();
  newest_version_ = std::max({newest_version_, forced_timeline_.fork_version,
                              forced_timeline_.forecast_version.value_or(0)});
  for (const Timeline& timeline : history_.timelines) {
    if (timeline.start_version <= forced_timeline_.start_version) continue;
    newest_version_ = std::max(newest_version_, timeline.forecast_version.value_or(0));
  }
  for (const auto& [node, copy] : inventory) {
    if (copy.description.state != stranded) continue;
    newest_version_ = std::max(newest_version_, get_row_version(copy.description).shared_version);
  }
}

// Reset metadata does not tell whether an earlier forced recovery had its salvage. Unless a copy
// has rows of a later version, the copies that this recovery cut off continue the history of all
// others.
void SalvageSources::include_unsalvaged_forks() {
  Version max_row_version = 0;
  for (const auto& [node, copy] : inventory_) {
    max_row_version = std::max(max_row_version, get_row_version(copy.description).shared_version);
  }
  first_unsalvaged_version_ =
      std::min(first_unsalvaged_version_,
               history_.find_forced_timeline_after(max_row_version).start_version);
  // The register tells, unless it is older than those rows.
  if (!state_.recovery_plan.has_value()) return;
  const Timeline& unapplied = history_.find_forced_timeline_after(
      std::max(state_.recovery_plan->base_version, max_row_version));
  if (unapplied.start_version < forced_timeline_.start_version) forced_timeline_ = unapplied;
}

bool SalvageSources::may_be_abandoned(const CopyDescription& copy) const {
  return first_unsalvaged_version_ < forced_timeline_.start_version &&
         copy.point.version < first_unsalvaged_version_ &&
         !history_.contains(copy.point, copy.team);
}

RowVersion SalvageSources::get_row_version(const CopyDescription& copy) const {
  RowVersion position = get_position_version(copy);
  // A dry run advances `point` over the entries that the logs can supply, which may include the
  // correction of a seed, or a salvage.
  const std::optional<UncorrectedSeed>& seed = copy.uncorrected_seed;
  if (seed.has_value() && (copy.point.version < seed->first_entry_version ||
                           history_.is_lost(seed->first_entry_version, copy.team))) {
    return limit_to_shared_history(seed->row_version, position);
  }
  const std::optional<UnsalvagedFork>& fork = copy.unsalvaged_fork;
  if (fork.has_value() && !metadata_.has_salvaged_team(copy.team, *fork, copy.point.version)) {
    return std::min(position, limit_to_shared_history({fork->fork_version, true}, position));
  }
  return position;
}

// Returns the version of rows that reflect the stream of `copy` through its `point`.
RowVersion SalvageSources::get_position_version(const CopyDescription& copy) const {
  const HistoryPoint& point = copy.point;
  if (history_.contains(point, copy.team)) {
    return {std::min(point.version, forced_timeline_.get_fork_version(copy.team)), true};
  }
  const std::vector<Timeline>& timelines = history_.timelines;
  const auto own = std::ranges::find(timelines, point.timeline, &Timeline::start_version);
  if (own == timelines.end()) {
    return extends_logs(copy) ? RowVersion{point.version, true}
                              : RowVersion{0, false, point.version};
  }
  const Timeline& next = *std::next(own);
  if (next.start_version < first_unsalvaged_version_) {
    return {next.get_fork_version(copy.team), false, point.version};
  }
  const bool is_after_forced_recovery = own->start_version >= forced_timeline_.start_version;
  return {is_after_forced_recovery ? forced_timeline_.get_fork_version(copy.team) : point.version,
          true};
}

// Whether the copy's timeline, which an old register does not list, continues the history of the
// logs. The versions of two histories are not comparable after a recovery that may have lost
// commits.
bool SalvageSources::extends_logs(const CopyDescription& copy) const {
  const Version branch_version = history_.find_branch_before(forced_timeline_.start_version);
  return copy.point.version > forced_timeline_.fork_version &&
         (branch_version == 0 || branch_version == copy.branch_version);
}

uint64_t SalvageSources::find_fork_tenant_number(const CopyDescription& copy) const {
  const std::optional<UncorrectedSeed>& seed = copy.uncorrected_seed;
  if (seed.has_value() && !seed->row_version.is_exact) return seed->fork_tenant_number;
  const Version timeline = copy.point.timeline;
  const bool is_listed =
      std::ranges::count(history_.timelines, timeline, &Timeline::start_version) > 0;
  if (!is_listed && copy.branch_version != history_.find_branch_before(timeline + 1)) return 0;
  for (const auto* timelines : {&history_.retired_branches, &history_.timelines}) {
    for (const Timeline& next : *timelines) {
      if (!next.is_lossless() && next.start_version > timeline) {
        return state_.get_min_tenant_number(next.start_version);
      }
    }
  }
  return 0;
}

std::optional<Version> SalvageSources::find_timeline_of_tenant(uint64_t number) const {
  const auto next =
      std::ranges::upper_bound(history_.timelines, number, {}, [this](const Timeline& timeline) {
        return state_.get_min_tenant_number(timeline.start_version);
      });
  if (next == history_.timelines.begin()) return std::nullopt;
  return std::prev(next)->start_version;
}

bool SalvageSources::is_log_group_outdated() const {
  return forced_timeline_.get_fork_version(std::nullopt) != newest_version_;
}

bool SalvageSources::are_logs_current() const {
  return !metadata_.is_reset() && !is_log_group_outdated();
}

LastWritableGeneration SalvageSources::find_last_writable_generation(TeamId team) const {
  const TeamSuspension* suspension = state_.find_team_suspension();
  const bool is_suspended = suspension != nullptr && suspension->includes_team(team);
  return is_suspended ? suspension->get_last_writable_generation(team)
                      : LastWritableGeneration{team};
}

bool SalvageSources::was_never_writable(const Team& team) const {
  const GenerationId writable_id = find_last_writable_generation(team.id).generation;
  return writable_id != 0 &&
         std::ranges::any_of(state_.generations, [&](const Generation& generation) {
           return generation.id > writable_id && generation.start_version <= team.created_version;
         });
}

bool SalvageSources::is_newest_version_unproven() const {
  if (!metadata_.is_reset()) return false;
  std::map<TeamId, size_t> copy_counts;
  std::set<TeamId> newest_teams;
  for (const auto& [node, inventoried] : inventory_) {
    const CopyDescription& copy = inventoried.description;
    if (copy.state != stranded && copy.state != following) continue;
    ++copy_counts[copy.team];
    if (is_newest(get_row_version(copy))) newest_teams.insert(copy.team);
  }
  return std::ranges::all_of(newest_teams, [&](TeamId team) {
    return copy_counts.at(team) < state_.configuration.replica_count;
  });
}

bool SalvageSources::is_ahead_of_metadata(const RowVersion& version) const {
  return version.is_exact &&
         (metadata_.is_reset() ||
          version.shared_version > forced_timeline_.get_fork_version(kMetadataDeltaStream));
}

Version SalvageSources::count_missing_versions(Version version) const {
  Version count = newest_version_ - version;
  for (const Timeline& timeline : history_.timelines) {
    // The jump of the forced recovery covers the commits that only storage copies hold.
    if (timeline.start_version >= forced_timeline_.start_version) break;
    count -= std::clamp(timeline.start_version, version, newest_version_) -
             std::clamp(find_last_version_before(timeline), version, newest_version_);
  }
  return count;
}

// Copies may hold commits of the current history above the `fork_version` of a forced recovery.
Version SalvageSources::find_last_version_before(const Timeline& timeline) const {
  Version version = timeline.fork_version;
  if (timeline.is_lossless()) return version;
  for (const auto& [node, copy] : inventory_) {
    const RowVersion rows = get_row_version(copy.description);
    if (rows.is_exact && rows.shared_version < timeline.start_version &&
        (copy.description.uncorrected_seed.has_value() ||
         copy.description.point.timeline < timeline.start_version)) {
      version = std::max(version, rows.shared_version);
    }
  }
  return version;
}

bool SalvageSources::are_later_commits_in_streams(Version version) const {
  for (const Timeline* earlier = &history_.find_forced_timeline_after(version);
       earlier->start_version < forced_timeline_.start_version;
       earlier = &history_.find_forced_timeline_after(earlier->start_version)) {
    if (earlier->forecast_version != earlier->get_fork_version(std::nullopt)) return false;
  }
  return !history_.is_lost(std::min(version, forced_timeline_.get_fork_version(std::nullopt)));
}

// Rows that a move has dropped were current until then, so they may be newer than the only copy of
// the destination. A salvage also drops outdated rows, so any that it may have dropped come last.
RowVersion SalvageSources::get_range_version(const HeldRange& held,
                                             const RowVersion& copy_version) const {
  const Version dropped_version = held.dropped_version;
  if (dropped_version == 0) return copy_version;
  if (dropped_version == kUnknownAgeVersion) return {0, false, dropped_version};
  const bool follows_last_salvage =
      !metadata_.is_reset() && dropped_version > metadata_.get_salvage_version();
  const bool is_moved = follows_last_salvage || history_.find_branch_before(dropped_version) == 0;
  const Version version = dropped_version - 1;
  // A plan may have continued the rows beyond their copy.
  const bool is_continued = copy_version.is_exact &&
                            (version == copy_version.shared_version ||
                             (version <= newest_version_ && are_later_commits_in_streams(version)));
  if (is_moved && (version < copy_version.shared_version || is_continued)) return {version, true};
  // A later salvage may have abandoned some of their commits, so they are not exact. The pending
  // one has not decided on the versions after its fork.
  const bool is_abandoned =
      version <= forced_timeline_.get_fork_version(std::nullopt) && history_.is_lost(version);
  const bool is_age_known =
      held.last_stream.has_value() && version < copy_version.shared_version && !is_abandoned;
  return {is_age_known ? version : 0, false, dropped_version};
}

RangeMap<RangeSource> SalvageSources::find_sources(bool includes_following) const {
  std::set<std::tuple<RowVersion, bool, bool, NodeId, KeyRange>> candidates;
  for (const auto& [node, inventoried] : inventory_) {
    const CopyDescription& copy = inventoried.description;
    if (copy.state != stranded && (copy.state != following || !includes_following)) continue;
    const RowVersion version = get_row_version(copy);
    for (const HeldRange& held : copy.ranges) {
      if (!held.is_complete) continue;
      candidates.emplace(get_range_version(held, version), !copy.is_damaged, held.is_owned, node,
                         round_to_shard(held.range));
    }
  }
  RangeMap<RangeSource> sources(kAbsoluteKeyEnd);
  for (const auto& [version, is_intact, is_owned, node, range] : candidates) {
    sources.assign(range, {version, node});
  }
  return sources;
}

std::set<NodeId> SalvageSources::find_nodes_of_teams(const std::set<TeamId>& teams) const {
  std::set<NodeId> nodes;
  for (const auto& [node, copy] : inventory_) {
    const Team* team = metadata_.find_team_of_node(node);
    if ((team != nullptr && teams.contains(team->id)) || teams.contains(copy.description.team)) {
      nodes.insert(node);
    }
  }
  return nodes;
}

}  // namespace cirrus
