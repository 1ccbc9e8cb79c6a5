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

// Merges the engine's rows with the rows in memory, which the caller supplies in scan order. Each
// function returns whether the scan continues.
class LoadedRowMerger {
 public:
  LoadedRowMerger(const LoadedRows& loaded, const DeferredClear& deferred_clear, Version version,
                  RowVisitor visit)
      : deferred_clear_(deferred_clear),
        next_(loaded.rows.begin()),
        is_reverse_(loaded.is_reverse),
        version_(version),
        visit_(visit) {}

  // Visits the engine's rows before `limit` in scan order, which lie in the gap after `row`.
  bool visit_gap(const Row& row, BytesView limit) {
    for (; has_next() && (is_reverse_ ? next_->key > limit : next_->key < limit); ++next_) {
      if (!deferred_clear_.is_gap_empty(row, version_) && !visit_(next_->key, next_->value))
        return false;
    }
    return true;
  }

  bool visit_row(const Row& row) {
    OptionalValue value;
    if (has_next() && next_->key == row.get_key()) {
      value = next_->value;
      ++next_;
    }
    const Revision* revision = deferred_clear_.find_revision(row, version_);
    if (revision != nullptr) value = revision->get_value();
    return !value.has_value() || visit_(row.get_key(), *value);
  }

 private:
  bool has_next() const { return next_ != std::default_sentinel; }

  const DeferredClear& deferred_clear_;
  KeyValueList::Iterator next_;
  bool is_reverse_;
  Version version_;
  RowVisitor visit_;
};

}  // namespace

const Revision* RowTable::find(BytesView key, Version version) {
  if (Row* row = index_.find(key)) {
    row->record_use();
    return deferred_clear_.find_revision(*row, version);
  }
  const Row& previous = *index_.find_at_or_before(key);
  return deferred_clear_.is_gap_empty(previous, version) ? &kAbsentRevision : nullptr;
}

ScanResult RowTable::scan(BytesView begin, BytesView end, bool is_reverse, Version version,
                          RowVisitor visit) {
  if (begin >= end) return {};
  return is_reverse ? scan_reverse(begin, end, version, visit)
                    : scan_forward(begin, end, version, visit);
}

// The gap after the last row in memory is always unknown, so the loop never passes that row.
ScanResult RowTable::scan_forward(BytesView begin, BytesView end, Version version,
                                  RowVisitor visit) {
  Iterator position = index_.find_at_or_before(begin);
  prefetch_forward(position, end);
  if (position->get_key() < begin) {
    position->record_use();
    if (!deferred_clear_.is_gap_empty(*position, version))
      return make_incomplete_result(begin, end);
    ++position;
  }
  size_t deleted_row_count = 0;
  for (size_t count = 1; position->get_key() < end; ++position, ++count) {
    if (count % RowPrefetcher::kCapacity == 0) prefetch_forward(position, end);
    if (deleted_row_count == kDeletedRowsBeforeSkip) {
      position = skip_deleted_rows(position, end, version);
      if (position->get_key() >= end) return {};
    }
    Row& row = *position;
    row.record_use();
    const Revision* revision = deferred_clear_.find_revision(row, version);
    if (revision == nullptr) return make_incomplete_result(row.get_key(), end);
    deleted_row_count = revision->is_present ? 0 : deleted_row_count + 1;
    if (revision->is_present && !visit(row.get_key(), revision->get_bytes())) {
      return {.is_stopped = true};
    }
    if (deferred_clear_.is_gap_empty(row, version)) continue;
    if (is_last_possible_key(row.get_key(), end)) return {};
    return make_incomplete_result(get_key_after(row.get_key()), end);
  }
  position->record_use();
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

// Returns the first row at or after `position` that is not part of a run of old deletions, and
// records the run so that the next scan crosses it in one step.
RowTable::Iterator RowTable::skip_deleted_rows(Iterator position, BytesView end, Version version) {
  EmptySpans::Span run{{Bytes(position->get_key()), {}}, kBaseVersion};
  size_t step_count = 0;
  for (; position->get_key() < end; ++step_count) {
    if (const auto* span = empty_spans_.find(position->get_key(), version)) {
      const Iterator last = index_.find_at_or_before(span->range.end);
      if (last != position) {
        CIRRUS_PROBE("storage skips a span of deleted rows");
        run.range.begin = std::min(run.range.begin, span->range.begin);
        run.since_version = std::max(run.since_version, span->since_version);
        position = last;
        continue;
      }
    }
    const Row& row = *position;
    if (!row.is_known_absent()) break;
    const Version empty_since = std::max(row.newest->version, row.gap_empty_since);
    if (empty_since > version - kSpanAge) break;
    run.since_version = std::max(run.since_version, empty_since);
    ++position;
  }
  if (step_count >= kDeletedRowsBeforeSkip) {
    run.range.end = position->get_key();
    empty_spans_.insert(run);
  }
  return position;
}

ScanResult RowTable::scan_reverse(BytesView begin, BytesView end, Version version,
                                  RowVisitor visit) {
  Iterator position = index_.find_at_or_after(end);
  if (position != index_.end()) position->record_use();
  size_t deleted_row_count = 0;
  size_t count = 0;
  for (BytesView upper = end; upper > begin; upper = position->get_key()) {
    if (count++ % RowPrefetcher::kCapacity == 0) prefetch_reverse(position, begin);
    Row& row = *(--position);
    row.record_use();
    if (!deferred_clear_.is_gap_empty(row, version) &&
        !is_last_possible_key(row.get_key(), upper)) {
      return make_incomplete_result(begin, upper);
    }
    if (row.get_key() < begin) break;
    const Revision* revision = deferred_clear_.find_revision(row, version);
    if (revision == nullptr) return make_incomplete_result(begin, upper);
    if (revision->is_present && !visit(row.get_key(), revision->get_bytes())) {
      return {.is_stopped = true};
    }
    deleted_row_count = revision->is_present ? 0 : deleted_row_count + 1;
    if (deleted_row_count < kDeletedRowsBeforeSkip) continue;
    if (const auto* span = empty_spans_.find(row.get_key(), version)) {
      position = index_.find_at_or_after(span->range.begin);
    }
  }
  return {};
}

bool RowTable::scan_loaded(const LoadedRows& loaded, Version version, RowVisitor visit) const {
  const BytesView begin = loaded.range.begin;
  const BytesView end = loaded.range.end;
  LoadedRowMerger merger(loaded, deferred_clear_, version, visit);
  if (loaded.is_reverse) {
    Iterator position = index_.find_at_or_after(end);
    do {
      const Row& row = *(--position);
      if (!merger.visit_gap(row, row.get_key())) return true;
      if (row.get_key() >= begin && !merger.visit_row(row)) return true;
    } while (position->get_key() > begin);
    return false;
  }
  Iterator position = index_.find_at_or_before(begin);
  while (position != index_.end() && position->get_key() < end) {
    const Row& row = *position;
    ++position;
    if (row.get_key() >= begin && !merger.visit_row(row)) return true;
    if (!merger.visit_gap(row, position == index_.end() ? end : position->get_key())) return true;
  }
  return false;
}

}  // namespace cirrus::storage
