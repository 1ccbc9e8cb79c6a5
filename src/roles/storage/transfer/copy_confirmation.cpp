#include "roles/storage/transfer/copy_confirmation.h"

#include "base/probe.h"
#include "protocol/shard_messages.h"

namespace cirrus::storage {
namespace {

constexpr Duration kConfirmationTimeout = 1s;

Task<> query_member(rpc::Call<rpc::Empty> call, bool& is_confirmed) {
  const Result<rpc::Empty> reply = co_await call.get_result(kConfirmationTimeout);
  is_confirmed |= reply.is_ok();
}

// Returns at the first confirmation, so that a dead member costs no timeout.
Task<bool> query_team(RoleContext context, TeamId team_id, ConfirmCopyRequest request) {
  const Team* team = context.metadata.get_metadata().find_team(team_id);
  if (team == nullptr) co_return false;
  bool is_confirmed = false;
  TaskGroup queries(context.runtime.get_scheduler());
  size_t pending_count = 0;
  for (const TeamMember& member : team->members) {
    if (member.node.id == context.node.id) continue;
    const rpc::Endpoint endpoint = member.node.get_storage_endpoint();
    queries.spawn(query_member(context.transport.call(endpoint, request), is_confirmed));
    ++pending_count;
  }
  while (pending_count > 0 && !is_confirmed) co_await queries.wait_until_at_most(--pending_count);
  co_return is_confirmed;
}

}  // namespace

Task<bool> confirm_other_copies(RoleContext context, std::vector<HeldRange> ranges,
                                Version version) {
  std::map<TeamId, std::vector<KeyRange>> ranges_by_owner;
  const RangeMap<Shard>& shards = context.metadata.get_metadata().get_shards();
  for (const HeldRange& held : ranges) {
    if (!held.is_complete) continue;
    for (const auto shard : shards.find_intersecting(held.range.begin, held.range.end)) {
      ranges_by_owner[shard.value.owner].push_back(shard.get_range().intersect(held.range));
    }
  }
  for (auto& [owner, owned_ranges] : ranges_by_owner) {
    ConfirmCopyRequest request{std::move(owned_ranges), version};
    const bool is_confirmed = co_await query_team(context, owner, std::move(request));
    if (is_confirmed) continue;
    CIRRUS_PROBE("storage keeps rows of which no other node confirms a copy");
    co_return false;
  }
  co_return true;
}

}  // namespace cirrus::storage
