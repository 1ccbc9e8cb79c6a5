#include "roles/storage/transfer/copy_confirmation.h"

#include <algorithm>
#include <set>

#include "base/probe.h"
#include "protocol/shard_messages.h"
#include "protocol/zone_label.h"
#include "roles/storage/transfer/transfer_messages.h"

namespace cirrus::storage {
namespace {

// The answers of one team's members.
struct Confirmations {
  ZoneSet zones;
  std::vector<rpc::Endpoint> confirming_members;
  std::set<NodeId> refusing_nodes;
};

Task<> query_member(rpc::Call<rpc::Empty> call, NodeInfo node, Confirmations& confirmations) {
  const Result<rpc::Empty> reply = co_await call.get_result(kConfirmationTimeout);
  if (reply.has_error(ErrorCode::unavailable)) confirmations.refusing_nodes.insert(node.id);
  if (!reply.is_ok()) co_return;
  confirmations.zones.insert(node.zone);
  confirmations.confirming_members.push_back(node.get_storage_endpoint());
}

// Returns as soon as it has enough confirmations, so that a further dead member costs no timeout.
Task<bool> query_team(RoleContext context, TeamId team_id, ConfirmCopyRequest request,
                      DeletionPurpose purpose) {
  const Team* team = context.metadata.get_metadata().find_team(team_id);
  if (team == nullptr) co_return false;
  const bool is_final = purpose == DeletionPurpose::free_space;
  const Version min_row_version = request.min_durable_version;
  ZoneSet zones;
  Confirmations confirmations;
  std::vector<std::pair<NodeInfo, Version>> min_durable_versions;
  TaskGroup queries(context.runtime.get_scheduler());
  size_t pending_count = 0;
  const auto start_query = [&](rpc::Call<rpc::Empty> call, const NodeInfo& node) {
    queries.spawn(query_member(std::move(call), node, confirmations));
    ++pending_count;
  };
  for (const TeamMember& member : team->members) {
    if (member.node.id == context.node.id || (is_final && member.is_released())) continue;
    if (is_final)
      request.min_durable_version = std::max(min_row_version, member.retention_version - 1);
    zones.insert(member.node.zone);
    min_durable_versions.emplace_back(member.node, request.min_durable_version);
    start_query(context.transport.call(member.node.get_storage_endpoint(), request), member.node);
  }
  const size_t max_count = is_final ? context.views.get()->state.configuration.replica_count : 1;
  const size_t required_count = std::clamp<size_t>(zones.size(), 1, max_count);
  const auto is_confirmed = [&] { return confirmations.zones.size() >= required_count; };
  while (pending_count > 0 && !is_confirmed()) co_await queries.wait_until_at_most(--pending_count);
  if (is_confirmed()) co_return true;

  // Only the link to a silent member may have failed.
  const std::vector<rpc::Endpoint> relays = confirmations.confirming_members;
  for (const auto& [node, version] : min_durable_versions) {
    if (confirmations.zones.contains(node.zone) || confirmations.refusing_nodes.contains(node.id))
      continue;
    request.min_durable_version = version;
    const RelayConfirmationRequest relayed_request{node.get_storage_endpoint(), request};
    for (const rpc::Endpoint& relay : relays)
      start_query(context.transport.call(relay, relayed_request), node);
  }
  while (pending_count > 0 && !is_confirmed()) co_await queries.wait_until_at_most(--pending_count);
  co_return is_confirmed();
}

}  // namespace

Task<bool> confirm_other_copies(RoleContext context, std::vector<HeldRange> ranges, Version version,
                                DeletionPurpose purpose) {
  std::map<std::pair<TeamId, TeamId>, std::vector<KeyRange>> ranges_by_teams;
  const RangeMap<Shard>& shards = context.metadata.get_metadata().get_shards();
  Version min_durable_version = 0;
  for (const HeldRange& held : ranges) {
    if (!held.is_complete) continue;
    // Until the owners persist a move, only the dropped rows and the logs have its last commits.
    min_durable_version = std::max(min_durable_version, held.dropped_version);
    for (const auto shard : shards.find_intersecting(held.range.begin, held.range.end)) {
      // A move may wait for this node's new copy while the owner has no live member.
      const TeamId destination =
          purpose == DeletionPurpose::replace_copy ? shard.value.destination : kNoTeam;
      ranges_by_teams[{shard.value.owner, destination}].push_back(
          shard.get_range().intersect(held.range));
    }
  }
  for (auto& [teams, owned_ranges] : ranges_by_teams) {
    const auto [owner, destination] = teams;
    const ConfirmCopyRequest request{std::move(owned_ranges), version, min_durable_version};
    bool is_confirmed = co_await query_team(context, owner, request, purpose);
    if (!is_confirmed && destination != kNoTeam) {
      is_confirmed = co_await query_team(context, destination, request, purpose);
    }
    if (is_confirmed) continue;
    CIRRUS_PROBE("storage keeps rows of which no other node confirms a copy");
    co_return false;
  }
  co_return true;
}

std::vector<HeldRange> list_held_ranges(const ShardMap& shards) {
  std::vector<HeldRange> ranges;
  for (KeyRange& range : shards.list_complete_ranges()) {
    ranges.push_back({.range = std::move(range), .is_complete = true});
  }
  return ranges;
}

std::vector<HeldRange> subtract_complete_ranges(const std::vector<HeldRange>& ranges,
                                                const ShardMap& shards) {
  ShardMap remainder;
  for (const HeldRange& held : ranges) {
    if (held.is_complete) remainder.assign(held.range, {CopyState::complete});
  }
  for (const KeyRange& range : shards.list_complete_ranges()) remainder.assign(range, {});
  return list_held_ranges(remainder);
}

Task<std::optional<ShardMap>> query_readable_ranges(RoleContext context, Team team) {
  std::optional<ShardMap> readable;
  for (const TeamMember& member : team.members) {
    if (member.node.id == context.node.id) continue;
    auto call =
        context.transport.call(member.node.get_storage_endpoint(), ReadableRangesRequest{team.id});
    const Result<ReadableRangesReply> reply = co_await call.get_result(kConfirmationTimeout);
    if (!reply.is_ok()) continue;
    if (!readable.has_value()) readable.emplace();
    for (const KeyRange& range : reply->ranges) {
      if (!range.is_empty() && range.end <= kAbsoluteKeyEnd)
        readable->assign(range, {CopyState::complete});
    }
  }
  co_return readable;
}

Task<> wait_for_following_teammate(RoleContext context, TeamId team_id) {
  while (true) {
    const Team* team = context.metadata.get_metadata().find_team(team_id);
    const std::vector<TeamMember> members =
        team != nullptr ? team->members : std::vector<TeamMember>();
    for (const TeamMember& member : members) {
      if (member.node.id == context.node.id) continue;
      auto call = context.transport.call(member.node.get_storage_endpoint(), DescribeCopyRequest{});
      const Result<CopyDescription> copy = co_await call.get_result(kConfirmationTimeout);
      if (copy.is_ok() && copy->team == team_id && copy->state == CopyDescription::State::following)
        co_return;
    }
    co_await sleep_for(kConfirmationInterval);
  }
}

}  // namespace cirrus::storage
