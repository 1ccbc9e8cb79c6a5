#include "roles/distributor/shard_mover.h"

#include "base/probe.h"
#include "protocol/shard_messages.h"
#include "roles/distributor/team_evacuation.h"
#include "roles/distributor/team_state.h"

namespace cirrus::distributor {
namespace {

constexpr Duration kConfirmationTimeout = 3s;
constexpr Duration kRetryDelay = 100ms;
constexpr Duration kHeldMoveDelay = 1s;
constexpr uint32_t kMaxAnnouncedTenantCount = 4096;

// Whether `team` alone has enough copies of the swapped `shard`. They must also replace the members
// that `other` has transferred. The result does not depend on a further transfer, which may be
// impossible.
bool can_replace_copies(const Shard& shard, Team team, const Team& other,
                        const NodeHealthTable& health_table) {
  std::erase_if(team.members, [&](const TeamMember& member) {
    return !health_table.is_surviving(member) && !health_table.has_copy(team.id, member);
  });
  const CopyCounts copies = health_table.count_copies(team);
  const CopyCounts other_copies = health_table.count_copies(other);
  const size_t replica_count = health_table.get_configuration().replica_count;
  const size_t ready_count = std::ranges::count_if(other.members, &TeamMember::is_ready);
  const size_t transferred_count = replica_count - std::min(ready_count, replica_count);
  const size_t required_count = other_copies.awaited_count + transferred_count;
  if (copies.awaited_count < std::min(required_count, replica_count) ||
      copies.surviving_count < std::max<size_t>(other_copies.surviving_count, 1)) {
    return false;
  }
  if (team.id == shard.owner || copies.surviving_count > other_copies.surviving_count) return true;
  // On a tie, the destination must not undo the swap that precedes its transfer.
  team.members.insert(team.members.end(), other.members.begin(), other.members.end());
  return copies.surviving_count == health_table.count_copies(team).surviving_count;
}

// Returns the team that should own `shard` next.
TeamId choose_next_owner(const Shard& shard, const Metadata& metadata,
                         const NodeHealthTable& health_table) {
  if (!shard.is_swapped) return shard.destination;
  const Team& owner = *metadata.find_team(shard.owner);
  const Team& destination = *metadata.find_team(shard.destination);
  const auto get_rank = [&](const Team& team, const Team& other) {
    return std::pair(health_table.count_sources(team) > 0,
                     can_replace_copies(shard, team, other, health_table));
  };
  return get_rank(destination, owner) > get_rank(owner, destination) ? destination.id : owner.id;
}

}  // namespace

ShardMover::ShardMover(RoleContext context, MetadataEditor& editor,
                       const NodeHealthTable& health_table)
    : context_(context),
      editor_(editor),
      health_table_(health_table),
      tasks_(context.runtime.get_scheduler()) {}

void ShardMover::supervise_moves() {
  const Metadata& metadata = context_.metadata.get_metadata();
  incomplete_teams_ = find_teams_to_evacuate(metadata, health_table_);
  transfer_destinations_ = find_transfer_destinations(metadata);
  for (const auto entry : metadata.get_shards()) {
    if (entry.value.destination == kNoTeam) continue;
    if (incomplete_teams_.contains(entry.value.owner)) evacuated_ranges_.insert(entry.get_range());
    if (supervised_ranges_.insert(entry.get_range()).second) {
      tasks_.spawn(supervise_move(entry.get_range(), entry.value));
    }
  }
}

// A team that lacks a tenant would answer its reads with tenant_not_found.
Task<> ShardMover::announce_tenants(TeamId team_id) {
  const auto plan_announcement = [team_id](const Metadata& metadata) {
    const Team* team = metadata.find_team(team_id);
    if (team == nullptr || !team->unannounced_name.has_value()) return Changes{};
    return Changes{AnnounceTenants{team_id, kMaxAnnouncedTenantCount}};
  };
  while (!plan_announcement(context_.metadata.get_metadata()).empty()) {
    CIRRUS_PROBE("tenants are announced to a new team");
    static_cast<void>(co_await editor_.commit(plan_announcement));
  }
}

Task<> ShardMover::supervise_move(KeyRange range, Shard shard) {
  co_await announce_tenants(shard.destination);
  Confirmation confirmation{.team = shard.destination};
  const Edit end_move = [&](const Metadata& metadata) {
    return plan_move_end(metadata, range, shard, confirmation);
  };
  while (true) {
    const Status status = co_await editor_.commit(end_move);
    if (status.is_ok()) break;
    co_await collect_confirmations(range, confirmation);
  }
  const Shard result = context_.metadata.get_metadata().get_shards().find(range.begin).value;
  if (shard.is_swapped && result.owner == shard.owner) shard = shard.swap_teams();
  const bool has_moved = result.owner == shard.destination && !result.is_swapped;
  completed_move_count_ += has_moved ? 1 : 0;
  const char* end_event = has_moved ? "shard_move_completed" : "shard_move_cancelled";
  context_.runtime.log(Severity::info, result.is_swapped ? "shard_teams_swapped" : end_event,
                       "{} from team {} to team {}", range.to_string(), shard.owner,
                       shard.destination);
  supervised_ranges_.erase(range);
  evacuated_ranges_.erase(range);
}

Task<> ShardMover::collect_confirmations(const KeyRange& range, Confirmation& confirmation) {
  const AwaitRangeDurableRequest request{confirmation.team, range, confirmation.move_version};
  std::vector<std::pair<TeamMember, rpc::Call<rpc::Empty>>> calls;
  if (const Team* team = context_.metadata.get_metadata().find_team(confirmation.team)) {
    for (const TeamMember& member : team->members) {
      if (health_table_.find_live_node(member.node.id) == nullptr ||
          !health_table_.is_surviving(member))
        continue;
      calls.emplace_back(member,
                         context_.transport.call(member.node.get_storage_endpoint(), request));
    }
  }
  const Instant deadline = context_.runtime.get_time() + kConfirmationTimeout;
  confirmation.previous_round = std::exchange(confirmation.last_round, {});
  for (auto& [member, call] : calls) {
    const Result<rpc::Empty> reply =
        co_await call.get_result(deadline - context_.runtime.get_time());
    if (reply.is_ok()) confirmation.last_round.push_back(member);
  }
  if (confirmation.last_round.size() <= confirmation.previous_round.size()) {
    co_await sleep_for(held_moves_.contains(range) ? kHeldMoveDelay : kRetryDelay);
  }
}

// `incomplete_teams_` may precede the loss of a member of `destination`.
bool ShardMover::keeps_enough_copies(const Metadata& metadata, const Team& source,
                                     const Team& destination) const {
  const CopyCounts source_copies = health_table_.count_copies(source);
  const CopyCounts destination_copies = health_table_.count_copies(destination);
  if (source_copies.permits_move_to(destination_copies, false)) return true;
  const std::set<TeamId> teams = find_teams_to_evacuate(metadata, health_table_);
  const bool is_repair = teams.contains(source.id) && !teams.contains(destination.id) &&
                         !find_waiting_teams(metadata, health_table_).contains(destination.id);
  return source_copies.permits_move_to(destination_copies, is_repair);
}

bool ShardMover::must_cancel_move(const Metadata& metadata, const KeyRange& range,
                                  const Shard& shard) const {
  const Team& source = *metadata.find_team(shard.owner);
  const Team& destination = *metadata.find_team(shard.destination);
  if (!keeps_enough_copies(metadata, source, destination)) return true;
  // It would slow the team's rebuild down, and balancing would reverse it.
  const bool is_obsolete =
      evacuated_ranges_.contains(range) && !incomplete_teams_.contains(source.id);
  if (is_obsolete) CIRRUS_PROBE("an evacuation ends because its team has regained a member");
  const auto transfer = transfer_destinations_.find(source.id);
  const bool has_wrong_destination = transfer != transfer_destinations_.end() &&
                                     transfer->second != destination.id &&
                                     health_table_.count_copies(source).needs_member_transfer_to(
                                         health_table_.count_copies(destination));
  return is_obsolete || has_wrong_destination || !can_receive_shards(destination, health_table_);
}

bool ShardMover::is_move_durable(const Team& destination, const Confirmation& confirmation) const {
  return confirmation.foreign_delta_count == editor_.get_foreign_delta_count() &&
         std::ranges::all_of(destination.members, [&](const TeamMember& member) {
           return !health_table_.is_surviving(member) ||
                  (std::ranges::count(confirmation.previous_round, member) > 0 &&
                   std::ranges::count(confirmation.last_round, member) > 0 &&
                   health_table_.has_copy(destination.id, member));
         });
}

std::set<KeyRange> ShardMover::list_held_ranges(const Metadata& metadata) const {
  std::set<KeyRange> ranges;
  for (const auto& [range, confirmation] : held_moves_) {
    const Shard shard = metadata.get_shards().find(range.begin).value;
    if (confirmation.team != (shard.is_swapped ? shard.owner : shard.destination)) continue;
    const Team* team = metadata.find_team(confirmation.team);
    if (team != nullptr && is_move_durable(*team, confirmation)) ranges.insert(range);
  }
  return ranges;
}

// Returns unavailable while the move must continue.
Result<Changes> ShardMover::plan_move_end(const Metadata& metadata, const KeyRange& range,
                                          const Shard& shard, Confirmation& confirmation) {
  held_moves_.erase(range);
  const auto entry = metadata.get_shards().find(range.begin);
  if (entry.get_range() != range || entry.value != shard) return Changes{};
  if (!shard.is_swapped && must_cancel_move(metadata, range, shard)) {
    CIRRUS_PROBE("a shard move is cancelled");
    return Changes{AssignShard{range, {shard.owner}}};
  }

  // Another distributor may have cancelled this move and begun an identical one.
  const Team& next_owner = *metadata.find_team(choose_next_owner(shard, metadata, health_table_));
  if (confirmation.foreign_delta_count != editor_.get_foreign_delta_count() ||
      confirmation.team != next_owner.id) {
    confirmation = {.foreign_delta_count = editor_.get_foreign_delta_count(),
                    .move_version = context_.metadata.get_position(),
                    .team = next_owner.id};
  }
  const bool is_owner = next_owner.id == shard.owner;
  const Team& other = *metadata.find_team(is_owner ? shard.destination : shard.owner);
  const bool is_held = shard.is_swapped
                           ? !can_replace_copies(shard, next_owner, other, health_table_)
                           : health_table_.count_copies(other).needs_member_transfer_to(
                                 health_table_.count_copies(next_owner));
  const auto plan_assignment = [&](const Shard& assigned) {
    const auto is_skipped = [&](const TeamMember& member) {
      return !health_table_.is_surviving(member) ||
             std::ranges::count(confirmation.last_round, member) == 0;
    };
    Changes changes{AssignShard{range, assigned}};
    if (!is_owner) renew_skipped_members(next_owner, is_skipped, changes);
    return changes;
  };
  // A swap deletes no copy, so one confirmation suffices to restore the reads.
  if ((shard.is_swapped || is_held) && !is_owner && health_table_.count_sources(other) == 0 &&
      !confirmation.last_round.empty()) {
    return plan_assignment(shard.swap_teams());
  }
  const bool is_durable = is_move_durable(next_owner, confirmation);
  if (!is_durable) return Error{ErrorCode::unavailable, {}};
  if (!is_held) return plan_assignment({next_owner.id});
  held_moves_[range] = confirmation;
  return Error{ErrorCode::unavailable, {}};
}

}  // namespace cirrus::distributor
