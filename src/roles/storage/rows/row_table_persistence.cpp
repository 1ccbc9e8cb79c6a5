// Expiry and persistence of a RowTable.

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

#include "roles/storage/rows/row_table.h"

namespace cirrus::storage {

void RowTable::begin_expiry(Version version) {
  CIRRUS_ASSERT(version > oldest_version_);
  oldest_version_ = version;
  if (version_writes_.version <= version) version_writes_ = {};
}

bool RowTable::expire_changes(size_t max_change_count) {
  for (size_t count = 0; count < max_change_count; ++count) {
    if (wide_clears_.expire_next(oldest_version_)) continue;
    if (changes_.empty() || changes_.front().version > oldest_version_) return true;
    const Change& change = changes_.front();
    if (change.row != nullptr) {
      if (count % RowPrefetcher::kCapacity == 0) prefetch_changes();
      expire_row(change);
    } else {
      dirty_bytes_ += change.written_bytes - expired_bytes_;
      const uint64_t copy_bytes = get_copy_bytes(change.written_bytes - expired_bytes_);
      window_copy_bytes_ -= copy_bytes;
      dirty_copy_bytes_ += copy_bytes;
    }
    if (change.kind == Change::Kind::range) {
      const Bytes begin = cleared_bounds_.take_front();
      dirty_ranges_.push_back({begin, cleared_bounds_.take_front()});
    }
    expired_bytes_ = change.written_bytes;
    changes_.pop_front();
  }
  return false;
}

void RowTable::prefetch_changes() const {
  const auto changes = changes_ | std::views::take(RowPrefetcher::kCapacity);
  for (const Change& change : changes) {
    __builtin_prefetch(change.row);
    __builtin_prefetch(change.revision);
  }
  for (const Change& change : changes) {
    if (change.revision != nullptr) __builtin_prefetch(change.revision->older);
  }
}

// Frees the revisions that the change superseded, and persisted operands that have no base value,
// because every read of their row gets them from the engine.
void RowTable::expire_row(const Change& change) {
  Row& row = *change.row;
  Revision& revision = *change.revision;
  const bool was_clean = row.dirty_index == Row::kClean;
  mark_dirty(row, revision);
  if (change.kind == Change::Kind::covered_row) row.may_be_stored = false;
  if (!revision.is_present && !row.may_be_stored) deleted_keys_.push_back(row.get_key());
  if (!revision.is_operand()) {
    index_.clear_revisions(revision.older);
  } else if (was_clean && revision.find_base() == nullptr) {
    index_.clear_revisions(row.find_link(get_evictable_version()));
  }
}

void RowTable::mark_dirty(Row& row, const Revision& revision) {
  const Revision* previous = revision.older;
  dirty_bytes_ += RowIndex::get_memory_bytes(row, revision);
  if (row.dirty_index != Row::kClean) {
    subtract_dirty_bytes(revision.is_operand() ? RowIndex::get_row_memory_bytes(row.key_size)
                                               : count_dirty_bytes(row, *previous));
    return;
  }
  while (previous != nullptr && previous->version > engine_version_) previous = previous->older;
  row.may_be_stored = previous == nullptr || previous->is_present;
  row.dirty_index = static_cast<uint32_t>(dirty_rows_.size());
  dirty_rows_.push_back(&row);
}

// The share of dirty_bytes_ of a row whose last expired revision is `newest`.
size_t RowTable::count_dirty_bytes(const Row& row, const Revision& newest) const {
  size_t byte_count = RowIndex::get_memory_bytes(row, newest);
  for (const Revision* revision = newest.older;
       revision != nullptr && revision->version > engine_version_; revision = revision->older) {
    byte_count += RowIndex::get_revision_memory_bytes(revision->value_size);
  }
  return byte_count;
}

Version RowTable::find_version_at_bytes(uint64_t byte_count) const {
  const auto position =
      std::ranges::lower_bound(changes_, expired_bytes_ + byte_count, {}, &Change::written_bytes);
  return position == changes_.end() ? kNever : position->version;
}

bool RowTable::collect_batch(EngineBatch& batch, size_t max_row_count) {
  if (batch.row_owner == nullptr) {
    batch.row_owner = shared_index_;
    batch.cleared_ranges = std::exchange(dirty_ranges_, {});
    batch.rows.reserve(batch.rows.size() + dirty_rows_.size());
  }
  if (!apply_wide_clears(batch, max_row_count)) return false;
  const size_t end_index =
      collected_row_count_ + std::min(max_row_count, dirty_rows_.size() - collected_row_count_);
  while (collected_row_count_ < end_index) {
    const auto rows = std::span(dirty_rows_)
                          .subspan(collected_row_count_, std::min(end_index - collected_row_count_,
                                                                  RowPrefetcher::kCapacity));
    RowPrefetcher prefetcher;
    for (const Row* row : rows) prefetcher.add_row(row);
    prefetcher.prefetch_revisions();
    for (Row* row : rows) {
      if (row != nullptr) collect_row(*row, batch);
    }
    collected_row_count_ += rows.size();
  }
  return collected_row_count_ == dirty_rows_.size();
}

void RowTable::collect_row(Row& row, EngineBatch& batch) {
  row.dirty_index = Row::kClean;
  Revision*& revision = row.find_link(oldest_version_);
  if (revision->is_operand() && collect_operands(row, revision, batch)) return;
  if (revision->is_present) {
    batch.rows.push_back({MutationType::set, row.get_key(), revision->get_bytes()});
    return;
  }
  if (row.may_be_stored) batch.rows.push_back({MutationType::clear, row.get_key(), {}});
  deleted_keys_.push_back(row.get_key());
}

void RowTable::cancel_batch(EngineBatch batch) {
  CIRRUS_ASSERT(collected_row_count_ == dirty_rows_.size() && dirty_ranges_.empty());
  dirty_ranges_ = std::move(batch.cleared_ranges);
  for (uint32_t index = 0; index < dirty_rows_.size(); ++index) {
    if (dirty_rows_[index] != nullptr) dirty_rows_[index]->dirty_index = index;
  }
  collected_row_count_ = 0;
  wide_clear_cursor_.clear();
}

void RowTable::finish_batch() {
  engine_version_ = oldest_version_;
  persisted_bytes_ = expired_bytes_;
  dirty_rows_.clear();
  dirty_bytes_ = 0;
  dirty_copy_bytes_ = 0;
  collected_row_count_ = 0;
  wide_clear_cursor_.clear();
  wide_clears_.discard_expired(engine_version_);
  new_rows_.erase_through(engine_version_);
  std::erase_if(wide_clear_bounds_,
                [this](const auto& bound) { return bound.second <= engine_version_; });
}

}  // namespace cirrus::storage
