#pragma once

#include "roles/storage/persistence/scrubber.h"
#include "roles/storage/replica_state.h"

namespace cirrus::storage {

// Expires the versions that leave the read window, writes their net effect to the engine in large
// batches, and keeps the row table within its budget.
class Persister {
 public:
  Persister(ReplicaState& state, const Scrubber& scrubber);

  // Returns after it has reported a failure to the state.
  Task<> persist_batches();
  Task<> evict_rows();
  Task<> adapt_budget();

 private:
  Version choose_expiry_version();
  Task<> expire_through(Version version);
  bool is_batch_due(bool is_expiring) const;
  bool is_durability_awaited() const;
  Task<Status> persist_batch();
  Task<EngineBatch> collect_batch(Version version);
  Task<Result<uint64_t>> write_to_engine(EngineBatch batch);
  Task<> remove_deleted_rows();
  void schedule_batch();
  uint64_t choose_write_rate() const;

  ReplicaState& state_;
  const Scrubber& scrubber_;
  Instant next_expiry_time_;
  Instant next_batch_time_;
  // The next batch begins at this share of the batch size.
  double batch_size_fraction_ = 1;
};

}  // namespace cirrus::storage
