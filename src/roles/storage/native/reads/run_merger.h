#pragma once

#include "roles/storage/native/reads/run_cursor.h"
#include "roles/storage/native/reads/search_progress.h"

namespace cirrus::native_engine {

// Yields the net effect of adjacent runs, in the order of the scan: one entry for each key, and the
// cleared ranges, which may overlap and which hide only the rows of runs older than all of these.
class RunMerger {
 public:
  // If `is_oldest`, no older run exists, so operands apply to an absent value. The skipped runs of
  // `progress` get no cursors. A missed block updates its mask of cursors.
  RunMerger(RunSpan runs, ScanOptions options, bool is_oldest, SearchProgress* progress = nullptr);
  RunMerger(const RunMerger&) = delete;
  RunMerger& operator=(const RunMerger&) = delete;

  // Returns false at the end, and after a failure.
  bool move_to_next();
  const Status& get_status() const { return status_; }
  // The keys whose entries the failed read may hold. Requires: a forward scan has failed.
  KeyRange get_unreadable_range() const;

  // The views last until the next move. A cleared range is a deletion, from get_key() to
  // get_value() in the direction of the scan.
  bool is_cleared_range() const { return is_cleared_range_; }
  EntryKind get_kind() const { return kind_; }
  BytesView get_key() const { return key_; }
  BytesView get_value() const { return value_; }

 private:
  bool is_before(const RunCursor* left, const RunCursor* right) const;
  void restore_order(size_t changed_count);
  void skip_current_entry();
  bool finish_operands(const RunCursor* older_row);
  void request_further_blocks();
  void record_progress();

  ScanOptions options_;
  bool is_oldest_;
  SearchProgress* progress_;
  // The newest run comes first, and its rows precede its cleared ranges.
  std::vector<RunCursor> cursors_;
  std::vector<RunCursor*> order_;  // The unfinished cursors, by is_before().
  Status status_;
  bool has_first_cursor_failed_ = false;  // Otherwise a failure is that of `operand_key_`.

  bool is_first_cursor_current_ = false;
  bool is_cleared_range_ = false;
  EntryKind kind_ = EntryKind::key_only;
  BytesView key_;
  BytesView value_;

  KeyBuffer operand_key_;
  Bytes operands_;
  Bytes merged_value_;
};

}  // namespace cirrus::native_engine
