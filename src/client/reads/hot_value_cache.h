#pragma once

#include <vector>

#include "protocol/storage_messages.h"

namespace cirrus::client {

// The values of the keys that many transactions read first. A value is known to hold only at its
// own version, so each use needs the validation of a first read.
class HotValueCache {
 public:
  explicit HotValueCache(size_t slot_count) : slots_(slot_count) {}

  // Counts a read of the key, and returns its value if that is cached.
  std::optional<GetValueReply> find_value(TenantId tenant, BytesView key, Instant now);

  // Has no effect unless the key is hot. Requires: `reply.version` is committed.
  void store_value(TenantId tenant, BytesView key, const GetValueReply& reply);

  // The key has to become hot again, so one that changes often is rarely served from the cache.
  void forget_key(TenantId tenant, BytesView key);

 private:
  struct Slot {
    uint64_t key_hash = 0;
    uint32_t score = 0;  // The key's reads, minus those of the slot's other keys.
    Instant read_time;
    // Set together, once the key is hot.
    TenantId tenant = 0;
    Bytes key;
    std::optional<GetValueReply> reply;
  };

  Slot* find_slot(TenantId tenant, BytesView key);

  std::vector<Slot> slots_;  // Direct-mapped.
};

}  // namespace cirrus::client
