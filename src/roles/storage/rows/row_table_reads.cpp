// Point reads and scans of a RowTable.

#include <algorithm>

#include "base/probe.h"
#include "roles/storage/rows/row_table.h"

namespace cirrus::storage {
namespace {

// A scan looks for an empty span after stepping over this many consecutive deleted rows.
constexpr size_t kDeletedRowsBeforeSkip = 16;

// A span covers only deletions that are this much older than the scan that records it, so that
// concurrent scans at slightly older versions can use it.
constexpr Version kSpanAge = kVersionsPerSecond / 200;

// Whether no key can exist in (key, end).
bool is_last_possible_key(BytesView key, BytesView end) {
  return KeyRangeView{key, end}.is_single_key();
}

ScanResult make_incomplete_result(BytesView begin, BytesView end) {
  return {.remaining_range = KeyRange{Bytes(begin), Bytes(end)}};
}

ScanResult make_paused_result(BytesView begin, BytesView end) {
  CIRRUS_PROBE("a scan pauses at its step limit");
  return {.is_paused = true, .remaining_range = KeyRange{Bytes(begin), Bytes(end)}};
}

// What a reader sees of a row under a wide clear. The engine has no revision of its version.
constexpr Revision kClearedRevision{.version = kNever};

}  // namespace

// Merges the engine's rows with the rows in memory, which the caller supplies in scan order. Each
// function returns whether the scan continues.
class RowTable::LoadedRowMerger {
 public:
  LoadedRowMerger(RowTable& table, const LoadedRows& loaded, Version version, RowVisitor visit)
      : table_(table),
        loaded_(loaded),
        next_(loaded.rows.begin()),
        version_(version),
        visit_(visit) {}

  // Visits the engine's rows before `limit` in scan order, which lie in the gap after `row`.
  bool visit_gap(const Row& row, BytesView limit) {
    for (; has_next() && (loaded_.is_reverse ? next_->key > limit : next_->key < limit); ++next_) {
      if (!is_gap_cleared(row) && !visit(next_->key, next_->value)) return false;
    }
    return true;
  }

  bool visit_row(const Row& row) {
    OptionalValue value;
    if (has_next() && next_->key == row.get_key()) {
      value = next_->value;
      ++next_;
    }
    const Revision* revision = table_.find_revision(row, version_);
    if (revision != nullptr && revision->version > loaded_.engine_version) {
      value = apply_revision(*revision, value);
    }
    if (value.has_value()) return visit(row.get_key(), *value);
    // After an operand, a write would not know that it creates the key.
    if (row.newest != nullptr && (row.newest->version > version_ || row.newest->is_operand())) {
      stays_empty_ = false;
    }
    ++table_.step_count_;
    return true;
  }

  bool stays_empty() const { return stays_empty_; }

 private:
  bool visit(BytesView key, BytesView value) {
    stays_empty_ = false;
    return visit_(key, value);
  }

  bool has_next() const { return next_ != std::default_sentinel; }

  bool is_gap_cleared(const Row& row) {
    return (row.gap_empty_since > loaded_.engine_version && row.gap_empty_since <= version_) ||
           table_.find_wide_clear(row.get_key(), version_) != kBaseVersion;
  }

  OptionalValue apply_revision(const Revision& revision, OptionalValue stored_value) {
    const Revision* base = revision.find_base();
    if (base != nullptr && base->version > loaded_.engine_version)
      return *table_.get_value(&revision);
    table_.computed_value_ = table_.list_operands(revision, loaded_.engine_version)
                                 .apply_to(std::optional<Bytes>(stored_value));
    return table_.computed_value_;
  }

  RowTable& table_;
  const LoadedRows& loaded_;
  KeyValueList::Iterator next_;
  Version version_;
  RowVisitor visit_;
  bool stays_empty_ = true;
};

// Returns null if the row has no revision at `version`.
const Revision* RowTable::find_revision(const Row& row, Version version) {
  const Revision* revision = row.newest;
  for (; revision != nullptr && revision->version > version; ++step_count_) {
    revision = revision->older;
  }
  const Version write_version = revision == nullptr ? kBaseVersion : revision->version;
  return find_wide_clear(row.get_key(), version) > write_version ? &kClearedRevision : revision;
}

// Whether the gap between `row` and the next row in memory is known to have no key.
bool RowTable::is_gap_empty(const Row& row, Version version) {
  return row.gap_empty_since <= version || find_wide_clear(row.get_key(), version) != kBaseVersion;
}

KnownValue RowTable::find(BytesView key, Version version) {
  if (Row* row = index_.find(key)) {
    row->record_use();
    return get_value(find_revision(*row, version));
  }
  if (const KnownValue value = values_.find(key)) return value;
  const Row& previous = *index_.find_at_or_before(key);
  return get_value(is_gap_empty(previous, version) ? &kClearedRevision : nullptr);
}

uint64_t RowTable::estimate_new_bytes(const KeyRange& range) {
  uint64_t byte_count = 0;
  for (const auto& [key, entry] : new_rows_.find_entries(range)) {
    const Row* row = index_.find(key);
    const Revision* revision = row == nullptr ? nullptr : find_revision(*row, kNever);
    if (revision != nullptr && revision->is_present) byte_count += entry.represented_bytes;
  }
  return byte_count;
}

ScanResult RowTable::scan(BytesView begin, BytesView end, bool is_reverse, Version version,
                          size_t max_step_count, RowVisitor visit) {
  const uint64_t step_limit = step_count_ + max_step_count;
  for (KeyRange remaining; begin < end; begin = remaining.begin, end = remaining.end) {
    ScanResult result = is_reverse ? scan_reverse(begin, end, version, step_limit, visit)
                                   : scan_forward(begin, end, version, step_limit, visit);
    if (!result.remaining_range.has_value() || result.is_paused ||
        !empty_spans_.trim_range(*result.remaining_range, is_reverse, version)) {
      return result;
    }
    remaining = *std::move(result.remaining_range);
  }
  return {};
}

// The gap after the last row in memory is always unknown, so the loop never passes that row.
ScanResult RowTable::scan_forward(BytesView begin, BytesView end, Version version,
                                  uint64_t step_limit, RowVisitor visit) {
  Iterator position = index_.find_at_or_before(begin);
  prefetch_forward(position, end);
  if (position->get_key() < begin) {
    position->record_scan();
    if (!is_gap_empty(*position, version)) return make_incomplete_result(begin, end);
    ++position;
  }
  size_t deleted_row_count = 0;
  for (size_t count = 1; position->get_key() < end; ++position, ++count) {
    if (count % RowPrefetcher::kCapacity == 0) prefetch_forward(position, end);
    if (deleted_row_count == kDeletedRowsBeforeSkip) {
      position = skip_deleted_rows(position, end, version, step_limit);
      if (position->get_key() >= end) return {};
      deleted_row_count = 0;
    }
    Row& row = *position;
    if (step_count_ > step_limit && count > 1) return make_paused_result(row.get_key(), end);
    row.record_scan();
    const KnownValue value = get_value(find_revision(row, version));
    if (!value.has_value()) return make_incomplete_result(row.get_key(), end);
    if (value->has_value()) {
      if (!visit(row.get_key(), **value)) return {.is_stopped = true};
      deleted_row_count = 0;
    } else {
      ++deleted_row_count;
      ++step_count_;
    }
    if (is_gap_empty(row, version)) continue;
    if (is_last_possible_key(row.get_key(), end)) return {};
    return make_incomplete_result(get_key_after(row.get_key()), end);
  }
  position->record_scan();
  return {};
}

RowPrefetcher RowTable::gather_rows(Iterator position) const {
  RowPrefetcher prefetcher;
  for (; !prefetcher.is_full() && position != index_.end(); ++position) {
    prefetcher.add_row(&*position);
  }
  return prefetcher;
}

void RowTable::prefetch_forward(Iterator position, BytesView end) const {
  RowPrefetcher prefetcher = gather_rows(position);
  prefetcher.discard_last_while([&](BytesView key) { return key >= end; });
  prefetcher.prefetch_values();
}

void RowTable::prefetch_reverse(Iterator position, BytesView begin) const {
  RowPrefetcher prefetcher;
  while (!prefetcher.is_full() && position != index_.begin()) prefetcher.add_row(&*--position);
  prefetcher.discard_last_while([&](BytesView key) { return key < begin; });
  prefetcher.prefetch_values();
}

// Returns a version from which on neither `row` nor its gap has a key, or kNever. It ignores the
// wide clears above `version`.
Version RowTable::find_empty_version(const Row& row, Version version) {
  const Version write_version = row.newest == nullptr ? kBaseVersion : row.newest->version;
  const Version clear_version = find_wide_clear(row.get_key(), version);
  if (clear_version > write_version) return clear_version;
  if (!row.is_known_absent()) return kNever;
  return clear_version == kBaseVersion ? std::max(write_version, row.gap_empty_since)
                                       : write_version;
}

// Returns the first row at or after `position` that is not part of a run of old deletions, and
// records the run so that the next scan crosses it in one step.
RowTable::Iterator RowTable::skip_deleted_rows(Iterator position, BytesView end, Version version,
                                               uint64_t step_limit) {
  Span run{{Bytes(position->get_key()), {}}, kBaseVersion};
  const uint64_t first_step = step_count_;
  for (; position->get_key() < end && step_count_ <= step_limit; ++step_count_) {
    if (step_count_ % RowPrefetcher::kCapacity == 0) gather_rows(position).prefetch_revisions();
    if (const auto* span = empty_spans_.find(position->get_key(), version)) {
      const Iterator last = index_.find_at_or_before(span->range.end);
      if (last != position) {
        CIRRUS_PROBE("storage skips a span of deleted rows");
        run.range.begin = std::min(run.range.begin, span->range.begin);
        run.version = std::max(run.version, span->version);
        position = last;
        continue;
      }
    }
    const Version empty_since = find_empty_version(*position, version);
    if (empty_since > version - kSpanAge) break;
    run.version = std::max(run.version, empty_since);
    ++position;
  }
  if (step_count_ - first_step >= kDeletedRowsBeforeSkip) {
    run.range.end = position->get_key();
    empty_spans_.insert(run);
  }
  return position;
}

// Likewise for the rows before `position`. Returns the first row of the run.
RowTable::Iterator RowTable::skip_deleted_rows_in_reverse(Iterator position, BytesView begin,
                                                          Version version, uint64_t step_limit) {
  Span run{{{}, Bytes(position->get_key())}, kBaseVersion};
  const uint64_t first_step = step_count_;
  for (; position->get_key() > begin && step_count_ <= step_limit; ++step_count_) {
    if (const auto* span = empty_spans_.find_before(position->get_key(), version)) {
      const Iterator first = index_.find_at_or_after(span->range.begin);
      if (first != position) {
        CIRRUS_PROBE("a reverse scan skips a span of deleted rows");
        run.range.end = std::max(run.range.end, span->range.end);
        run.version = std::max(run.version, span->version);
        position = first;
        continue;
      }
    }
    const Version empty_since = find_empty_version(*std::prev(position), version);
    if (empty_since > version - kSpanAge) break;
    run.version = std::max(run.version, empty_since);
    --position;
  }
  if (step_count_ - first_step >= kDeletedRowsBeforeSkip) {
    run.range.begin = position->get_key();
    empty_spans_.insert(run);
  }
  return position;
}

ScanResult RowTable::scan_reverse(BytesView begin, BytesView end, Version version,
                                  uint64_t step_limit, RowVisitor visit) {
  Iterator position = index_.find_at_or_after(end);
  if (position != index_.end()) position->record_scan();
  size_t deleted_row_count = 0;
  size_t count = 0;
  for (BytesView upper = end; upper > begin; upper = position->get_key()) {
    if (step_count_ > step_limit) return make_paused_result(begin, upper);
    if (count++ % RowPrefetcher::kCapacity == 0) prefetch_reverse(position, begin);
    Row& row = *(--position);
    row.record_scan();
    if (!is_gap_empty(row, version) && !is_last_possible_key(row.get_key(), upper)) {
      return make_incomplete_result(begin, upper);
    }
    if (row.get_key() < begin) break;
    const KnownValue value = get_value(find_revision(row, version));
    if (!value.has_value()) return make_incomplete_result(begin, upper);
    if (value->has_value()) {
      if (!visit(row.get_key(), **value)) return {.is_stopped = true};
      deleted_row_count = 0;
      continue;
    }
    ++step_count_;
    if (++deleted_row_count < kDeletedRowsBeforeSkip) continue;
    position = skip_deleted_rows_in_reverse(position, begin, version, step_limit);
    deleted_row_count = 0;
  }
  return {};
}

ScanResult RowTable::scan_loaded(const LoadedRows& loaded, Version version, size_t max_step_count,
                                 RowVisitor visit) {
  LoadedRowMerger merger(*this, loaded, version, visit);
  ScanResult result = merge_loaded_rows(merger, loaded, step_count_ + max_step_count);
  result.stays_empty = merger.stays_empty();
  return result;
}

ScanResult RowTable::merge_loaded_rows(LoadedRowMerger& merger, const LoadedRows& loaded,
                                       uint64_t step_limit) {
  const BytesView begin = loaded.range.begin;
  const BytesView end = loaded.range.end;
  size_t count = 0;
  if (loaded.is_reverse) {
    Iterator position = index_.find_at_or_after(end);
    do {
      if (step_count_ > step_limit) return make_paused_result(begin, position->get_key());
      if (count++ % RowPrefetcher::kCapacity == 0) prefetch_reverse(position, begin);
      const Row& row = *(--position);
      if (!merger.visit_gap(row, row.get_key())) return {.is_stopped = true};
      if (row.get_key() >= begin && !merger.visit_row(row)) return {.is_stopped = true};
    } while (position->get_key() > begin);
    return {};
  }
  Iterator position = index_.find_at_or_before(begin);
  while (position != index_.end() && position->get_key() < end) {
    const Row& row = *position;
    if (step_count_ > step_limit) return make_paused_result(row.get_key(), end);
    if (++count % RowPrefetcher::kCapacity == 0) prefetch_forward(position, end);
    ++position;
    const BytesView gap_end = position == index_.end() ? end : position->get_key();
    if (row.get_key() >= begin && !merger.visit_row(row)) return {.is_stopped = true};
    if (!merger.visit_gap(row, gap_end)) return {.is_stopped = true};
  }
  return {};
}

}  // namespace cirrus::storage
