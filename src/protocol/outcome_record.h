#pragma once

// Outcome records make commits exactly-once. With each batch, a commit proxy sets one key in its
// outcome bucket; the value lists the batch's committed transactions.

#include <compare>
#include <cstdint>

#include "protocol/key_space.h"

namespace cirrus {

// Unique for each commit attempt.
struct CommitId {
  uint64_t client = 0;
  uint64_t sequence = 0;
  CIRRUS_FIELDS((1, client), (2, sequence));

  friend auto operator<=>(const CommitId&, const CommitId&) = default;
};

// A record's value is an array of these.
struct [[gnu::packed]] OutcomeEntry {
  uint64_t client = 0;
  uint64_t sequence = 0;
  uint16_t batch_index = 0;
};

// The bucket to which the commit proxy at `proxy_index` of a generation writes.
inline TenantId get_outcome_bucket(size_t proxy_index) {
  return make_tenant_id(proxy_index % kOutcomeBucketCount);
}

inline Bytes make_outcome_key(TenantId bucket, Version version) {
  return make_absolute_key(bucket, "r" + encode_big_endian(static_cast<uint64_t>(version)));
}

// Holds a big-endian version below which the bucket's records have been cleared; absent means 0.
// It is set in the same batch as the clear.
inline Bytes make_outcome_horizon_key(TenantId bucket) { return make_absolute_key(bucket, "h"); }

}  // namespace cirrus
