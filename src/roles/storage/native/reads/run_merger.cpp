#include "roles/storage/native/reads/run_merger.h"

#include "roles/storage/native/reads/point_lookup.h"

namespace cirrus::native_engine {

using Stream = RunCursor::Stream;

RunMerger::RunMerger(RunSpan runs, ScanOptions options, bool is_oldest, SearchProgress* progress)
    : options_(options), is_oldest_(is_oldest), progress_(progress) {
  const auto visit_runs = [&](auto visit) {
    const uint64_t skipped_mask = progress == nullptr ? 0 : progress->skipped_run_mask;
    for (size_t index = 0; index < runs.size(); ++index) {
      if ((skipped_mask & get_mask_bit(index)) == 0) visit(*runs[index]);
    }
  };
  size_t cursor_count = 0;
  visit_runs([&](const Run& run) { cursor_count += run.has_cleared_ranges ? 2 : 1; });
  cursors_.reserve(cursor_count);
  order_.reserve(cursor_count);
  visit_runs([&](const Run& run) {
    order_.push_back(&cursors_.emplace_back(run, Stream::rows, options_));
    if (!run.has_cleared_ranges) return;
    order_.push_back(&cursors_.emplace_back(run, Stream::cleared_ranges, options_));
  });
  for (uint64_t mask = progress == nullptr ? 0 : progress->skipped_cursor_mask; mask != 0;
       mask &= mask - 1) {
    cursors_.at(std::countr_zero(mask)).skip_to(progress->key);
  }
  restore_order(order_.size());
}

// In reverse, a cleared range begins just below its key, and so after all rows with that key.
[[gnu::always_inline]] inline bool RunMerger::is_before(const RunCursor* left,
                                                        const RunCursor* right) const {
  const std::strong_ordering order = compare_keys(left->get_key(), right->get_key());
  if (order != 0) return (order < 0) != options_.is_reverse;
  if (options_.is_reverse && left->get_stream() != right->get_stream()) {
    return left->get_stream() == Stream::rows;
  }
  return left < right;
}

// Only the first `changed_count` cursors of the order have advanced.
void RunMerger::restore_order(size_t changed_count) {
  while (changed_count-- > 0) {
    auto position = order_.begin() + static_cast<ptrdiff_t>(changed_count);
    RunCursor* cursor = *position;
    if (cursor->is_finished()) {
      order_.erase(position);
      continue;
    }
    for (; position + 1 != order_.end() && is_before(position[1], cursor); ++position) {
      position[0] = position[1];
    }
    *position = cursor;
  }
}

// Also skips what the entry hides in older runs.
void RunMerger::skip_current_entry() {
  RunCursor* first = order_.front();
  size_t changed_count = 1;
  for (; changed_count < order_.size(); ++changed_count) {
    RunCursor* cursor = order_[changed_count];
    if (is_cleared_range_) {
      if (options_.is_before(value_, cursor->get_key())) break;
      if (cursor > first) cursor->skip_to(value_);
    } else {
      if (compare_keys(cursor->get_key(), key_) != 0) break;
      if (cursor->get_stream() == Stream::rows) cursor->skip_row(key_);
    }
  }
  first->move_to_next();
  restore_order(changed_count);
}

bool RunMerger::move_to_next() {
  if (std::exchange(is_first_cursor_current_, false)) skip_current_entry();
  operands_.clear();
  while (true) {
    if (!operands_.empty() &&
        (order_.empty() || order_.front()->get_key() != operand_key_.get_view())) {
      return finish_operands(nullptr);
    }
    if (order_.empty()) return false;
    RunCursor& first = *order_.front();
    if (!first.is_loaded()) {
      if (Status status = first.resolve(); !status.is_ok()) {
        status_ = std::move(status);
        has_first_cursor_failed_ = true;
        if (status_.has_error(ErrorCode::would_block)) {
          request_further_blocks();
          if (progress_ != nullptr) record_progress();
        }
        return false;
      }
    } else if (first.get_stream() == Stream::rows && first.get_kind() == EntryKind::operands) {
      operand_key_.assign(first.get_key());
      operands_.insert(0, first.get_value());
      first.move_to_next();
    } else {
      break;
    }
    restore_order(1);
  }
  const RunCursor& first = *order_.front();
  const bool is_row = first.get_stream() == Stream::rows;
  if (!operands_.empty()) return finish_operands(is_row ? &first : nullptr);
  is_first_cursor_current_ = true;
  is_cleared_range_ = !is_row;
  kind_ = is_row && first.get_kind() == EntryKind::value ? EntryKind::value : EntryKind::key_only;
  key_ = first.get_key();
  value_ = is_row ? first.get_value() : first.get_cleared_range_stop();
  return true;
}

KeyRange RunMerger::get_unreadable_range() const {
  if (!has_first_cursor_failed_) return make_single_key_range(operand_key_.get_view());
  const RunCursor* failed = order_.front();
  KeyRange range{Bytes(failed->get_key()), failed->get_unreadable_end()};
  // The cleared range of a newer run hides the damage.
  for (const RunCursor* cursor : order_) {
    if (cursor < failed && cursor->get_stream() == Stream::cleared_ranges &&
        cursor->get_key() < range.end) {
      range.end = cursor->get_key();
    }
  }
  return range;
}

// `older_row` is the first cursor if that has a value or a deletion for the key of the operands.
bool RunMerger::finish_operands(const RunCursor* older_row) {
  is_first_cursor_current_ = older_row != nullptr;
  is_cleared_range_ = false;
  key_ = operand_key_.get_view();
  if (older_row == nullptr && !is_oldest_) {
    Result<Bytes> combined = combine_operands(operands_);
    status_ = combined.to_status();
    if (!status_.is_ok()) return false;
    kind_ = EntryKind::operands;
    merged_value_ = *std::move(combined);
  } else {
    std::optional<Bytes> older_value;
    if (older_row != nullptr && older_row->get_kind() == EntryKind::value) {
      older_value.emplace(older_row->get_value());
    }
    Result<std::optional<Bytes>> value = apply_operands(operands_, std::move(older_value));
    status_ = value.to_status();
    if (!status_.is_ok()) return false;
    kind_ = value->has_value() ? EntryKind::value : EntryKind::key_only;
    merged_value_ = std::move(*value).value_or(Bytes());
  }
  value_ = merged_value_;
  return true;
}

// A cursor that has neither loaded nor missed anything has passed only hidden entries.
void RunMerger::record_progress() {
  BytesView key = options_.get_stop();
  progress_->skipped_cursor_mask = 0;
  for (size_t index = 0; index < cursors_.size(); ++index) {
    const RunCursor& cursor = cursors_[index];
    if (cursor.has_needed_entries()) continue;
    progress_->skipped_cursor_mask |= get_mask_bit(index);
    if (!cursor.is_finished() && options_.is_before(cursor.get_key(), key)) key = cursor.get_key();
  }
  progress_->key = key;
}

// The first cursor has missed a block. This makes the others miss theirs too, as far as one read of
// the oldest run reaches, so that the caller reads them in parallel and needs one more attempt.
void RunMerger::request_further_blocks() {
  const RunCursor* first = order_.front();
  const auto resolve_through = [&](RunCursor& cursor, BytesView horizon) {
    while (&cursor != first && !cursor.is_loaded() && !cursor.is_finished() &&
           !options_.is_before(horizon, cursor.get_key())) {
      if (!cursor.resolve().is_ok()) return;
    }
  };
  RunCursor& oldest = cursors_.back();
  resolve_through(oldest, first->get_key());
  const BytesView horizon = oldest.find_read_horizon().value_or(first->get_key());
  for (RunCursor* cursor : order_) {
    if (cursor != &oldest) resolve_through(*cursor, horizon);
  }
}

}  // namespace cirrus::native_engine
