#pragma once

#include <optional>

#include "base/hash_map.h"
#include "protocol/tenant_messages.h"

namespace cirrus {

// Collects a commit proxy's next TenantWritesMessage. The writes of light tenants without a storage
// quota are not urgent, so they cause a message only every few seconds.
class WriteTally {
 public:
  void add_writes(const TenantInfo& tenant, uint64_t byte_count) {
    const uint64_t total_bytes = byte_counts_[tenant.id] += byte_count;
    is_urgent_ |= tenant.quota.storage_bytes != 0 || total_bytes >= kUrgentBytes;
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

  HashMap<TenantId, uint64_t> byte_counts_;
  bool is_urgent_ = false;
  Instant due_time_ = Instant::min();
};

}  // namespace cirrus
