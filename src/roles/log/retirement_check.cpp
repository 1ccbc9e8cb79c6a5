#include "roles/log/retirement_check.h"

#include "protocol/node_messages.h"
#include "runtime/wait.h"

namespace cirrus::log_role {
namespace {

constexpr Duration kReplyTimeout = 1s;
constexpr Duration kRetryInterval = 1s;

Task<bool> has_durable_copy(rpc::Transport& transport, Team team, Version version) {
  for (const TeamMember& member : team.members) {
    auto call = transport.call({member.node.address, kNodeService}, DescribeNodeRequest{});
    const Result<DescribeNodeReply> reply = co_await call.get_result(kReplyTimeout);
    if (!reply.is_ok() || reply->report.node.id != member.node.id) continue;
    const std::optional<StorageProgress>& copy = reply->report.storage;
    if (copy && copy->team == team.id && copy->has_complete_copy &&
        copy->durable_version >= version) {
      co_return true;
    }
  }
  co_return false;
}

Task<TeamId> find_unconfirmed_team(RoleContext context, Version version) {
  // The metadata changes at any suspension.
  const auto teams = context.metadata.get_metadata().get_teams();
  for (const auto& [id, team] : teams) {
    const bool has_copy = co_await has_durable_copy(context.transport, team, version);
    if (!has_copy) co_return id;
  }
  co_return kNoTeam;
}

}  // namespace

Task<> wait_for_durable_copies(RoleContext context, Version version, TeamId& unconfirmed_team) {
  while (true) {
    co_await context.metadata.wait_for_position(version);
    // Metadata that the follower has since discarded lists no team.
    if (context.metadata.get_position() < version) continue;
    unconfirmed_team = co_await find_unconfirmed_team(context, version);
    if (unconfirmed_team == kNoTeam) co_return;
    co_await sleep_for(kRetryInterval);
  }
}

}  // namespace cirrus::log_role
