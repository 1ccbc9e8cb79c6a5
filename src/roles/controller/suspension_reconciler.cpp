#include "roles/controller/suspension_reconciler.h"

#include <algorithm>

namespace cirrus::controller {
namespace {

std::vector<StorageProgress> list_running_copies(const Team& team, const NodeRegistry& registry) {
  std::vector<StorageProgress> copies;
  for (const TeamMember& member : team.members) {
    const NodeRecord* record = registry.find_node(member.node.id);
    if (record == nullptr || !(registry.is_alive(*record) || registry.is_relayed(*record)))
      continue;
    const std::optional<StorageProgress>& progress = record->report.storage;
    if (progress && progress->team == team.id) copies.push_back(*progress);
  }
  return copies;
}

bool has_followed_stream(const StorageProgress& copy, Version version, const History& history) {
  return copy.has_complete_copy && copy.committed_version >= version &&
         (copy.timeline == 0 ||
          history.contains({copy.timeline, copy.committed_version}, copy.team));
}

bool needs_salvage(const std::vector<StorageProgress>& copies) {
  return std::ranges::none_of(copies, &StorageProgress::has_complete_copy) &&
         std::ranges::any_of(copies, [](const StorageProgress& copy) {
           return copy.is_stranded || copy.is_damaged;
         });
}

}  // namespace

void reconcile_team_suspension(const Metadata& metadata, Version position,
                               const NodeRegistry& registry, Random& random, ClusterState& state) {
  const TeamSuspension previous = state.team_suspension.value_or(TeamSuspension());
  if (position < previous.version) return;
  // The suspension must cover the teams that the salvage creates, because their seeds may fail to
  // open. No team takes commits before the salvage.
  if (previous.includes_all_teams && metadata.is_salvage_pending(state.history)) return;
  TeamSuspension next{.generation = state.generations.back().id, .version = previous.version};
  std::set<TeamId> teams_to_suspend;
  for (const auto& [id, team] : metadata.get_teams()) {
    const std::vector<StorageProgress> copies = list_running_copies(team, registry);
    const auto is_following = [&](const StorageProgress& copy) {
      return has_followed_stream(copy, previous.version, state.history);
    };
    if (previous.includes_team(id)) {
      if (std::ranges::any_of(copies, is_following)) continue;
      next.teams.push_back(id);
      next.last_writable_generations.push_back(previous.get_last_writable_generation(id));
    } else if (needs_salvage(copies)) {
      teams_to_suspend.insert(id);
    }
  }
  state.team_suspension = next.teams.empty() ? std::nullopt : std::optional(std::move(next));
  // After a restart, a stranded copy counts as complete until it has asked the logs.
  suspend_teams(teams_to_suspend, position, random, state);
}

void suspend_teams(const std::set<TeamId>& teams, Version version, Random& random,
                   ClusterState& state) {
  const GenerationId generation = state.generations.back().id;
  for (const TeamId team : teams) {
    const TeamSuspension* previous = state.find_team_suspension();
    TeamSuspension next =
        previous != nullptr ? *previous : TeamSuspension{.generation = generation};
    if (next.includes_team(team)) continue;
    next.version = std::max(next.version, version);
    next.teams.insert(std::ranges::lower_bound(next.teams, team), team);
    std::vector<LastWritableGeneration>& entries = next.last_writable_generations;
    entries.insert(std::ranges::lower_bound(entries, team, {}, &LastWritableGeneration::team),
                   {team, generation, draw_identifier(random)});
    state.team_suspension = std::move(next);
  }
}

std::optional<Address> find_proxy_without_view(const ClusterView& view,
                                               const NodeRegistry& registry) {
  for (const RoleInstance& proxy : view.transaction_roles.commit_proxies) {
    const NodeRecord* record = registry.find_node(proxy.node.id);
    if (record == nullptr || record->report.view_id < view.id) return proxy.node.address;
  }
  return std::nullopt;
}

}  // namespace cirrus::controller
