#include "roles/commit_proxy/team_progress.h"

#include <algorithm>

#include "protocol/backpressure_messages.h"

namespace cirrus::commit_proxy {

namespace {

constexpr Duration kApplyTimeout = 1s;
// After one member has applied the version, the others get this long.
constexpr Duration kSlowMemberTimeout = 20ms;
// If they are the majority, this slows a bulk writer until they catch up, but no ordinary tenant.
constexpr Duration kSlowMajorityTimeout = 200ms;

}  // namespace

Task<> wait_until_applied(RoleContext context, TeamId team_id, Version version,
                          bool is_team_lagging) {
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
  const Duration slow_member_timeout = is_team_lagging ? kSlowMajorityTimeout : kSlowMemberTimeout;
  bool is_applied = false;
  Instant deadline = context.runtime.get_time() + kApplyTimeout;
  while (!calls.empty() && context.runtime.get_time() < deadline) {
    co_await answered.wait(deadline - context.runtime.get_time());
    std::erase_if(calls, [&](rpc::Call<rpc::Empty>& call) {
      if (!call.is_ready()) return false;
      if (call.take_result().is_ok()) {
        is_applied = true;
        deadline = std::min(deadline, context.runtime.get_time() + slow_member_timeout);
      }
      return true;
    });
  }
  // The members are alive, but this proxy cannot reach them.
  if (is_team_lagging && !is_applied) co_await sleep_for(deadline - context.runtime.get_time());
}

}  // namespace cirrus::commit_proxy
