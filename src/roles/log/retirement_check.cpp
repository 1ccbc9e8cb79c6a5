#include "roles/log/retirement_check.h"

#include <algorithm>

#include "protocol/controller_messages.h"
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

// Returns `team` with only the members that have registered at another address, which it then has.
// The controller's reports may precede a restore, so they confirm nothing themselves.
Task<Team> find_moved_members(rpc::Transport& transport, Address controller, Team team) {
  const auto members = std::exchange(team.members, {});
  auto call = transport.call({controller, kControllerService}, ListNodesRequest{});
  const Result<ListNodesReply> reply = co_await call.get_result(kReplyTimeout);
  if (!reply.is_ok()) co_return team;
  for (TeamMember member : members) {
    const auto status = std::ranges::find(
        reply->nodes, member.node.id, [](const NodeStatus& node) { return node.report.node.id; });
    if (status == reply->nodes.end() || status->report.node.address == member.node.address)
      continue;
    member.node.address = status->report.node.address;
    team.members.push_back(std::move(member));
  }
  co_return team;
}

Task<TeamId> find_unconfirmed_team(RoleContext context, Version version,
                                   std::optional<Address> controller) {
  // The metadata changes at any suspension.
  const auto teams = context.metadata.get_metadata().get_teams();
  for (const auto& [id, team] : teams) {
    bool has_copy = co_await has_durable_copy(context.transport, team, version);
    if (!has_copy && controller.has_value()) {
      const Team moved_members = co_await find_moved_members(context.transport, *controller, team);
      has_copy = co_await has_durable_copy(context.transport, moved_members, version);
    }
    if (!has_copy) co_return id;
  }
  co_return kNoTeam;
}

}  // namespace

Task<> wait_for_durable_copies(RoleContext context, Version version, RetirementCheckState& state) {
  while (true) {
    co_await context.metadata.wait_for_position(version);
    // Metadata that the follower has since discarded lists no team.
    if (context.metadata.get_position() < version) continue;
    state.unconfirmed_team = co_await find_unconfirmed_team(context, version, state.controller);
    if (state.unconfirmed_team == kNoTeam) co_return;
    co_await sleep_for(kRetryInterval);
  }
}

}  // namespace cirrus::log_role
