#pragma once

#include <optional>

#include "base/hash_map.h"
#include "protocol/tenant_messages.h"

namespace cirrus {

// Collects a commit proxy's next TenantWritesMessage. The writes of light tenants without a storage
// quota are not urgent, so they cause a message only every few seconds.
class WriteCounter {
 public:
  void add_writes(const TenantInfo& tenant, uint64_t byte_count) {
    const uint64_t total_bytes = byte_counts_[tenant.id] += byte_count;
    is_urgent_ |= tenant.quota.storage_bytes != 0 || total_bytes >= kUrgentBytes;
    if (tenant.quota.storage_bytes == 0) return;
    unconfirmed_bytes_[tenant.id] += byte_count;
    needs_confirmation_ |= exceeds_unconfirmed_limit(tenant);
  }

  // Whether the tenant has written 1% of its storage quota since the distributor last answered.
  bool exceeds_unconfirmed_limit(const TenantInfo& tenant) const {
    const auto entry = unconfirmed_bytes_.find(tenant.id);
    return tenant.quota.storage_bytes != 0 && entry != unconfirmed_bytes_.end() &&
           entry->second > tenant.quota.storage_bytes / kUnconfirmedQuotaDivisor;
  }

  bool needs_confirmation() const { return needs_confirmation_; }

  void confirm_writes() {
    unconfirmed_bytes_.clear();
    needs_confirmation_ = false;
  }

  // Returns the message if it is due.
  std::optional<TenantWritesMessage> take_message(Instant now) {
    if (byte_counts_.empty() || (!is_urgent_ && now < due_time_)) return std::nullopt;
    TenantWritesMessage message;
    for (const auto& [tenant, byte_count] : byte_counts_) {
      message.tenants.push_back({tenant, byte_count});
    }
    byte_counts_.clear();
    is_urgent_ = false;
    due_time_ = now + kMaxDelay;
    return message;
  }

 private:
  static constexpr uint64_t kUrgentBytes = kMebibyte;
  static constexpr Duration kMaxDelay = 5s;
  static constexpr uint64_t kUnconfirmedQuotaDivisor = 100;

  HashMap<TenantId, uint64_t> byte_counts_;
  HashMap<TenantId, uint64_t> unconfirmed_bytes_;
  bool is_urgent_ = false;
  bool needs_confirmation_ = false;
  Instant due_time_ = Instant::min();
};

}  // namespace cirrus
