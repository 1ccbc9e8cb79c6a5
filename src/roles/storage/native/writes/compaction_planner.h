#pragma once

#include "base/key_range.h"
#include "roles/storage/native/layout.h"
#include "roles/storage/native/run_set.h"

namespace cirrus::native_engine {

// Merges what the runs from `output_run_id` to `newest_run_id` have in `range` into the first.
struct CompactionJob {
  uint64_t output_run_id = 0;
  uint64_t newest_run_id = 0;
  KeyRange range;
  bool completes_tier = false;  // The output run enters the next tier once the range is done.
  uint64_t bytes_per_second = 0;
};

// Chooses compactions from the runs alone, without I/O, so a restart loses no pending work. A
// *partition* is the key range of about one table of the base run.
class CompactionPlanner {
 public:
  std::optional<CompactionJob> choose_job(const RunSet& runs, const Layout& layout);

  // Whether compaction is so far behind that a batch should wait for it.
  static bool is_overloaded(const RunSet& runs, const Layout& layout);

 private:
  // Partitions are merged in key order, from these keys on. The upper runs thus stay in few slices,
  // and their tables become obsolete one by one.
  Bytes next_base_key_;
  Bytes next_middle_key_;
};

}  // namespace cirrus::native_engine
