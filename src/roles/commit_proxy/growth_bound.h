#pragma once

#include <deque>
#include <set>

#include "protocol/storage_messages.h"
#include "roles/commit_proxy/transaction.h"

namespace cirrus::commit_proxy {

// An upper bound on the bytes that some mutations add to their tenant. It starts at the size of all
// written keys and values, and falls with each stored row that a mutation removes or replaces.
//
// Invariant: the bound holds for as long as no row in get_counted_ranges() changes.
class GrowthBound {
 public:
  // The keys of `mutation` that have yet to be read.
  struct Read {
    MutationView mutation;
    KeyRange range;
  };

  // `mutations` must outlive this object.
  explicit GrowthBound(const MutationList& mutations);

  // Returns nothing once the bound is not positive, or further reads are unlikely to lower it.
  std::optional<Read> take_read();

  // `reply` has the rows from the begin of `read`, and extends at most to `end_key`.
  void apply_reply(Read read, BytesView end_key, const GetRangeReply& reply);

  CheckedGrowth get_growth() const { return {growth_bytes_, !counted_keys_.empty()}; }
  const std::vector<KeyRange>& get_counted_ranges() const { return counted_ranges_; }

 private:
  size_t compute_freed_bytes(const MutationView& mutation, BytesView key, BytesView value) const;

  const MutationList& mutations_;
  int64_t growth_bytes_ = 0;
  std::deque<Read> reads_;
  size_t read_count_ = 0;
  size_t consecutive_miss_count_ = 0;
  std::set<Bytes> counted_keys_;
  std::vector<KeyRange> counted_ranges_;
};

}  // namespace cirrus::commit_proxy
