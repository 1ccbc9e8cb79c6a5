#pragma once

#include <algorithm>

#include "base/hash_map.h"
#include "protocol/metadata.h"
#include "roles/commit_proxy/leaky_bucket.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {

// The growth that one proxy admits for tenants over their storage quota. A consumer often enlarges
// an item by a lease before it can remove it. Commits that free space restore the tolerance.
//
// Invariant: while a tenant stays over its quota, the growth of its rows through this proxy adds up
// to at most 1% of the quota, or 64 KiB if that is more. Its feeds are trimmed every 5 s, and so
// may get as much again in that time.
class QuotaTolerance {
 public:
  bool can_admit_rows(const TenantInfo& tenant, const CheckedGrowth& growth) const {
    if (growth.max_bytes <= 0) return true;
    return growth.changes_stored_row &&
           get_account(tenant.id).row_bytes + growth.max_bytes <= get_limit_bytes(tenant);
  }

  // Any room admits changes of any size, because a queue's item may exceed the limit.
  bool can_admit_changes(const TenantInfo& tenant, const CheckedGrowth& growth,
                         Version version) const {
    return growth.feed_bytes + std::min<int64_t>(growth.max_bytes, 0) <= 0 ||
           get_account(tenant.id).feed_bytes.get_bytes(version, get_trim_rate(tenant)) <
               get_limit_bytes(tenant);
  }

  // The bytes that a commit must free to restore the whole tolerance.
  int64_t get_used_bytes(const TenantInfo& tenant, Version version) const {
    const Account account = get_account(tenant.id);
    return account.row_bytes + account.feed_bytes.get_bytes(version, get_trim_rate(tenant));
  }

  // Requires: `tenant` is over its quota.
  void record_commit(const TenantInfo& tenant, const CheckedGrowth& growth, Version version) {
    Account& account = accounts_[tenant.id];
    account.row_bytes += growth.max_bytes;
    const int64_t surplus_bytes = std::max<int64_t>(-account.row_bytes, 0);
    account.row_bytes += surplus_bytes;
    account.feed_bytes.add_bytes(growth.feed_bytes - surplus_bytes, version, get_trim_rate(tenant));
    last_version_ = version;
  }

  Version get_last_version() const { return last_version_; }

  // For a tenant that has grown within its quota.
  void reset_tenant(TenantId tenant) {
    if (!accounts_.empty()) accounts_.erase(tenant);
  }

 private:
  struct Account {
    int64_t row_bytes = 0;
    LeakyBucket feed_bytes;
  };

  static int64_t get_limit_bytes(const TenantInfo& tenant) {
    return static_cast<int64_t>(
        std::max<uint64_t>(tenant.quota.storage_bytes / 100, 64 * kKibibyte));
  }
  static int64_t get_trim_rate(const TenantInfo& tenant) { return get_limit_bytes(tenant) / 5; }

  Account get_account(TenantId tenant) const {
    const auto entry = accounts_.find(tenant);
    return entry == accounts_.end() ? Account() : entry->second;
  }

  HashMap<TenantId, Account> accounts_;
  Version last_version_ = 0;
};

}  // namespace cirrus::commit_proxy
