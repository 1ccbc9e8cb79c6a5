#pragma once

#include <map>

#include "roles/storage/reads/fair_semaphore.h"
#include "rpc/responder.h"
#include "runtime/task_group.h"

namespace cirrus::storage {

// Gives each tenant the same budget of read work in each event-loop turn. What exceeds it waits
// for later turns, so a heavy tenant lengthens a turn by one budget at most, yet may use all the
// time that others leave idle.
//
// If many light tenants make the turns long, a fixed budget would limit a popular tenant to ever
// fewer reads each second. So the heavy tenants together may add half of what the light ones used
// in the previous turn, beyond one budget.
class TurnScheduler {
 public:
  TurnScheduler(Scheduler& scheduler, size_t turn_budget)
      : scheduler_(scheduler), turn_budget_(turn_budget), tasks_(scheduler) {
    tasks_.spawn(reset_costs());
  }

  bool has_budget(TenantId tenant) const {
    const auto position = costs_.find(tenant);
    return position == costs_.end() || position->second < turn_budget_ + extra_budget_;
  }

  // Whether a new read may run now.
  bool can_run(TenantId tenant) const { return has_budget(tenant) && !queues_.contains(tenant); }

  // Whether a new read would wait for its turn for over `max_delay`.
  bool is_congested(TenantId tenant, Duration max_delay) const {
    const auto position = queues_.find(tenant);
    return position != queues_.end() &&
           position->second.head.is_congested(tenant, max_delay, scheduler_.get_time());
  }

  // Returns once the tenant has budget and its earlier waiters have run.
  Task<> wait_for_turn(TenantId tenant);

  // Whether the caller has taken its earlier replies. Without this condition, many small requests
  // could fill the node's memory with large replies.
  static bool has_room(const rpc::ReplyHandle& caller) {
    constexpr size_t kMaxUnsentBytes = 512 * kKibibyte;
    return caller.get_unsent_byte_count() < kMaxUnsentBytes || caller.is_disconnected();
  }

  // These two also require has_room(). A waiting read holds a slot of its tenant, so the wait for
  // room has a timeout, and then fails with server_overloaded.
  bool can_run(TenantId tenant, const rpc::ReplyHandle& caller) const {
    return can_run(tenant) && has_room(caller);
  }
  Task<Status> wait_for_turn(TenantId tenant, const rpc::ReplyHandle& caller);

  // A read costs 1, and 1 more for each KiB.
  void charge_read(TenantId tenant, size_t byte_count) {
    add_cost(tenant, 1 + byte_count / kKibibyte);
  }

  // Reads of the engine on the event loop cost far more than reads of the row table.
  void charge_engine_read(TenantId tenant) {
    constexpr size_t kEngineReadCost = 16;
    add_cost(tenant, kEngineReadCost);
  }

  // See RowTable::get_step_count().
  void charge_steps(TenantId tenant, size_t step_count) {
    if (step_count >= kStepsPerCost) add_cost(tenant, step_count / kStepsPerCost);
  }
  size_t get_step_budget() const { return turn_budget_ * kStepsPerCost; }

 private:
  static constexpr size_t kStepsPerCost = 64;

  struct Queue {
    FairSemaphore head{1};
    size_t waiter_count = 0;
  };

  static auto join_queue(auto& queues, uint64_t id);
  void add_cost(TenantId tenant, size_t cost) {
    costs_[tenant] += cost;
    has_costs_.notify_all();
  }
  size_t compute_extra_budget() const;
  Task<> reset_costs();

  const Scheduler& scheduler_;
  size_t turn_budget_;
  size_t extra_budget_ = 0;
  HashMap<TenantId, size_t> costs_;  // In the current turn.
  std::map<TenantId, Queue> queues_;
  std::map<uint64_t, Queue> connection_queues_;
  Condition has_costs_;
  TaskGroup tasks_;
};

}  // namespace cirrus::storage
