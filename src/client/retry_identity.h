#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <tuple>

#include "base/time.h"

namespace cirrus::client {

// What the cluster schedules retries by. It has no effect on what commits.
struct RetryIdentity {
  uint64_t transaction_id = 0;
  uint32_t conflict_count = 0;
  bool has_repeated_read = false;  // Whether it was inherited by an equal read hash.
  Duration last_duration{};        // Of the previous attempt, from its read version to its commit.

  // Whether an attempt of `duration` seems to have awaited a write that its own reservation held.
  // That happens in a series of new transactions that each provoke a conflict. Their next
  // reservation would be twice as long, so such an attempt passes on no conflict count.
  bool is_prolonged_by_reservation(Duration duration) const;
};

// What identifies the retry of an attempt.
struct AttemptHashes {
  uint64_t tenant_hash = 0;
  uint64_t read_hash = 0;  // Of the tenant and the first read; 0 without reads.
};

// An application that retries without on_error() starts a new transaction after a conflict. That
// must inherit the identity of its predecessor; otherwise its conflict count never grows. The
// tenant's next transaction after the conflict, or after the predecessor is discarded, is the
// conflict's "successor". It may be unrelated, so a transaction inherits only at its commit, from
// the first of:
//
// 1. The conflict whose successor it is, if the read hashes are equal.
// 2. The last conflict before its start with its read hash.
// 3. A discarded conflict of its tenant, unless that has_repeated_read; preferably the one whose
//    successor it is. The read hash stays recorded with a count of 0, so that a retry whose count
//    an unrelated transaction has taken gets has_repeated_read, and loses no further count.
//
// No other transaction takes a discarded conflict whose successor has repeated its first read, and
// rule 3 leaves a conflict to its successor while that exists.
class RetryIdentities {
 public:
  using HashFunction = std::function<uint64_t()>;

  // A transaction is a successor until it destroys this, or calls take_conflict().
  using SuccessorHandle = std::shared_ptr<HashFunction>;

  RetryIdentity create_identity() { return {++last_transaction_id_}; }
  bool is_successor_awaited() const { return next_predecessor_id_ != 0; }
  // Returns null if no conflict of the tenant awaits a successor. `compute_read_hash` describes the
  // new transaction.
  SuccessorHandle add_successor(uint64_t transaction_id, uint64_t tenant_hash,
                                HashFunction compute_read_hash);
  bool has_discarded_predecessor(uint64_t transaction_id) const;

  void record_conflict(RetryIdentity identity, AttemptHashes hashes, Instant now);
  // Has no effect if a retry has taken the conflict.
  void record_discarded_conflict(RetryIdentity identity);
  void remove_conflict(uint64_t transaction_id);

  // Removes the conflict that the transaction retries, and returns the inherited identity.
  std::optional<RetryIdentity> take_conflict(uint64_t transaction_id, AttemptHashes hashes,
                                             Instant start_time);

 private:
  struct Conflict {
    RetryIdentity retry;
    AttemptHashes hashes;
    Instant time;
    bool is_discarded = false;
    uint64_t successor_id = 0;  // Of the last successor, or 0.
    std::weak_ptr<HashFunction> successor;

    bool accepts_other_read() const { return is_discarded && !retry.has_repeated_read; }
    bool is_repeated_by_successor() const;
  };
  // A hash, the time of the conflict, and the transaction id.
  using ConflictKey = std::tuple<uint64_t, Instant, uint64_t>;

  void add_conflict(RetryIdentity retry, AttemptHashes hashes, Instant time);
  void remove_successor(uint64_t transaction_id);
  const Conflict* find_predecessor(uint64_t transaction_id) const;
  // Returns the last available conflict with `hash` shortly before `start_time`.
  const Conflict* find_conflict(uint64_t hash, Instant start_time) const;

  uint64_t last_transaction_id_ = 0;
  uint64_t next_predecessor_id_ = 0;        // The conflict that awaits a successor, or 0.
  std::map<uint64_t, Conflict> conflicts_;  // By transaction id.
  // Has each conflict's read hash, and its tenant hash if it accepts_other_read().
  std::set<ConflictKey> conflict_keys_;
  std::map<uint64_t, uint64_t> predecessor_ids_;  // By successor id.
};

}  // namespace cirrus::client
