#pragma once

#include "roles/storage/persistence/scrubber.h"
#include "roles/storage/replica_state.h"

namespace cirrus::storage {

// Expires the versions that leave the read window, and writes their net effect to the engine in
// large batches, at a pace that follows the free memory.
class Persister {
 public:
  Persister(ReplicaState& state, const Scrubber& scrubber, uint64_t stored_bytes);

  // Returns after it has reported a failure to the state.
  Task<> persist_batches();
  Task<> adapt_budget();

  // These describe the engine.
  uint64_t get_stored_bytes() const { return stored_bytes_; }
  uint64_t get_persisted_row_count() const { return persisted_row_count_; }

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
  uint64_t stored_bytes_;
  uint64_t persisted_row_count_ = 0;
  Instant next_expiry_time_;
  Instant next_batch_time_;
  // The next batch begins at this share of the batch size.
  double batch_size_fraction_ = 1;
};

}  // namespace cirrus::storage
