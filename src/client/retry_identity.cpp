#include "client/retry_identity.h"

namespace cirrus::client {
namespace {

constexpr size_t kMaxRecordedConflictCount = 4096;
constexpr Duration kMaxRetryDelay = 2s;

}  // namespace

RetryIdentity RetryIdentities::take_identity() {
  if (!discarded_.has_value()) return {++last_transaction_id_};
  remove_conflict(discarded_->transaction_id);
  return *std::exchange(discarded_, std::nullopt);
}

void RetryIdentities::record_conflict(RetryIdentity identity, uint64_t read_hash, Instant now) {
  remove_conflict(identity.transaction_id);
  if (conflict_keys_.size() == kMaxRecordedConflictCount) {
    remove_conflict(conflict_keys_.begin()->first);
  }
  const ConflictKey key{read_hash, now, identity.transaction_id};
  conflict_keys_.emplace(identity.transaction_id, key);
  conflict_counts_.emplace(key, identity.conflict_count + 1);
}

void RetryIdentities::record_discarded_conflict(RetryIdentity identity) {
  const RetryIdentity retry{identity.transaction_id, identity.conflict_count + 1};
  const auto key = conflict_keys_.find(identity.transaction_id);
  if (key != conflict_keys_.end() && conflict_counts_.at(key->second) == retry.conflict_count) {
    discarded_ = retry;
  }
}

void RetryIdentities::remove_conflict(uint64_t transaction_id) {
  const auto key = conflict_keys_.extract(transaction_id);
  if (!key.empty()) conflict_counts_.erase(key.mapped());
}

std::optional<RetryIdentity> RetryIdentities::take_conflict(uint64_t read_hash,
                                                            Instant start_time) {
  const auto next = conflict_counts_.upper_bound({read_hash, start_time, UINT64_MAX});
  if (next == conflict_counts_.begin()) return std::nullopt;
  const auto [key, conflict_count] = *std::prev(next);
  const auto [hash, conflict_time, transaction_id] = key;
  if (hash != read_hash || start_time - conflict_time > kMaxRetryDelay) return std::nullopt;
  remove_conflict(transaction_id);
  if (discarded_.has_value() && discarded_->transaction_id == transaction_id) discarded_.reset();
  return RetryIdentity{transaction_id, conflict_count};
}

}  // namespace cirrus::client
