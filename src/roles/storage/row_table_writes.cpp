// Writes, rollback and persistence of a RowTable.

#include <algorithm>

#include "base/probe.h"
#include "roles/storage/row_table.h"

namespace cirrus::storage {
namespace {

// The engine receives a range clear with at most this many keys, all in memory, as single clears,
// because each range tombstone slows its reads.
constexpr size_t kMaxSingleClearCount = 64;

}  // namespace

Row& RowTable::find_or_insert(BytesView key) {
  Row* row = index_.find(key);
  return row != nullptr ? *row : *insert_after(index_.find_at_or_before(key), key)->row;
}

// The new row splits a gap, and inherits what is known about it.
RowTable::Iterator RowTable::insert_after(Iterator previous, BytesView key) {
  const Version empty_since = previous->row->gap_empty_since;
  const Iterator position = index_.insert(std::next(previous), key);
  position->row->gap_empty_since = empty_since;
  if (empty_since != kNever) index_.push_revision(position->row->newest, empty_since, std::nullopt);
  return position;
}

void RowTable::write(BytesView key, OptionalValue value, Version version) {
  Row& row = find_or_insert(key);
  if (row.newest == nullptr || !row.newest->is_present) {
    if (value.has_value()) empty_spans_.exclude_key(key);
    if (!value.has_value() && row.newest != nullptr) return;
  }
  add_revision(row, value, version, Change::Kind::row);
}

void RowTable::add_revision(Row& row, OptionalValue value, Version version, Change::Kind kind) {
  index_.push_revision(row.newest, version, value);
  add_change(version, &row,
             RowIndex::get_row_memory_bytes(row.key_size) +
                 RowIndex::get_revision_memory_bytes(row.newest->value_size),
             kind);
}

void RowTable::add_change(Version version, Row* row, size_t byte_count, Change::Kind kind) {
  CIRRUS_ASSERT(version > oldest_version_);
  written_bytes_ += byte_count + sizeof(Change);
  changes_.push_back({version, row, written_bytes_, kind});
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
  for (size_t count = 0; position->row != end_row && count < max_row_count; ++count, ++position) {
    Row& row = *position->row;
    if (!row.is_known_absent()) live_rows.push_back(&row);
    has_unknown_keys |= row.gap_empty_since == kNever;
    row.gap_empty_since = std::min(row.gap_empty_since, version);
  }

  const BytesView cleared_end = position->get_key();
  const bool needs_range = has_unknown_keys || live_rows.size() > kMaxSingleClearCount;
  if (needs_range) {
    cleared_ranges_.push_back({Bytes(begin), Bytes(cleared_end)});
    add_change(version, nullptr, 2 * RowIndex::get_row_memory_bytes(begin.size() + end.size()),
               Change::Kind::range);
  }
  for (Row* row : live_rows) {
    add_revision(*row, std::nullopt, version,
                 needs_range ? Change::Kind::covered_row : Change::Kind::row);
  }
  return position->row == end_row ? std::nullopt : std::optional(Bytes(cleared_end));
}

void RowTable::roll_back(Version version) {
  CIRRUS_ASSERT(version >= oldest_version_);
  empty_spans_.clear();
  for (; !changes_.empty() && changes_.back().version > version; changes_.pop_back()) {
    if (changes_.back().kind != Change::Kind::range) {
      discard_above(*changes_.back().row, version);
      continue;
    }
    CIRRUS_PROBE("storage rolls back a range clear");
    const KeyRange& range = cleared_ranges_.back();
    for (Iterator position = index_.find_at_or_after(range.begin);
         position != index_.end() && position->get_key() < range.end; ++position) {
      discard_above(*position->row, version);
    }
    cleared_ranges_.pop_back();
  }
  written_bytes_ = changes_.empty() ? collected_bytes_ : changes_.back().written_bytes;
}

void RowTable::discard_above(Row& row, Version version) {
  while (row.newest != nullptr && row.newest->version > version) index_.pop_revision(row.newest);
  if (row.gap_empty_since > version) row.gap_empty_since = kNever;
}

void RowTable::begin_batch(Version version) {
  CIRRUS_ASSERT(engine_version_ == oldest_version_ && version > oldest_version_);
  oldest_version_ = version;
  ++batch_number_;
}

bool RowTable::collect_batch(EngineBatch& batch, size_t max_change_count) {
  if (batch.row_owner == nullptr) {
    batch.row_owner = shared_index_;
    const auto end = std::ranges::upper_bound(changes_, oldest_version_, {}, &Change::version);
    batch.rows.reserve(batch.rows.size() + (end - changes_.begin()));
  }
  for (size_t count = 0; count < max_change_count; ++count, changes_.pop_front()) {
    if (changes_.empty() || changes_.front().version > oldest_version_) return true;
    if (count % RowPrefetcher::kCapacity == 0) prefetch_changes();
    const Change& change = changes_.front();
    collected_bytes_ = change.written_bytes;
    if (change.kind == Change::Kind::range) {
      batch.cleared_ranges.push_back(std::move(cleared_ranges_.front()));
      cleared_ranges_.pop_front();
    } else if (change.row->batch_number != batch_number_) {
      collect_row(change, batch);
    }
  }
  return false;
}

void RowTable::prefetch_changes() const {
  RowPrefetcher prefetcher;
  const size_t count = std::min(changes_.size(), RowPrefetcher::kCapacity);
  for (size_t index = 0; index < count; ++index) prefetcher.add_row(changes_[index].row);
  prefetcher.prefetch_previous_revisions();
}

// Adds the row's value at oldest_version_ to `batch`, and frees the revisions before that value.
void RowTable::collect_row(const Change& change, EngineBatch& batch) {
  Row& row = *change.row;
  row.batch_number = batch_number_;
  Revision& revision = *row.find_revision(oldest_version_);
  if (revision.is_present) {
    batch.rows.push_back({MutationType::set, row.get_key(), revision.get_bytes()});
  } else {
    const Revision* stored = revision.older;
    while (stored != nullptr && stored->version > engine_version_) stored = stored->older;
    const bool may_be_stored = stored == nullptr || stored->is_present;
    if (may_be_stored && change.kind == Change::Kind::row) {
      batch.rows.push_back({MutationType::clear, row.get_key(), {}});
    }
    deleted_keys_.push_back({oldest_version_, Bytes(row.get_key())});
  }
  index_.clear_revisions(revision.older);
}

void RowTable::finish_batch() {
  engine_version_ = oldest_version_;
  persisted_bytes_ = collected_bytes_;
}

Version RowTable::find_version_at_bytes(uint64_t byte_count) const {
  const auto position = std::partition_point(
      changes_.begin(), changes_.end(),
      [&](const Change& change) { return change.written_bytes < persisted_bytes_ + byte_count; });
  return position == changes_.end() ? kNever : position->version;
}

}  // namespace cirrus::storage
