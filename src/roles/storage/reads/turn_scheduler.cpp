#include "roles/storage/reads/turn_scheduler.h"

#include <absl/cleanup/cleanup.h>

#include "base/probe.h"

namespace cirrus::storage {

// The next waiter is woken on return, and so runs after the caller has charged its read.
Task<> TurnScheduler::wait_for_turn(TenantId tenant) {
  CIRRUS_PROBE("a tenant's read waits for a later turn");
  Queue& queue = queues_[tenant];
  ++queue.waiter_count;
  const absl::Cleanup leave_queue = [&] {
    if (--queue.waiter_count == 0) queues_.erase(tenant);
  };
  FairSemaphore::Permit permit(queue.head, tenant);
  co_await permit.wait_until_granted();
  while (!has_budget(tenant)) co_await wait_for_phase(TurnPhase::next_turn);
}

Task<> TurnScheduler::reset_costs() {
  while (true) {
    while (costs_.empty()) co_await has_costs_.wait();
    co_await wait_for_phase(TurnPhase::flush);
    costs_.clear();
  }
}

}  // namespace cirrus::storage
