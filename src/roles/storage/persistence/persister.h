#pragma once

#include "roles/storage/persistence/scrubber.h"
#include "roles/storage/reads/row_reader.h"

namespace cirrus::storage {

// Expires the versions that leave the read window, and writes their net effect to the engine in
// large batches, at a pace that follows the free memory.
class Persister {
 public:
  Persister(ReplicaState& state, RowReader& reader, const Scrubber& scrubber,
            const StoredReplica& stored);

  // Returns after it has reported a failure to the state.
  Task<> persist_batches();
  Task<> adapt_budget();

  void end_pacing();

  // How long a committed version stays only in memory, unless the disk lags.
  Duration get_max_unpersisted_duration() const;

  bool is_awaiting_space() const { return state_.memory.is_batch_awaiting_space(); }

  // These describe the engine.
  uint64_t get_stored_bytes() const { return stored_bytes_; }
  uint64_t get_file_bytes() const { return file_bytes_; }
  uint64_t get_persisted_row_count() const { return persisted_row_count_; }

 private:
  struct Batch {
    EngineBatch rows;
    std::shared_ptr<const DeadlineBatch> deadlines;
  };

  struct WrittenBatch {
    size_t row_count = 0;
    // Of the whole engine.
    uint64_t stored_bytes = 0;
    uint64_t file_bytes = 0;
  };

  Version choose_expiry_version();
  Task<> expire_through(Version version);
  bool is_batch_due(bool is_expiring) const;
  bool is_durability_awaited() const;
  Task<Status> persist_batch();
  Task<Batch> collect_batch(Version version);
  Task<Result<WrittenBatch>> write_to_engine(Batch first_batch);
  void finish_deadline_batch(std::shared_ptr<const DeadlineBatch> deadlines);
  bool is_mostly_cleared(const EngineBatch& batch, Version version);
  Task<> remove_deleted_rows();
  void schedule_batch();
  uint64_t choose_write_rate() const;

  ReplicaState& state_;
  RowReader& reader_;
  const Scrubber& scrubber_;
  uint64_t stored_bytes_;
  uint64_t file_bytes_;
  uint64_t persisted_row_count_ = 0;
  // The tenants that the unwritten batch changes, and whether it removes them.
  std::map<TenantId, bool> tenant_changes_;
  Instant next_expiry_time_;
  Instant next_batch_time_;
  // The next batch begins at this share of the batch size.
  double batch_size_fraction_ = 1;
  bool is_paced_ = true;
};

}  // namespace cirrus::storage
