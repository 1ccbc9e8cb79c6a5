#pragma once

#include <map>
#include <vector>

#include "protocol/resolver_messages.h"

namespace cirrus::resolver {

// Samples a resolver's transactions and conflicts in consecutive periods.
class LoadSampler {
 public:
  LoadSampler(uint64_t seed, Instant now) : random_(seed), start_time_(now) {}

  void record_transaction(const ConflictRanges& transaction);
  void record_conflict(TenantId tenant, KeyRangeView range);

  // Ends the current period if it is long enough.
  void advance_time(Instant now);

  // Of the last complete period.
  const ResolverLoadReply& get_load() const { return load_; }

 private:
  // Reservoir sampling: returns the element to overwrite with the next event, or null.
  template <typename Sample>
  Sample* choose_sample(std::vector<Sample>& samples, uint64_t& event_count);

  Random random_;
  Instant start_time_;
  uint64_t transaction_count_ = 0;
  uint64_t conflict_count_ = 0;
  std::vector<Bytes> keys_;
  std::vector<std::pair<TenantId, KeyRange>> conflicts_;
  ResolverLoadReply load_;
};

}  // namespace cirrus::resolver
