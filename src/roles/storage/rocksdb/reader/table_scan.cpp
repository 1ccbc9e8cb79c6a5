#include "roles/storage/rocksdb/reader/table_scan.h"

#include <ranges>
#include <vector>

#include "roles/storage/rocksdb/reader/entry_merger.h"

namespace cirrus::rocksdb_engine {
namespace {

// The entries that a scan may pass without a row: on the event loop, and on a disk thread.
constexpr uint64_t kMaxStepCount = 4000;
constexpr uint64_t kMaxBlockingStepCount = 64'000;
constexpr uint64_t kStepsPerSeek = 16;

// Merges the sorted runs in scan order, and the entries of one key from newest to oldest.
class TableScan {
 public:
  TableScan(const TableSet& tables, const ScanRequest& request, RowVisitor visit)
      : runs_(tables.runs), request_(request), visit_(visit), merger_(tables.has_plain_values) {
    cursors_.reserve(runs_.size());
    order_.reserve(runs_.size());
    for (const SortedRun& run : runs_) {
      order_.push_back(&cursors_.emplace_back(run, request, &run == &runs_.back()));
      restore_order();
    }
  }

  Result<KeyRange> run() {
    const bool is_blocking = request_.mode == ReadMode::blocking;
    for (; !order_.empty(); restore_order()) {
      RunCursor& cursor = *order_.back();
      if (!cursor.has_entry()) {
        CIRRUS_RETURN_IF_ERROR(load_block(cursor));
        continue;
      }
      if (cursor.get_key() != key_) {
        if (!finish_row()) return KeyRange();
        if (step_count_ > (is_blocking ? kMaxBlockingStepCount : kMaxStepCount)) {
          if (!is_blocking) return Error{ErrorCode::would_block, {}};
          return get_unread_range(request_.range, request_.is_reverse, cursor.get_key());
        }
        key_ = cursor.get_key();
        is_row_finished_ = false;
      }
      if (!consume_entry(cursor)) return KeyRange();
    }
    finish_row();
    return KeyRange();
  }

 private:
  // Call it after the last cursor of order_ has moved.
  void restore_order() {
    if (order_.back()->is_finished()) return order_.pop_back();
    const BytesView key = order_.back()->get_key();
    for (size_t index = order_.size() - 1; index > 0; --index) {
      const int comparison = key.compare(order_[index - 1]->get_key());
      const bool is_next = comparison == 0 ? order_[index] < order_[index - 1]
                                           : (comparison > 0) == request_.is_reverse;
      if (is_next) return;
      std::swap(order_[index], order_[index - 1]);
    }
  }

  // After a miss, the other runs request their blocks too, so that the disk reads them together.
  Status load_block(RunCursor& cursor) {
    Status status = cursor.load_block();
    if (!status.has_error(ErrorCode::would_block)) return status;
    BytesView reached_key = cursor.predict_reached_key();
    for (RunCursor* other : order_ | std::views::reverse | std::views::drop(1)) {
      if (request_.is_before(reached_key, other->get_key())) break;
      if (other->has_entry() || other->load_block().is_ok()) continue;
      const BytesView key = other->predict_reached_key();
      if (request_.is_before(reached_key, key)) reached_key = key;
    }
    return status;
  }

  // The next two return whether the scan continues.

  bool consume_entry(RunCursor& cursor) {
    ++step_count_;
    for (const SortedRun& newer_run : runs_.first(&cursor - cursors_.data())) {
      if (!newer_run.has_range_tombstones) continue;
      if (const Span* tombstone = newer_run.find_range_tombstone(key_)) {
        cursor.skip_to(request_.is_reverse ? tombstone->range.begin : tombstone->range.end);
        step_count_ += kStepsPerSeek;
        return true;
      }
    }
    if (!is_row_finished_ && merger_.add_entry(cursor.get_entry()) && !finish_row()) return false;
    cursor.move_to_next();
    return true;
  }

  bool finish_row() {
    is_row_finished_ = true;
    const std::optional<BytesView> value = merger_.take_value();
    if (!value.has_value()) return true;
    step_count_ = 0;
    return visit_(key_, *value);
  }

  std::span<const SortedRun> runs_;
  const ScanRequest& request_;
  RowVisitor visit_;
  std::vector<RunCursor> cursors_;  // One for each run.
  std::vector<RunCursor*> order_;   // The unfinished ones; the last has the next entry.

  Bytes key_;
  EntryMerger merger_;
  bool is_row_finished_ = false;
  uint64_t step_count_ = 0;  // Since the last visited row.
};

}  // namespace

Result<KeyRange> scan_tables(const TableSet& tables, const ScanRequest& request, RowVisitor visit) {
  return TableScan(tables, request, visit).run();
}

}  // namespace cirrus::rocksdb_engine
