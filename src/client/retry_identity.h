#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <tuple>
#include <utility>

#include "base/time.h"

namespace cirrus::client {

// What the cluster schedules retries by. It has no effect on what commits.
struct RetryIdentity {
  uint64_t transaction_id = 0;
  uint32_t conflict_count = 0;
};

// An application that retries without on_error() discards its transaction after a conflict, and
// starts another. The next transaction therefore inherits the identity of the discarded one;
// otherwise it would go to the end of its key's queue after every conflict.
//
// A garbage collector discards a transaction only after its retry has begun. That retry is
// recognized at its commit instead, by `read_hash`, the hash of its tenant and its first read.
class RetryIdentities {
 public:
  RetryIdentity take_identity();

  void record_conflict(RetryIdentity identity, uint64_t read_hash, Instant now);
  // Has no effect if a retry has taken the conflict.
  void record_discarded_conflict(RetryIdentity identity);
  void remove_conflict(uint64_t transaction_id);

  // Removes the last conflict with `read_hash` shortly before `start_time`, and returns the
  // identity of its retry.
  std::optional<RetryIdentity> take_conflict(uint64_t read_hash, Instant start_time);

 private:
  // The read hash, the time of the conflict, and the transaction id.
  using ConflictKey = std::tuple<uint64_t, Instant, uint64_t>;

  uint64_t last_transaction_id_ = 0;
  std::optional<RetryIdentity> discarded_;
  std::map<ConflictKey, uint32_t> conflict_counts_;
  std::map<uint64_t, ConflictKey> conflict_keys_;  // By transaction id.
};

}  // namespace cirrus::client
