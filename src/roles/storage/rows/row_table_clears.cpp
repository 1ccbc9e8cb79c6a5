// Range clears of a RowTable.

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "roles/storage/rows/row_table.h"

namespace cirrus::storage {
namespace {

// The engine receives a range clear with at most this many keys, all in memory, as single clears,
// because each range tombstone slows its reads.
constexpr size_t kMaxSingleClearCount = 64;

// Clears may visit this many rows each on average, and more in a burst of kClearBurstCount clears.
constexpr size_t kRowAllowancePerClear = 4;
constexpr size_t kClearBurstCount = 16;

// A wide clear is in this many more indexes than a narrow one.
constexpr size_t kWideClearSizeFactor = 3;

}  // namespace

size_t RowTable::get_range_change_bytes(KeyRangeView range) {
  return 2 * RowIndex::get_row_memory_bytes(range.begin.size() + range.end.size());
}

void RowTable::clear_range(BytesView begin, BytesView end, Version version, size_t max_row_count) {
  if (const Span* span = empty_spans_.find(begin, version)) begin = span->range.end;
  if (begin >= end) return;
  begin = find_or_insert(begin).get_key();  // It outlives the span.
  find_or_insert(end);
  clear_cost_ -= std::min(clear_cost_, kRowAllowancePerClear);
  const bool is_affordable = clear_cost_ < kClearBurstCount * max_row_count;
  if (is_affordable && try_clear_rows(begin, end, version, max_row_count)) return;
  add_wide_clear(begin, end, version);
}

bool RowTable::try_clear_rows(BytesView begin, BytesView end, Version version,
                              size_t max_row_count) {
  const Row* end_row = index_.find(end);
  std::vector<Row*> rows;
  for (Iterator position = index_.find_at_or_after(begin); &*position != end_row; ++position) {
    if (rows.size() == max_row_count) return false;
    ++clear_cost_;
    __builtin_prefetch(rows.emplace_back(&*position));
  }

  bool has_unknown_keys = false;
  for (Row* row : rows) {
    __builtin_prefetch(row->newest);
    has_unknown_keys |= row->gap_empty_since == kNever;
    row->gap_empty_since = std::min(row->gap_empty_since, version);
  }
  std::erase_if(rows, std::mem_fn(&Row::is_known_absent));

  if (has_unknown_keys) values_.invalidate_range({begin, end});
  const bool needs_range = has_unknown_keys || rows.size() > kMaxSingleClearCount;
  if (needs_range) {
    cleared_bounds_.push_back(begin);
    cleared_bounds_.push_back(end);
    add_change(version, nullptr, get_range_change_bytes({begin, end}), Change::Kind::range);
  }
  for (Row* row : rows) {
    add_revision(*row, std::nullopt, version,
                 needs_range ? Change::Kind::covered_row : Change::Kind::row);
  }
  return true;
}

void RowTable::add_wide_clear(BytesView begin, BytesView end, Version version) {
  CIRRUS_PROBE("storage records a wide clear");
  // By their version alone, these writes would count as later than the clear.
  index_version_writes(version);
  auto& rows = version_writes_.rows;
  for (auto position = rows.lower_bound(begin); position != rows.end() && position->first < end;
       position = rows.erase(position)) {
    write_row(*position->second, std::nullopt, version);
  }

  const Span clear{{Bytes(begin), Bytes(end)}, version};
  wide_clears_.add(clear);
  values_.invalidate_range({begin, end});
  empty_spans_.insert(clear);
  for (const BytesView bound : {begin, end}) {
    wide_clear_bounds_.insert_or_assign(wide_clear_bounds_.end(), index_.find(bound)->get_key(),
                                        version);
  }
  add_change(version, nullptr, kWideClearSizeFactor * get_range_change_bytes({begin, end}),
             Change::Kind::wide_clear);
  version_writes_.written_bytes = written_bytes_;
}

void RowTable::index_version_writes(Version version) {
  if (version_writes_.version != version) version_writes_ = {version};
  for (const Change& change : changes_ | std::views::reverse) {
    if (change.version < version || change.written_bytes <= version_writes_.written_bytes) break;
    if (change.row != nullptr) version_writes_.rows.emplace(change.row->get_key(), change.row);
  }
}

// Adds the expired wide clears to `batch`, and makes the rows show them. It visits a row once,
// however many clears cover it. Returns whether it has finished.
bool RowTable::apply_wide_clears(EngineBatch& batch, size_t max_row_count) {
  size_t count = 0;
  while (const Span* clear = wide_clears_.get_expired().find_first_from(wide_clear_cursor_)) {
    const Row* end_row = index_.find(clear->range.end);
    Iterator position = index_.find_at_or_after(std::max(wide_clear_cursor_, clear->range.begin));
    for (; &*position != end_row && count < max_row_count; ++count) {
      if (count % RowPrefetcher::kCapacity == 0) gather_rows(position).prefetch_revisions();
      apply_wide_clear(*position, clear->version);
      position = is_removable_deletion(position) ? remove_row(position) : std::next(position);
    }
    wide_clear_cursor_ = position->get_key();
    if (&*position != end_row) return false;
    batch.cleared_ranges.push_back({clear->range.begin, clear->range.end});
  }
  return true;
}

void RowTable::apply_wide_clear(Row& row, Version version) {
  // A gap of at least this version also keeps the next row, the cursor's, from being evicted.
  Version& gap = row.gap_empty_since;
  gap = gap > oldest_version_ ? version : std::max(gap, version);
  row.may_be_stored = false;
  Revision*& revision = row.find_link(oldest_version_);
  if (revision != nullptr && revision->version >= version) return;
  const bool is_dirty = row.dirty_index != Row::kClean;
  if (is_dirty) subtract_dirty_bytes(count_dirty_bytes(row, *revision));
  index_.clear_revisions(revision);
  index_.push_revision(revision, version, std::nullopt);
  if (is_dirty) dirty_bytes_ += count_dirty_bytes(row, *revision);
}

}  // namespace cirrus::storage
