#include "roles/sequencer/former_holders.h"

#include <algorithm>

#include "roles/sequencer/reservation_request.h"

namespace cirrus::sequencer {

void FormerHolders::reset_conflict_count(uint64_t retry_id) {
  conflict_counts_.set(retry_id, kMinConflictCount - 1);
}

void FormerHolders::increment_conflict_count(uint64_t retry_id) {
  if (const uint32_t* count = conflict_counts_.find(retry_id)) {
    conflict_counts_.set(retry_id, *count + 1);
  }
}

uint32_t FormerHolders::get_conflict_count(uint64_t retry_id, uint32_t total_count) const {
  const uint32_t* count = conflict_counts_.find(retry_id);
  return count == nullptr ? total_count : std::min(*count, total_count);
}

}  // namespace cirrus::sequencer
