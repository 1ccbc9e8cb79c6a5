#pragma once

#include <deque>
#include <memory>
#include <utility>

#include "base/hash_map.h"
#include "protocol/identifiers.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace cirrus::storage {

// A counting semaphore that serves waiting tenants in rotation, and each tenant's waiters in order.
// A tenant's turn has up to a quarter of the permits.
//
// A rotation alone puts the whole backlog of an overload on the most popular tenants, whose waits
// then are many times the mean. So one grant in kOldestGrantInterval goes to the oldest waiter of
// any tenant. That is also the most that all floods together gain from it.
class FairSemaphore {
  using ListHook = boost::intrusive::list_member_hook<Waiter::AutoUnlink>;

 public:
  static constexpr size_t kOldestGrantInterval = 4;

  // Destroying it releases the permit, or withdraws the request for it.
  class Permit {
   public:
    // Only is_congested() uses `request_time`.
    Permit(FairSemaphore& semaphore, TenantId tenant, Instant request_time = {})
        : semaphore_(semaphore), tenant_(tenant), request_time_(request_time) {
      semaphore_.request(*this, tenant);
    }
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() {
      if (is_granted_) semaphore_.release();
    }

    bool is_granted() const { return is_granted_; }

    // Waits for the grant, at most for `queue_timeout`. If nothing at all is granted in that time,
    // the cause is a stall and not a backlog, and only `timeout` applies. Requires: !is_granted().
    Task<> wait_in_queue(Duration queue_timeout, Duration timeout) {
      const size_t grant_count = semaphore_.grant_count_;
      co_await granted_.wait(std::min(queue_timeout, timeout));
      if (!is_granted_ && semaphore_.grant_count_ == grant_count && timeout > queue_timeout) {
        co_await granted_.wait(timeout - queue_timeout);
      }
    }

    Task<> wait_until_granted() {
      while (!is_granted_) co_await granted_.wait();
    }

   private:
    friend class FairSemaphore;

    void grant() {
      is_granted_ = true;
      tenant_hook_.unlink();
      arrival_hook_.unlink();
      granted_.notify_all();
    }

    FairSemaphore& semaphore_;
    TenantId tenant_;
    Instant request_time_;
    // The counts of the tenant's queue at that time.
    size_t earlier_request_count_ = 0;
    size_t earlier_grant_count_ = 0;
    ListHook tenant_hook_;
    ListHook arrival_hook_;
    bool is_granted_ = false;
    Condition granted_;
  };

  explicit FairSemaphore(size_t permit_count)
      : available_count_(permit_count), grants_per_turn_(permit_count / 4) {}

  // Whether a new request of `tenant` would wait for over `max_delay`, at the rate of its grants
  // since the request of its oldest waiter. A burst is too young to have a rate.
  bool is_congested(TenantId tenant, Duration max_delay, Instant now) const {
    if (waiters_.empty()) return false;
    const auto position = queues_.find(tenant);
    if (position == queues_.end() || position->second.waiters.empty()) return false;
    const TenantQueue& queue = position->second;
    const Permit& oldest = queue.waiters.front();
    const Duration age = now - oldest.request_time_;
    if (age < max_delay / 4) return false;
    const auto waiter_count =
        static_cast<int64_t>(queue.request_count - oldest.earlier_request_count_);
    const auto grant_count = static_cast<int64_t>(
        std::max({queue.grant_count - oldest.earlier_grant_count_, grants_per_turn_, size_t{1}}));
    return age * waiter_count / grant_count > max_delay;
  }

 private:
  template <ListHook Permit::* kHook>
  using PermitList =
      boost::intrusive::list<Permit, boost::intrusive::member_hook<Permit, ListHook, kHook>,
                             boost::intrusive::constant_time_size<false>>;
  struct TenantQueue {
    PermitList<&Permit::tenant_hook_> waiters;
    size_t request_count = 0;
    size_t grant_count = 0;
  };

  void request(Permit& permit, TenantId tenant) {
    if (available_count_ > 0) {
      --available_count_;
      permit.is_granted_ = true;
      return;
    }
    const auto [queue, is_new] = queues_.try_emplace(tenant);
    if (is_new) rotation_.push_back(tenant);
    permit.earlier_request_count_ = queue->second.request_count++;
    permit.earlier_grant_count_ = queue->second.grant_count;
    queue->second.waiters.push_back(permit);
    waiters_.push_back(permit);
  }

  void release() {
    if (!waiters_.empty() && ++grant_count_ % kOldestGrantInterval == 0) {
      ++queues_[waiters_.front().tenant_].grant_count;
      return waiters_.front().grant();
    }
    for (; !rotation_.empty(); rotation_.pop_front()) {
      TenantQueue& queue = queues_[rotation_.front()];
      if (queue.waiters.empty()) {
        queues_.erase(rotation_.front());
        turn_grant_count_ = 0;
        continue;
      }
      ++queue.grant_count;
      queue.waiters.front().grant();
      if (++turn_grant_count_ < grants_per_turn_ && !queue.waiters.empty()) return;
      turn_grant_count_ = 0;
      rotation_.push_back(rotation_.front());
      rotation_.pop_front();
      return;
    }
    ++available_count_;
  }

  size_t available_count_;
  size_t grants_per_turn_;
  size_t turn_grant_count_ = 0;  // Of the first tenant in rotation_.
  size_t grant_count_ = 0;       // To waiters.
  HashMap<TenantId, TenantQueue> queues_;
  std::deque<TenantId> rotation_;               // The keys of queues_.
  PermitList<&Permit::arrival_hook_> waiters_;  // The oldest first.
};

}  // namespace cirrus::storage
