#pragma once

#include "roles/sequencer/recent_retries.h"

namespace cirrus::sequencer {

// Restarts the conflict count of a transaction that has had a reservation. Otherwise one that no
// reservation protects would outrank all others forever.
class FormerHolders {
 public:
  // The next request of `retry_id` ranks like a transaction's first.
  void reset_conflict_count(uint64_t retry_id);
  // Has no effect unless `retry_id` is a former holder.
  void increment_conflict_count(uint64_t retry_id);

  // Returns the count that ranks `retry_id`, whose client has reported `total_count`.
  uint32_t get_conflict_count(uint64_t retry_id, uint32_t total_count) const;

 private:
  RecentRetries<uint32_t> conflict_counts_;
};

}  // namespace cirrus::sequencer
