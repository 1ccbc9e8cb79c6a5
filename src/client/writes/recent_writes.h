#pragma once

#include <array>

#include "base/time.h"
#include "protocol/mutation.h"

namespace cirrus::client {

// The last few keys that the client has committed. A busy log may not have sent them to storage
// yet, so a first read of one should wait for the stream. This affects only the hit rate.
class RecentWrites {
 public:
  // Twice the time for which a log gathers the entries of a paused stream.
  static constexpr Duration kLifetime = 100ms;
  static constexpr size_t kMaxKeyCountPerCommit = 4;

  void record_commit(TenantId tenant, const MutationList& mutations, Instant now) {
    size_t key_count = 0;
    for (const MutationView& mutation : mutations) {
      if (key_count++ == kMaxKeyCountPerCommit) break;
      Write& write = writes_[write_count_++ % writes_.size()];
      write.tenant = tenant;
      write.end_time = now + kLifetime;
      write.key = mutation.key;
    }
  }

  bool has_write(TenantId tenant, KeyRangeView range, Instant now) const {
    for (size_t age = 1; age <= writes_.size(); ++age) {
      const Write& write = writes_[(write_count_ - age) % writes_.size()];
      if (write.end_time <= now) break;
      if (write.tenant == tenant && range.begin <= write.key && write.key < range.end) return true;
    }
    return false;
  }

 private:
  struct Write {
    TenantId tenant = 0;
    Instant end_time;
    Bytes key;
  };

  std::array<Write, 16> writes_;  // A ring; its size is a power of two.
  size_t write_count_ = 0;
};

}  // namespace cirrus::client
