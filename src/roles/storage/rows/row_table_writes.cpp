// Writes of single keys and rollback of a RowTable.

#include "base/probe.h"
#include "roles/storage/rows/row_table.h"

namespace cirrus::storage {

Row& RowTable::find_or_insert(BytesView key) {
  Row* row = index_.find(key);
  return row != nullptr ? *row : *insert_after(index_.find_at_or_before(key), key);
}

// The new row splits a gap, and inherits what is known about it and about the key.
RowTable::Iterator RowTable::insert_after(Iterator previous, BytesView key) {
  const Version empty_since = previous->gap_empty_since;
  const Iterator position = index_.insert(std::next(previous), key);
  position->gap_empty_since = empty_since;
  const KnownValue cached_value = values_.take_reused_value(key);
  if (empty_since != kNever) {
    index_.push_revision(position->newest, empty_since, std::nullopt);
  } else if (cached_value.has_value()) {
    index_.push_revision(position->newest, kBaseVersion, *cached_value);
    position->use_count = Row::kReusedCount;
  }
  return position;
}

void RowTable::write(BytesView key, OptionalValue value, Version version) {
  // Each written row pays for the step that may later clear it.
  if (clear_cost_ > 0) --clear_cost_;
  write_row(find_or_insert(key), value, version);
}

void RowTable::write_row(Row& row, OptionalValue value, Version version) {
  if (!value.has_value() && row.is_known_absent()) return;
  if (value.has_value()) record_if_new(row, value->size(), version);
  add_revision(row, value, version, Change::Kind::row);
}

// Precedes each revision that may give the key a value.
void RowTable::record_if_new(const Row& row, size_t value_size, Version version) {
  const BytesView key = row.get_key();
  const Revision* newest = row.newest;
  if (newest != nullptr && newest->is_present && newest->version >= find_wide_clear(key, version)) {
    if (value_size > newest->value_size) {
      new_rows_.enlarge_row(key, newest->value_size, value_size, version);
    }
    return;
  }
  empty_spans_.exclude_key(key);
  new_rows_.add_row(key, value_size, version);
}

void RowTable::add_revision(Row& row, OptionalValue value, Version version, Change::Kind kind) {
  // The change also keeps the cached value that it supersedes in memory.
  const Revision* base = row.newest == nullptr ? nullptr : row.newest->find_base();
  const size_t superseded_bytes =
      base != nullptr && base->version <= engine_version_ ? base->value_size : 0;
  index_.push_revision(row.newest, version, value);
  add_change(version, &row, RowIndex::get_memory_bytes(row, *row.newest) + superseded_bytes, kind);
}

void RowTable::add_change(Version version, Row* row, size_t byte_count, Change::Kind kind) {
  CIRRUS_ASSERT(version > oldest_version_);
  written_bytes_ += byte_count + sizeof(Change);
  if (row != nullptr) {
    row->was_written = true;
  } else {
    window_copy_bytes_ += get_copy_bytes(byte_count + sizeof(Change));
  }
  changes_.push_back({version, row, row == nullptr ? nullptr : row->newest, written_bytes_, kind});
}

void RowTable::roll_back(Version version) {
  CIRRUS_ASSERT(version >= oldest_version_);
  empty_spans_.clear();
  wide_clears_.roll_back(version);
  version_writes_ = {};
  while (!changes_.empty() && changes_.back().version > version) {
    const Change change = changes_.back();
    changes_.pop_back();
    written_bytes_ = changes_.empty() ? expired_bytes_ : changes_.back().written_bytes;
    if (change.row != nullptr) {
      discard_above(*change.row, version);
      continue;
    }
    window_copy_bytes_ -= get_copy_bytes(change.written_bytes - written_bytes_);
    if (change.kind != Change::Kind::range) continue;
    CIRRUS_PROBE("storage rolls back a range clear");
    const Bytes end = cleared_bounds_.take_back();
    const Bytes begin = cleared_bounds_.take_back();
    for (Iterator position = index_.find_at_or_after(begin);
         position != index_.end() && position->get_key() < end; ++position) {
      discard_above(*position, version);
    }
  }
}

void RowTable::discard_above(Row& row, Version version) {
  while (row.newest != nullptr && row.newest->version > version) index_.pop_revision(row.newest);
  if (row.gap_empty_since > version) row.gap_empty_since = kNever;
}

}  // namespace cirrus::storage
