#include "roles/storage/reads/turn_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"

namespace cirrus::storage {

// Keeps `queues[id]` until the result is destroyed.
auto TurnScheduler::join_queue(auto& queues, uint64_t id) {
  Queue& queue = queues[id];
  ++queue.waiter_count;
  return absl::Cleanup([&queues, &queue, id] {
    if (--queue.waiter_count == 0) queues.erase(id);
  });
}

// The next waiter is woken on return, and so runs after the caller has charged its read.
Task<> TurnScheduler::wait_for_turn(TenantId tenant) {
  CIRRUS_PROBE("a tenant's read waits for a later turn");
  const auto leave_queue = join_queue(queues_, tenant);
  FairSemaphore::Permit permit(queues_[tenant].head, tenant, scheduler_.get_time());
  co_await permit.wait_until_granted();
  while (!has_budget(tenant)) co_await wait_for_phase(TurnPhase::next_turn);
}

// A slow connection has a queue of its own, so that it does not delay the tenant's other clients.
Task<Status> TurnScheduler::wait_for_turn(TenantId tenant, const rpc::ReplyHandle& caller) {
  if (!can_run(tenant)) co_await wait_for_turn(tenant);
  if (has_room(caller)) co_return Status();
  constexpr Duration kOutputTimeout = 5s;
  const Instant deadline = scheduler_.get_time() + kOutputTimeout;
  const uint64_t connection_id = caller.get_connection_id();
  const auto leave_queue = join_queue(connection_queues_, connection_id);
  FairSemaphore::Permit permit(connection_queues_[connection_id].head, tenant);
  co_await permit.wait_until_granted();
  constexpr Duration kMaxPollInterval = 20ms;
  for (Duration interval = 100us; !has_room(caller);
       interval = std::min(2 * interval, kMaxPollInterval)) {
    if (scheduler_.get_time() >= deadline) {
      co_return make_error(ErrorCode::server_overloaded,
                           "the read waited {} s for the client to receive earlier replies",
                           to_seconds(kOutputTimeout));
    }
    co_await sleep_for(interval);
  }
  while (!has_budget(tenant)) co_await wait_for_phase(TurnPhase::next_turn);
  co_return Status();
}

size_t TurnScheduler::compute_extra_budget() const {
  size_t light_cost = 0;
  size_t heavy_count = 0;
  for (const auto& [tenant, cost] : costs_) {
    if (cost < turn_budget_) {
      light_cost += cost;
    } else {
      ++heavy_count;
    }
  }
  return (light_cost - std::min(light_cost, turn_budget_)) / 2 / std::max<size_t>(heavy_count, 1);
}

Task<> TurnScheduler::reset_costs() {
  while (true) {
    while (costs_.empty()) co_await has_costs_.wait();
    co_await wait_for_phase(TurnPhase::flush);
    extra_budget_ = compute_extra_budget();
    costs_.clear();
  }
}

}  // namespace cirrus::storage
