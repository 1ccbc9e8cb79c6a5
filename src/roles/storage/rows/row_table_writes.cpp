// Writes and rollback of a RowTable.

#include <algorithm>
#include <ranges>

#include "base/probe.h"
#include "roles/storage/rows/row_table.h"

namespace cirrus::storage {
namespace {

// The engine receives a range clear with at most this many keys, all in memory, as single clears,
// because each range tombstone slows its reads.
constexpr size_t kMaxSingleClearCount = 64;

}  // namespace

Row& RowTable::find_or_insert(BytesView key) {
  Row* row = index_.find(key);
  return row != nullptr ? *row : *insert_after(index_.find_at_or_before(key), key);
}

// The new row splits a gap, and inherits what is known about it.
RowTable::Iterator RowTable::insert_after(Iterator previous, BytesView key) {
  const Version empty_since = previous->gap_empty_since;
  const Iterator position = index_.insert(std::next(previous), key);
  position->gap_empty_since = empty_since;
  if (empty_since != kNever) index_.push_revision(position->newest, empty_since, std::nullopt);
  return position;
}

void RowTable::write(BytesView key, OptionalValue value, Version version) {
  Row& row = find_or_insert(key);
  if (deferred_clear_.covers(key, version)) apply_deferred_clear(row);
  if (row.newest == nullptr || !row.newest->is_present) {
    if (value.has_value()) empty_spans_.exclude_key(key);
    if (!value.has_value() && row.newest != nullptr) return;
  }
  add_revision(row, value, version, Change::Kind::row);
}

void RowTable::add_revision(Row& row, OptionalValue value, Version version, Change::Kind kind) {
  add_change(version, &row, push_revision(row, value, version), kind);
}

// Returns the bytes that the revision keeps in memory.
size_t RowTable::push_revision(Row& row, OptionalValue value, Version version) {
  // The change also keeps the revision that it supersedes in memory.
  const bool is_first_change = row.newest != nullptr && row.newest->version <= engine_version_;
  const size_t superseded_bytes = is_first_change ? row.newest->value_size : 0;
  index_.push_revision(row.newest, version, value);
  return RowIndex::get_memory_bytes(row, *row.newest) + superseded_bytes;
}

void RowTable::add_change(Version version, Row* row, size_t byte_count, Change::Kind kind) {
  CIRRUS_ASSERT(version > oldest_version_);
  written_bytes_ += byte_count + sizeof(Change);
  changes_.push_back({version, row, row == nullptr ? nullptr : row->newest, written_bytes_, kind});
}

void RowTable::add_range_change(BytesView begin, BytesView end, Version version) {
  cleared_ranges_.push_back({{Bytes(begin), Bytes(end)}});
  add_change(version, nullptr, get_range_change_bytes(cleared_ranges_.back().range),
             Change::Kind::range);
}

size_t RowTable::get_range_change_bytes(const KeyRange& range) {
  return 2 * RowIndex::get_row_memory_bytes(range.begin.size() + range.end.size());
}

std::optional<Bytes> RowTable::clear_range(BytesView begin, BytesView end, Version version,
                                           size_t max_row_count) {
  if (begin >= end) return std::nullopt;
  if (const auto* span = empty_spans_.find(begin, version); span != nullptr) {
    if (span->range.end >= end) return std::nullopt;
    return span->range.end;
  }
  find_or_insert(begin);
  const Row* end_row = &find_or_insert(end);

  std::vector<Row*> live_rows;
  bool has_unknown_keys = false;
  Iterator position = index_.find_at_or_after(begin);
  for (size_t count = 0; &*position != end_row && count < max_row_count; ++count, ++position) {
    if (count % RowPrefetcher::kCapacity == 0) gather_rows(position).prefetch_revisions();
    Row& row = *position;
    if (!row.is_known_absent()) live_rows.push_back(&row);
    has_unknown_keys |= row.gap_empty_since == kNever;
    row.gap_empty_since = std::min(row.gap_empty_since, version);
  }

  const BytesView cleared_end = position->get_key();
  const bool needs_range = has_unknown_keys || live_rows.size() > kMaxSingleClearCount;
  if (needs_range) add_range_change(begin, cleared_end, version);
  for (Row* row : live_rows) {
    add_revision(*row, std::nullopt, version,
                 needs_range ? Change::Kind::covered_row : Change::Kind::row);
  }
  return &*position == end_row ? std::nullopt : std::optional(Bytes(cleared_end));
}

void RowTable::defer_clear(BytesView begin, BytesView end, Version version) {
  CIRRUS_ASSERT(begin < end && !deferred_clear_.is_pending());
  find_or_insert(begin);
  find_or_insert(end);
  add_range_change(begin, end, version);
  deferred_range_ = &cleared_ranges_.back();
  deferred_clear_ = {deferred_range_->range, version};
  // By their version alone, these writes would count as later than the clear.
  for (const Change& change : changes_ | std::views::reverse) {
    if (change.version < version) break;
    if (change.row == nullptr || change.row->is_known_absent()) continue;
    if (deferred_clear_.covers(change.row->get_key(), version)) add_deferred_change(*change.row);
  }
}

bool RowTable::continue_deferred_clear(size_t max_row_count) {
  if (!deferred_clear_.is_pending()) return true;
  KeyRange& range = deferred_clear_.range;
  const Row* end_row = index_.find(range.end);
  Iterator position = index_.find_at_or_after(range.begin);
  for (size_t count = 0; &*position != end_row && count < max_row_count; ++count, ++position) {
    if (count % RowPrefetcher::kCapacity == 0) gather_rows(position).prefetch_revisions();
    apply_deferred_clear(*position);
    position->gap_empty_since = std::min(position->gap_empty_since, deferred_clear_.version);
  }
  range.begin = position->get_key();
  if (range.is_empty()) deferred_clear_ = {};
  return !deferred_clear_.is_pending();
}

void RowTable::apply_deferred_clear(Row& row) {
  const bool is_applied = row.newest != nullptr && row.newest->version >= deferred_clear_.version;
  if (!is_applied && !row.is_known_absent()) add_deferred_change(row);
}

// The bytes count towards the newest change, which keeps the running totals in order.
void RowTable::add_deferred_change(Row& row) {
  const Version version = deferred_clear_.version;
  written_bytes_ += push_revision(row, std::nullopt, version) + sizeof(Change);
  changes_.back().written_bytes = written_bytes_;
  deferred_changes_.push_back({version, &row, row.newest, 0, Change::Kind::covered_row});
  ++deferred_range_->deferred_change_count;
}

void RowTable::roll_back(Version version) {
  CIRRUS_ASSERT(version >= oldest_version_);
  empty_spans_.clear();
  if (deferred_clear_.version > version) deferred_clear_ = {};
  for (; !changes_.empty() && changes_.back().version > version; changes_.pop_back()) {
    if (changes_.back().kind != Change::Kind::range) {
      discard_above(*changes_.back().row, version);
      continue;
    }
    CIRRUS_PROBE("storage rolls back a range clear");
    const auto& [range, deferred_change_count] = cleared_ranges_.back();
    deferred_changes_.resize(deferred_changes_.size() - deferred_change_count);
    for (Iterator position = index_.find_at_or_after(range.begin);
         position != index_.end() && position->get_key() < range.end; ++position) {
      discard_above(*position, version);
    }
    cleared_ranges_.pop_back();
  }
  written_bytes_ = changes_.empty() ? expired_bytes_ : changes_.back().written_bytes;
}

void RowTable::discard_above(Row& row, Version version) {
  while (row.newest != nullptr && row.newest->version > version) index_.pop_revision(row.newest);
  if (row.gap_empty_since > version) row.gap_empty_since = kNever;
}

}  // namespace cirrus::storage
