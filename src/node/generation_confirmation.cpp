#include "node/generation_confirmation.h"

#include "cluster/call_set.h"
#include "protocol/log_messages.h"
#include "runtime/combinators.h"

namespace cirrus::node {
namespace {

constexpr Duration kConfirmationTimeout = 2s;
constexpr Duration kRetryInterval = 5s;

Task<bool> is_group_open(rpc::Transport& transport, LogGroup group) {
  CallSet<NodeId, ConfirmOpenReply> calls(transport.get_runtime(), kConfirmationTimeout);
  for (const RoleInstance& log : group.replicas) {
    calls.add(log.node.id, transport.call(log.get_endpoint(), ConfirmOpenRequest{}));
  }
  while (const auto completion = co_await calls.read_next()) {
    if (!completion->result.is_ok()) co_return false;
  }
  co_return true;
}

Task<> wait_for_other_generation(RoleContext context, GenerationId generation_id) {
  while (context.views.get()->get_generation().id == generation_id) {
    co_await context.views.wait_for_change();
  }
}

}  // namespace

Task<> confirm_running_generation(RoleContext context) {
  while (true) {
    if (context.views.get() == nullptr || context.views.get()->has_generation_ended) {
      co_await context.views.wait_for_change();
      continue;
    }
    const Generation generation = context.views.get()->get_generation();
    const LogGroup& group = generation.log_groups[context.node.id % generation.log_groups.size()];
    if (co_await is_group_open(context.transport, group)) break;
    co_await race(wait_for_other_generation(context, generation.id), run_timer(kRetryInterval));
  }
  context.witness.record_running_generation();
}

}  // namespace cirrus::node
