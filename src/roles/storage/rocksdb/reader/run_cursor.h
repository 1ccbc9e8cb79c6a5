#pragma once

#include <optional>
#include <span>

#include "roles/storage/rocksdb/reader/table_set.h"

namespace cirrus::rocksdb_engine {

struct ScanRequest {
  KeyRangeView range;
  bool is_reverse = false;
  ReadMode mode = ReadMode::blocking;

  bool is_before(BytesView left, BytesView right) const {
    return is_reverse ? left > right : left < right;
  }

  // Whether the range has keys from `bound` on, or before it in a reverse scan.
  bool has_keys_beyond(BytesView bound) const {
    return is_before(bound, is_reverse ? range.begin : range.end);
  }
};

// Reads the entries of a sorted run in scan order. Between two blocks it has no entry, but only a
// bound on its next key, which needs no I/O. So a scan loads no block that it does not reach.
class RunCursor {
 public:
  // A dense run is one that has most of the rows.
  RunCursor(const SortedRun& run, const ScanRequest& request, bool is_dense);

  bool is_finished() const { return !is_block_in_range_ && has_passed_range(); }
  bool has_entry() const { return rows_.has_value(); }

  // The entry's key, or else the bound.
  BytesView get_key() const { return has_entry() ? rows_->get_key() : BytesView(bound_); }

  // These two require has_entry().
  TableEntry get_entry() const { return get_table().table->get_entry(*rows_); }
  void move_to_next();

  // Requires: `bound` is beyond the current key.
  void skip_to(BytesView bound);

  // Finds an entry, or else advances the bound. Requires: !has_entry().
  Status load_block();

  // After a failed load_block(): a key that the scan will probably reach.
  BytesView predict_reached_key() const { return is_dense_ && next_bound_ ? *next_bound_ : bound_; }

 private:
  const FilteredTable& get_table() const {
    return request_.is_reverse ? tables_.back() : tables_.front();
  }
  void drop_table() { tables_ = tables_.subspan(request_.is_reverse ? 0 : 1, tables_.size() - 1); }
  bool continues_after_block() const {
    return next_bound_ && request_.has_keys_beyond(*next_bound_);
  }
  bool has_passed_range() const;
  bool advance_bound_in_table();
  void advance_bound();
  void leave_block();
  Result<CachedBlock> read_rows(BlockHandle handle);

  const ScanRequest& request_;
  bool is_dense_;
  std::span<const FilteredTable> tables_;  // The current one and those that follow it.
  Bytes bound_;
  std::optional<Bytes> next_bound_;
  CachedBlock block_;
  std::optional<BlockCursor> rows_;
  bool is_block_in_range_ = false;  // Its remaining keys then need no check.

  // The bytes of the blocks that it has read, and that it has read or announced.
  uint64_t read_bytes_ = 0;
  uint64_t announced_bytes_ = 0;
};

}  // namespace cirrus::rocksdb_engine
