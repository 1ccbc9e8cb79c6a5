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
    Permit(FairSemaphore& semaphore, TenantId tenant) : semaphore_(semaphore) {
      semaphore_.request(*this, tenant);
    }
    Permit(const Permit&) = delete;
    Permit& operator=(const Permit&) = delete;
    ~Permit() {
      if (is_granted_) semaphore_.release();
    }

    bool is_granted() const { return is_granted_; }

    // Unlike the next, it needs no coroutine. Requires: !is_granted().
    Suspension wait_for_grant(Duration timeout) { return granted_.wait(timeout); }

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
    ListHook tenant_hook_;
    ListHook arrival_hook_;
    bool is_granted_ = false;
    Condition granted_;
  };

  explicit FairSemaphore(size_t permit_count)
      : available_count_(permit_count), grants_per_turn_(permit_count / 4) {}

 private:
  template <ListHook Permit::* kHook>
  using PermitList =
      boost::intrusive::list<Permit, boost::intrusive::member_hook<Permit, ListHook, kHook>,
                             boost::intrusive::constant_time_size<false>>;
  using TenantQueue = PermitList<&Permit::tenant_hook_>;

  void request(Permit& permit, TenantId tenant) {
    if (available_count_ > 0) {
      --available_count_;
      permit.is_granted_ = true;
      return;
    }
    const auto [queue, is_new] = queues_.try_emplace(tenant);
    if (is_new) rotation_.push_back(tenant);
    queue->second.push_back(permit);
    waiters_.push_back(permit);
  }

  void release() {
    if (!waiters_.empty() && ++grant_count_ % kOldestGrantInterval == 0) {
      return waiters_.front().grant();
    }
    for (; !rotation_.empty(); rotation_.pop_front()) {
      TenantQueue& queue = queues_[rotation_.front()];
      if (queue.empty()) {
        queues_.erase(rotation_.front());
        turn_grant_count_ = 0;
        continue;
      }
      queue.front().grant();
      if (++turn_grant_count_ < grants_per_turn_ && !queue.empty()) return;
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
