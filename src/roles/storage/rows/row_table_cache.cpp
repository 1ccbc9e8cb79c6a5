// Filling and eviction of a RowTable.

#include <algorithm>

#include "roles/storage/rows/row_table.h"

namespace cirrus::storage {
namespace {

size_t measure_cached_row(BytesView key, BytesView value) {
  return RowIndex::get_row_memory_bytes(key.size()) +
         RowIndex::get_revision_memory_bytes(value.size());
}

}  // namespace

// If so, the key has not changed since any pinned state of the engine.
bool RowTable::has_no_state(BytesView key) {
  const Row& row = *index_.find_at_or_before(key);
  return row.get_key() != key && row.gap_empty_since == kNever &&
         find_wide_clear(key, kNever) == kBaseVersion;
}

void RowTable::cache_value(BytesView key, OptionalValue value, Version engine_version) {
  const auto record_miss = [&] {
    return misses_.record_miss(key, measure_cached_row(key, value.value_or(BytesView())));
  };
  if (values_.accepts_value(key, value) && has_no_state(key)) {
    if (values_.is_full()) misses_.adapt_to_cache(get_memory_bytes() + values_.get_memory_bytes());
    return values_.insert_value(key, value, record_miss());
  }
  Row& row = find_or_insert(key);
  set_base_value(row, value, engine_version);
  if (record_miss()) row.use_count = std::max(row.use_count, Row::kReusedCount);
}

bool RowTable::admit_range(const LoadedRows& loaded) {
  if (!misses_.is_recording()) return true;
  const BytesView first_key = loaded.is_reverse ? loaded.range.end : loaded.range.begin;
  size_t byte_count = measure_cached_row(first_key, {});
  for (const KeyValueView& row : loaded.rows) byte_count += measure_cached_row(row.key, row.value);
  return misses_.record_miss(first_key, byte_count);
}

void RowTable::cache_range(const LoadedRows& loaded, size_t max_row_count) {
  std::vector<KeyValueView> rows;  // In descending order, and removed once they are cached.
  rows.reserve(loaded.rows.size());
  for (const KeyValueView& row : loaded.rows) rows.push_back(row);
  if (!loaded.is_reverse) std::ranges::reverse(rows);
  if (!rows.empty()) find_or_insert(rows.front().key);

  // The known gaps need a row at each bound, unless the key just before that bound has one.
  const auto find_bounding_row = [&](BytesView key) -> Row& {
    Row* previous = key.ends_with('\0') ? index_.find(key.substr(0, key.size() - 1)) : nullptr;
    return previous != nullptr ? *previous : find_or_insert(key);
  };
  const Row& first = find_bounding_row(loaded.range.begin);
  const Row& last = find_bounding_row(loaded.range.end);
  size_t count = 0;
  for (Iterator position = index_.find_at_or_after(first.get_key());; ++position, ++count) {
    Row& row = *position;
    OptionalValue value;
    if (!rows.empty() && rows.back().key == row.get_key()) {
      value = rows.back().value;
      rows.pop_back();
    }
    if (loaded.range.contains(row.get_key())) {
      set_base_value(row, value, loaded.engine_version);
    }
    // A full table admits a range at its second miss, so one hit makes its rows reused.
    if (misses_.is_recording()) row.use_count = std::max<uint8_t>(row.use_count, 1);
    if (&row == &last || count == max_row_count) break;
    if (!rows.empty() && rows.back().key < std::next(position)->get_key()) {
      position = std::prev(insert_after(position, rows.back().key));
    }
    // A gap that is already known keeps its version, which protects it for earlier pins.
    if (row.gap_empty_since > oldest_version_) row.gap_empty_since = kBaseVersion;
  }
  step_count_ += count;
}

void RowTable::invalidate_range(const KeyRange& range) {
  empty_spans_.clear();
  values_.invalidate_range({range.begin, range.end});
  find_or_insert(range.begin);
  const Row* end_row = &find_or_insert(range.end);
  for (Iterator row = index_.find_at_or_after(range.begin); &*row != end_row; ++row) {
    index_.clear_revisions(row->newest);
    row->gap_empty_since = kNever;
  }
}

Version RowTable::get_evictable_version() const {
  return pinned_versions_.empty() ? engine_version_ : *pinned_versions_.begin();
}

bool RowTable::has_pending_clear(const Row& row) const {
  return row.gap_empty_since > get_evictable_version() && row.gap_empty_since != kNever;
}

// A row is evictable once the engine has its last change and the clears of both adjacent gaps.
bool RowTable::is_evictable(Iterator position) const {
  const Row& row = *position;
  return position != index_.begin() && !wide_clear_bounds_.contains(row.get_key()) &&
         (row.newest == nullptr || row.newest->version <= get_evictable_version()) &&
         !has_pending_clear(row) && !has_pending_clear(*std::prev(position));
}

// A row at the edge of a cached range stays, because it bounds the range.
bool RowTable::is_removable_deletion(Iterator position) const {
  const Row& row = *position;
  if (position == index_.begin() || !row.is_known_absent()) return false;
  if (wide_clear_bounds_.contains(row.get_key())) return false;
  const Version previous_gap = std::prev(position)->gap_empty_since;
  if (previous_gap == kNever && row.gap_empty_since == kNever) return is_evictable(position);
  const bool needs_engine_write = row.dirty_index != Row::kClean && row.may_be_stored;
  return !needs_engine_write &&
         std::max({previous_gap, row.newest->version, row.gap_empty_since}) <= oldest_version_;
}

// Whether a read or a nested clear has inserted the row into a cleared gap. Its removal restores
// that gap, and so need not wait for the engine.
bool RowTable::is_implied_by_gaps(Iterator position) const {
  const Row& row = *position;
  return !row.was_written && row.is_known_absent() && row.newest->version == row.gap_empty_since &&
         position != index_.begin() &&
         std::prev(position)->gap_empty_since == row.gap_empty_since &&
         !wide_clear_bounds_.contains(row.get_key());
}

// The merged gap takes the version of a deletion, and so stays in memory as long as the row would.
RowTable::Iterator RowTable::remove_row(Iterator position) {
  const Row& row = *position;
  Version& merged_gap = std::prev(position)->gap_empty_since;
  merged_gap = row.is_known_absent()
                   ? std::max({merged_gap, row.newest->version, row.gap_empty_since})
                   : kNever;
  if (row.dirty_index != Row::kClean) {
    dirty_rows_[row.dirty_index] = nullptr;
    subtract_dirty_bytes(RowIndex::get_memory_bytes(row, *row.newest) - sizeof(void*));
  }
  return index_.erase(position);
}

bool RowTable::remove_deleted_rows(size_t max_row_count) {
  for (size_t count = 0; count < max_row_count && !deleted_keys_.empty(); ++count) {
    const Iterator position = index_.find_at_or_before(deleted_keys_.take_front());
    if (is_removable_deletion(position)) remove_row(position);
  }
  return deleted_keys_.empty();
}

// Frees the persisted value and operands of a row that must stay in memory. Adds the number of
// newer revisions to `revision_count`.
bool RowTable::evict_persisted_revisions(Row& row, size_t& revision_count) {
  const Version version = get_evictable_version();
  Revision** link = &row.newest;
  for (; *link != nullptr && (*link)->version > version; ++revision_count) link = &(*link)->older;
  if (*link == nullptr || !(*link)->is_present) return false;
  index_.clear_revisions(*link);
  return true;
}

// Rows age only after a sweep that has removed few. A missed range can displace hundreds of rows,
// so those with more uses than scans can give age with the number of misses, not with their bytes,
// unless the aging of the others has freed too little.
void RowTable::begin_sweep() {
  constexpr size_t kMaxRowsPerRemoval = 5;
  constexpr size_t kRowsPerAgingMiss = 8;
  ++sweep_count_;
  const bool was_productive = kMaxRowsPerRemoval * sweep_.removed_row_count >= get_row_count();
  sweep_ = {.unproductive_count = was_productive ? 0 : sweep_.unproductive_count + 1};
  if (was_productive) return;
  sweep_.max_aged_use_count = Row::kReusedCount;
  if (sweep_.unproductive_count > kPartialAgingSweepCount ||
      kRowsPerAgingMiss * (misses_.get_miss_count() - aged_miss_count_) >= get_row_count()) {
    sweep_.max_aged_use_count = Row::kMaxUseCount;
    aged_miss_count_ = misses_.get_miss_count();
  }
}

// Sweeps run in key order, which evicts adjacent rows together and needs no list. They remove the
// rows that are not reused.
size_t RowTable::evict(size_t target_memory_bytes, size_t max_row_count) {
  constexpr size_t kRevisionsPerRow = 4;
  misses_.adapt_to_cache(get_memory_bytes());
  size_t removed_count = 0;
  Iterator position = index_.find_at_or_after(sweep_.next_key);
  const auto restart_sweep_at_end = [&] {
    if (position != index_.end()) return;
    position = index_.begin();
    begin_sweep();
  };
  size_t revision_count = 0;
  for (size_t count = 0; count < max_row_count && get_memory_bytes() > target_memory_bytes;
       ++count) {
    if (revision_count / kRevisionsPerRow > max_row_count) break;
    restart_sweep_at_end();
    if (count % RowPrefetcher::kCapacity == 0) gather_rows(position).prefetch_revisions();
    Row& row = *position;
    if (row.is_reused()) {
      if (row.use_count <= sweep_.max_aged_use_count) --row.use_count;
    } else if (is_evictable(position) || is_implied_by_gaps(position)) {
      position = remove_row(position);
      ++removed_count;
      ++sweep_.removed_row_count;
      continue;
    } else if (evict_persisted_revisions(row, revision_count)) {
      ++removed_count;
    }
    ++position;
  }
  restart_sweep_at_end();
  sweep_.next_key = position->get_key();
  return removed_count;
}

}  // namespace cirrus::storage
