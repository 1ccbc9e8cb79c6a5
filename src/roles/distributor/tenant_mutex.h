#pragma once

#include <set>

#include "protocol/tenant_messages.h"
#include "runtime/task.h"
#include "runtime/wait.h"

namespace cirrus::distributor {

// Excludes from each other the operations that share a tenant, and runs them in the order of their
// arrival.
class TenantMutex {
 public:
  // Has a position in the queue of each of its tenants, from its construction to its destruction.
  class Guard {
   public:
    Guard(TenantMutex& mutex, std::vector<TenantId> tenants)
        : mutex_(mutex), tenants_(std::move(tenants)), ticket_(mutex.next_ticket_++) {
      for (const TenantId tenant : tenants_) mutex_.tickets_.emplace(tenant, ticket_);
    }
    Guard(const Guard&) = delete;
    Guard& operator=(const Guard&) = delete;
    ~Guard() {
      for (const TenantId tenant : tenants_) mutex_.tickets_.erase({tenant, ticket_});
      if (!tenants_.empty()) mutex_.unlocked_.notify_all();
    }

    Task<> wait_for_lock() {
      for (const TenantId tenant : tenants_) {
        while (mutex_.tickets_.lower_bound({tenant, 0})->second != ticket_) {
          co_await mutex_.unlocked_.wait();
        }
      }
    }

   private:
    TenantMutex& mutex_;
    std::vector<TenantId> tenants_;
    uint64_t ticket_;
  };

  bool has_guard(TenantId tenant) const {
    const auto first = tickets_.lower_bound({tenant, 0});
    return first != tickets_.end() && first->first == tenant;
  }

 private:
  std::set<std::pair<TenantId, uint64_t>> tickets_;
  uint64_t next_ticket_ = 0;
  Condition unlocked_;
};

}  // namespace cirrus::distributor
