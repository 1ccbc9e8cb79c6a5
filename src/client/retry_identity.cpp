#include "client/retry_identity.h"

#include <utility>

#include "protocol/proxy_messages.h"

namespace cirrus::client {
namespace {

constexpr size_t kMaxRecordedConflictCount = 4096;
constexpr Duration kMaxRetryDelay = 4s;
constexpr size_t kMaxExaminedConflictCount = 16;  // Bounds the work for one commit.

}  // namespace

// A reservation lasts over twice the previous attempt.
bool RetryIdentity::is_prolonged_by_reservation(Duration duration) const {
  constexpr Duration kMaxJitter = 25ms;
  return conflict_count >= kMinReservingConflictCount &&
         duration > last_duration * 3 / 2 + kMaxJitter;
}

bool RetryIdentities::Conflict::is_repeated_by_successor() const {
  const SuccessorHandle compute_read_hash = successor.lock();
  return is_discarded && compute_read_hash != nullptr && (*compute_read_hash)() == hashes.read_hash;
}

RetryIdentities::SuccessorHandle RetryIdentities::add_successor(uint64_t transaction_id,
                                                                uint64_t tenant_hash,
                                                                HashFunction compute_read_hash) {
  const auto entry = conflicts_.find(next_predecessor_id_);
  if (entry == conflicts_.end() || entry->second.hashes.tenant_hash != tenant_hash) return nullptr;
  Conflict& conflict = entry->second;
  predecessor_ids_.erase(std::exchange(conflict.successor_id, transaction_id));
  predecessor_ids_.emplace(transaction_id, std::exchange(next_predecessor_id_, 0));
  SuccessorHandle handle = std::make_shared<HashFunction>(std::move(compute_read_hash));
  conflict.successor = handle;
  return handle;
}

void RetryIdentities::remove_successor(uint64_t transaction_id) {
  const auto entry = predecessor_ids_.extract(transaction_id);
  if (!entry.empty()) conflicts_.at(entry.mapped()).successor.reset();
}

bool RetryIdentities::has_discarded_predecessor(uint64_t transaction_id) const {
  const Conflict* predecessor = find_predecessor(transaction_id);
  return predecessor != nullptr && predecessor->is_discarded;
}

void RetryIdentities::record_conflict(RetryIdentity identity, AttemptHashes hashes, Instant now) {
  ++identity.conflict_count;
  add_conflict(identity, hashes, now);
  next_predecessor_id_ = identity.transaction_id;
}

void RetryIdentities::add_conflict(RetryIdentity retry, AttemptHashes hashes, Instant time) {
  remove_conflict(retry.transaction_id);
  if (conflicts_.size() == kMaxRecordedConflictCount) remove_conflict(conflicts_.begin()->first);
  conflicts_.emplace(retry.transaction_id, Conflict{retry, hashes, time});
  conflict_keys_.emplace(hashes.read_hash, time, retry.transaction_id);
}

void RetryIdentities::record_discarded_conflict(RetryIdentity identity) {
  const auto entry = conflicts_.find(identity.transaction_id);
  if (entry == conflicts_.end()) return;
  Conflict& conflict = entry->second;
  if (conflict.retry.conflict_count != identity.conflict_count + 1) return;
  conflict.is_discarded = true;
  if (conflict.accepts_other_read()) {
    conflict_keys_.emplace(conflict.hashes.tenant_hash, conflict.time, identity.transaction_id);
  }
  if (conflict.successor.expired()) next_predecessor_id_ = identity.transaction_id;
}

void RetryIdentities::remove_conflict(uint64_t transaction_id) {
  const auto entry = conflicts_.extract(transaction_id);
  if (entry.empty()) return;
  const Conflict& conflict = entry.mapped();
  conflict_keys_.erase({conflict.hashes.read_hash, conflict.time, transaction_id});
  conflict_keys_.erase({conflict.hashes.tenant_hash, conflict.time, transaction_id});
  predecessor_ids_.erase(conflict.successor_id);
  if (next_predecessor_id_ == transaction_id) next_predecessor_id_ = 0;
}

const RetryIdentities::Conflict* RetryIdentities::find_predecessor(uint64_t transaction_id) const {
  const auto entry = predecessor_ids_.find(transaction_id);
  return entry == predecessor_ids_.end() ? nullptr : &conflicts_.at(entry->second);
}

const RetryIdentities::Conflict* RetryIdentities::find_conflict(uint64_t hash,
                                                                Instant start_time) const {
  auto key = conflict_keys_.upper_bound({hash, start_time, UINT64_MAX});
  for (size_t count = 0; count < kMaxExaminedConflictCount && key != conflict_keys_.begin();
       ++count) {
    const auto [conflict_hash, conflict_time, transaction_id] = *--key;
    if (conflict_hash != hash || start_time - conflict_time > kMaxRetryDelay) break;
    const Conflict& conflict = conflicts_.at(transaction_id);
    // Without an equal read, the successor is the likelier retry, also if it is slower.
    const bool is_reserved = hash == conflict.hashes.read_hash ? conflict.is_repeated_by_successor()
                                                               : !conflict.successor.expired();
    if (!is_reserved) return &conflict;
  }
  return nullptr;
}

std::optional<RetryIdentity> RetryIdentities::take_conflict(uint64_t transaction_id,
                                                            AttemptHashes hashes,
                                                            Instant start_time) {
  if (conflicts_.empty()) return std::nullopt;
  const Conflict* predecessor = find_predecessor(transaction_id);
  remove_successor(transaction_id);
  const bool has_reads = hashes.read_hash != 0;
  const Conflict* conflict = nullptr;
  if (predecessor != nullptr && predecessor->hashes.read_hash == hashes.read_hash) {
    conflict = predecessor;
  }
  if (conflict == nullptr && has_reads) conflict = find_conflict(hashes.read_hash, start_time);
  if (conflict == nullptr && predecessor != nullptr && predecessor->accepts_other_read()) {
    conflict = predecessor;
  }
  if (conflict == nullptr && has_reads) conflict = find_conflict(hashes.tenant_hash, start_time);
  if (conflict == nullptr) return std::nullopt;

  const Conflict taken = *conflict;
  remove_conflict(taken.retry.transaction_id);
  const bool is_read_equal = taken.hashes.read_hash == hashes.read_hash;
  if (!is_read_equal) add_conflict({++last_transaction_id_}, taken.hashes, taken.time);
  return RetryIdentity{taken.retry.transaction_id, taken.retry.conflict_count,
                       is_read_equal && has_reads, taken.retry.last_duration};
}

}  // namespace cirrus::client
