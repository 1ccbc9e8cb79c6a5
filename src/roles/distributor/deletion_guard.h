#pragma once

#include <algorithm>
#include <optional>
#include <set>
#include <vector>

#include "protocol/identifiers.h"
#include "runtime/semaphore.h"

namespace cirrus::distributor {

struct RunningDeletions {
  std::set<TenantId> tenants;
  Condition released;
  // Otherwise the removals of a burst would expire behind the locks of all its other deletions.
  Semaphore permits{2};
};

// The exclusive right to lock, check, remove or unlock some tenants. A deletion that waits for a
// storage team thus delays only those of the same tenants.
class DeletionGuard {
 public:
  explicit DeletionGuard(RunningDeletions& deletions) : deletions_(deletions) {}
  DeletionGuard(const DeletionGuard&) = delete;
  DeletionGuard& operator=(const DeletionGuard&) = delete;
  ~DeletionGuard() {
    for (const TenantId id : tenants_) deletions_.tenants.erase(id);
    if (!tenants_.empty()) deletions_.released.notify_all();
  }

  // Call it at most once.
  Task<> acquire_tenants(std::vector<TenantId> tenants) {
    if (tenants.empty()) co_return;
    const auto is_held = [this](TenantId id) { return deletions_.tenants.contains(id); };
    while (std::ranges::any_of(tenants, is_held)) co_await deletions_.released.wait();
    deletions_.tenants.insert(tenants.begin(), tenants.end());
    tenants_ = std::move(tenants);
    co_await permit_.emplace(deletions_.permits, 1).wait_until_granted();
  }

  // Lets further deletions begin once this one has waited for storage. It never returns.
  Task<> release_permit_later() {
    co_await sleep_for(50ms);
    permit_.reset();
    co_await sleep_for(kNoTimeout);
  }

 private:
  RunningDeletions& deletions_;
  std::vector<TenantId> tenants_;
  std::optional<Semaphore::Permit> permit_;
};

}  // namespace cirrus::distributor
