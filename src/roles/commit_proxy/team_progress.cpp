#include "roles/commit_proxy/team_progress.h"

#include <algorithm>

#include "protocol/backpressure_messages.h"

namespace cirrus::commit_proxy {

namespace {

constexpr Duration kApplyTimeout = 1s;
// After one member has applied the version, the others get this long.
constexpr Duration kSlowMemberTimeout = 20ms;

}  // namespace

Task<> wait_until_applied(RoleContext context, TeamId team_id, Version version) {
  const Team* team = context.metadata.get_metadata().find_team(team_id);
  if (team == nullptr) co_return;
  Condition answered;
  std::vector<rpc::Call<rpc::Empty>> calls;
  for (const TeamMember& member : team->members) {
    if (!member.is_ready) continue;
    calls.push_back(
        context.transport.call(member.node.get_storage_endpoint(), AwaitAppliedRequest{version}));
    calls.back().set_listener(answered);
  }
  Instant deadline = context.runtime.get_time() + kApplyTimeout;
  while (!calls.empty() && context.runtime.get_time() < deadline) {
    co_await answered.wait(deadline - context.runtime.get_time());
    std::erase_if(calls, [&](rpc::Call<rpc::Empty>& call) {
      if (!call.is_ready()) return false;
      if (call.take_result().is_ok()) {
        deadline = std::min(deadline, context.runtime.get_time() + kSlowMemberTimeout);
      }
      return true;
    });
  }
}

}  // namespace cirrus::commit_proxy
