#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "base/range_map.h"
#include "protocol/row_size_messages.h"

namespace cirrus::commit_proxy {

// An upper bound on the bytes that a commit's mutations add to the rows of their tenant. It starts
// at the size that they leave in an empty tenant, and falls with each stored row that they remove
// or replace.
//
// Invariant: the bound holds for as long as no row in get_counted_ranges() changes.
class GrowthBound {
 public:
  // Keys whose stored rows have yet to be measured.
  struct Read {
    KeyRange range;
    bool is_cleared_range = false;  // Otherwise `range` is one written key.
  };

  // See MeasureRowsRequest::checksum_seed.
  explicit GrowthBound(uint64_t checksum_seed) : checksum_seed_(checksum_seed) {}

  // Call it for each mutation in order, before the first read. Their bytes must outlive this
  // object.
  void add_mutation(const MutationView& mutation, bool has_deadline);

  // Removals come first, and atomic operations last, because a counted row can conflict.
  std::optional<Read> take_read();
  // Makes `read`, or the unmeasured part of it, the next one again.
  void return_read(Read read) { returned_reads_.push_front(std::move(read)); }
  void apply_sizes(const Read& read, const RowSizes& sizes);

  int64_t get_max_bytes() const { return written_bytes_ - freed_bytes_; }
  bool removes_stored_row() const { return removes_stored_row_; }
  const std::vector<KeyRange>& get_counted_ranges() const { return counted_ranges_; }

 private:
  enum class Kind : uint8_t { removal, replacement, update, none };

  // What all mutations of one key make of its row.
  struct RowEffect {
    bool is_written = false;  // Whether a row results even if none is stored.
    bool keeps_value = true;
    bool keeps_header = true;
    bool has_header = false;
    // The value has `added_bytes` beyond the kept ones, and at least `min_bytes`.
    size_t added_bytes = 0;
    size_t min_bytes = 0;
    std::optional<BytesView> compared_value;  // Of a compare_and_clear that no write precedes.

    void apply_mutation(const MutationView& mutation, bool has_deadline);
    Kind get_kind() const;
  };

  static constexpr RowEffect make_removal() { return {false, false, false}; }
  int64_t compute_row_bytes(BytesView key, const RowEffect& effect, const RowSizes& stored) const;

  uint64_t checksum_seed_;
  absl::btree_map<BytesView, RowEffect> effects_;
  RangeMap<bool> cleared_{"\xff\xff"};
  int64_t written_bytes_ = 0;
  int64_t freed_bytes_ = 0;

  std::deque<Read> returned_reads_;
  std::optional<RangeMap<bool>::Iterator> next_range_;
  Kind next_kind_ = Kind::removal;
  absl::btree_map<BytesView, RowEffect>::const_iterator next_effect_;
  int64_t updated_stored_bytes_ = 0;
  bool removes_stored_row_ = false;
  std::vector<KeyRange> counted_ranges_;
};

}  // namespace cirrus::commit_proxy
