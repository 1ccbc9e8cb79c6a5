#pragma once

#include "base/packed_list.h"
#include "roles/storage/rows/span_map.h"

namespace cirrus::storage {

// Invalidates the entries of a hash table by key range, in bounded memory. An entry stores the
// epoch of its insertion, and each range starts a new epoch.
//
// Invariant: is_invalidated() is true for every key of a range that was added after `epoch`. It may
// be true for other keys too.
class InvalidatedRanges {
 public:
  using Epoch = Version;

  // Requires: max_span_count >= 2.
  explicit InvalidatedRanges(size_t max_span_count) : max_span_count_(max_span_count) {}

  Epoch get_epoch() const { return epoch_; }
  size_t get_span_count() const { return spans_.size(); }

  // Requires: `range` is not empty.
  void add_range(KeyRangeView range);

  bool is_invalidated(BytesView key, Epoch epoch) const;

 private:
  void merge_spans();

  size_t max_span_count_;
  // The bounds are truncated keys, and the version of a span is its epoch.
  SpanMap spans_;
  Epoch epoch_ = 0;
};

}  // namespace cirrus::storage
