#pragma once

#include <algorithm>

#include "base/hash_map.h"
#include "protocol/metadata.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {

// The growth that one proxy admits for tenants over their storage quota. A consumer often enlarges
// an item by a lease before it can remove it.
//
// Invariant: while a tenant stays over its quota, the growth of its commits through this proxy adds
// up to at most 1% of the quota, or 64 KiB if that is more.
class QuotaTolerance {
 public:
  bool can_admit(const TenantInfo& tenant, const CheckedGrowth& growth) const {
    if (growth.max_bytes <= 0) return true;
    const auto limit_bytes = std::max<uint64_t>(tenant.quota.storage_bytes / 100, 64 * kKibibyte);
    const auto entry = used_bytes_.find(tenant.id);
    const int64_t used_bytes = entry == used_bytes_.end() ? 0 : entry->second;
    return growth.changes_stored_row &&
           std::cmp_less_equal(used_bytes + growth.max_bytes, limit_bytes);
  }

  void record_commit(TenantId tenant, const RequestSummary& summary) {
    if (summary.growth.has_value()) {
      int64_t& used_bytes = used_bytes_[tenant];
      used_bytes = std::max<int64_t>(used_bytes + summary.growth->max_bytes, 0);
    } else if (summary.can_grow && !used_bytes_.empty()) {
      // Only a tenant within its quota commits growth that was not measured.
      used_bytes_.erase(tenant);
    }
  }

 private:
  HashMap<TenantId, int64_t> used_bytes_;
};

}  // namespace cirrus::commit_proxy
