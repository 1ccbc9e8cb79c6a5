#pragma once

#include <condition_variable>
#include <mutex>

#include "roles/storage/persistence/engine.h"

namespace cirrus::conversion {

// The target's part of the batch that is being written. The source commits first, so the target is
// outdated in these keys until its own write ends. All members are thread-safe.
//
// Invariant: once a read has seen the batch in the source, no later read sees the target without
// it.
class PendingBatch {
 public:
  // Requires: `target_part` is a valid batch, and lives until end_batch().
  void begin_batch(uint64_t batch_number, MutationSpan target_part);

  // An error means that the target may lack a committed batch, and fails all later reads.
  void end_batch(const Status& status);

  // Returns the first part of `range`, in the direction of the scan, that the target may serve. If
  // that would be empty, it waits for the batch, or fails with would_block.
  Result<KeyRange> find_readable_part(Engine& source, KeyRange range, bool is_reverse,
                                      ReadMode mode);

 private:
  std::mutex mutex_;
  std::condition_variable batch_ended_;
  uint64_t batch_number_ = 0;
  MutationSpan mutations_;  // Empty between batches.
  Status failure_;
};

// Returns the longest first part of `range`, in the direction of the scan, that the valid `batch`
// does not change.
KeyRange find_unchanged_part(MutationSpan batch, KeyRange range, bool is_reverse);

}  // namespace cirrus::conversion
