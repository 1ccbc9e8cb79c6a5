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
// A tenant's turn has up to a quarter of the permits. With one permit each, the waiters of a
// popular tenant would wait for as many rotations over all other tenants.
class FairSemaphore {
 public:
  // Destroying it releases the permit, or withdraws the request for it.
  class Permit : public boost::intrusive::list_base_hook<Waiter::AutoUnlink> {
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

    FairSemaphore& semaphore_;
    bool is_granted_ = false;
    Condition granted_;
  };

  explicit FairSemaphore(size_t permit_count)
      : available_count_(permit_count), grants_per_turn_(permit_count / 4) {}

 private:
  using PermitList = boost::intrusive::list<Permit, boost::intrusive::constant_time_size<false>>;

  void request(Permit& permit, TenantId tenant) {
    if (available_count_ > 0) {
      --available_count_;
      permit.is_granted_ = true;
      return;
    }
    const auto [queue, is_new] = queues_.try_emplace(tenant);
    if (is_new) rotation_.push_back(tenant);
    queue->second.push_back(permit);
  }

  void release() {
    for (; !rotation_.empty(); rotation_.pop_front()) {
      PermitList& queue = queues_[rotation_.front()];
      if (queue.empty()) {
        queues_.erase(rotation_.front());
        turn_grant_count_ = 0;
        continue;
      }
      queue.front().is_granted_ = true;
      queue.front().granted_.notify_all();
      queue.pop_front();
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
  HashMap<TenantId, PermitList> queues_;
  std::deque<TenantId> rotation_;  // The keys of queues_.
};

}  // namespace cirrus::storage
