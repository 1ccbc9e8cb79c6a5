#include "roles/controller/recovery/team_wait.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "cluster/storage_opening.h"
#include "roles/controller/state_changes.h"

namespace cirrus::controller {
namespace {

constexpr std::string_view kRecoverCommand = "cirruskv recover --accept-data-loss";

// A process that has restarted knows versions only from an intact copy of `team`.
bool can_report_version(const NodeReport& report, TeamId team) {
  const std::optional<StorageProgress>& copy = report.storage;
  return report.has_seen_running_generation ||
         (copy && copy->team == team && !copy->is_damaged && copy->committed_version > 0);
}

// Returns ok if no further ready member of `team` can report a version, or if at least half of them
// have. Any further condition on those witnesses would block a power loss with one dead member.
// With `force-coordinators`, the operator has given up the absent nodes, so one report suffices.
Status check_members(const Team& team, const NodeRegistry& registry, const ClusterState& state,
                     const HistoryGuard& history_guard) {
  const Lineage& lineage = state.history.lineage;
  const bool is_forced = lineage.is_pending() &&
                         lineage.incarnations.back().cause == IncarnationCause::forced_coordinators;
  std::vector<std::string> addresses;
  const NodeReport* opening_member = nullptr;
  size_t ready_count = 0;
  size_t witness_count = 0;
  for (const TeamMember& member : team.members) {
    if (!member.is_ready) continue;
    ++ready_count;
    // Like a member without its copy, it is no witness and cannot become one.
    if (history_guard.has_abandoned_history(member.node.id)) continue;
    const NodeRecord* record = registry.find_node(member.node.id);
    if (record == nullptr || (!registry.is_alive(*record) && !registry.is_relayed(*record))) {
      addresses.push_back(member.node.address.to_string());
    } else if (is_opening_storage(record->report)) {
      opening_member = &record->report;
    } else if (can_report_version(record->report, team.id)) {
      if (is_forced) return {};
      ++witness_count;
    }
  }
  if (addresses.empty() && opening_member == nullptr) return {};
  if (2 * witness_count >= ready_count) return {};
  return make_error(
      ErrorCode::unavailable, "a member of team {}, because all logs of a group have restarted: {}",
      team.id,
      opening_member != nullptr
          ? describe_opening_wait(opening_member->node.address)
          : fmt::format("start one of {} with its copy, or resume without them with `{}`",
                        fmt::join(addresses, ", "), kRecoverCommand));
}

// These teams have handed all their shards to another one in a swap, and their last running member
// may have joined it.
std::set<TeamId> find_swapped_sources(const Metadata& metadata) {
  std::set<TeamId> teams;
  for (const auto shard : metadata.get_shards()) {
    if (shard.value.is_swapped) teams.insert(shard.value.destination);
  }
  if (teams.empty()) return teams;
  for (const auto shard : metadata.get_shards()) teams.erase(shard.value.owner);
  return teams;
}

}  // namespace

TeamWait::TeamWait(const ControllerContext& context, Version recovery_version)
    : context_(context),
      recovery_version_(recovery_version),
      follower_(context.transport, views_, recovery_version) {
  ClusterView view{.state = context.store.get_state()};
  update_addresses(view.state, context.registry);
  // Only a successor makes the logs serve the versions that they do not know to be committed.
  Generation successor = view.get_generation();
  successor.begin_version = recovery_version;
  view.state.generations.push_back(std::move(successor));
  views_.update(std::move(view));
}

Status TeamWait::check_registrations(const HistoryGuard& history_guard) const {
  if (follower_.get_position() < recovery_version_) {
    return make_error(ErrorCode::unavailable,
                      "the list of teams, because all logs of a group have restarted; start the "
                      "nodes with the logs of earlier generations, or run `cirruskv recover` if "
                      "those are lost");
  }
  const Metadata& metadata = follower_.get_metadata();
  for (const auto& [id, team] : metadata.get_teams()) {
    Status status =
        check_members(team, context_.registry, context_.store.get_state(), history_guard);
    if (!status.is_ok() && !find_swapped_sources(metadata).contains(id)) return status;
  }
  return {};
}

// A registered node of another zone would relay the reports of a member that cannot connect.
bool TeamWait::poll_progress() {
  if (follower_.get_position() < recovery_version_) {
    const uint64_t batch_count = follower_.get_batch_count();
    return std::exchange(polled_batch_count_, batch_count) != batch_count;
  }
  const NodeRegistry& registry = context_.registry;
  return registry.find_opening_node().has_value() ||
         std::ranges::any_of(registry.get_records(), [&](const auto& entry) {
           return !is_same_zone_label(entry.second.report.node.zone, context_.node.zone) &&
                  registry.is_alive(entry.second);
         });
}

}  // namespace cirrus::controller
