#include "roles/storage/native/writes/batch_writer.h"

#include "base/probe.h"
#include "base/range_union.h"
#include "roles/storage/native/reads/range_scan.h"

namespace cirrus::native_engine {
namespace {

// This many deletions without a surviving row between them become one cleared range, which a scan
// passes in one step. After each failure the search skips more deletions, up to the second count.
constexpr size_t kMinAdjacentDeletionCount = 64;
constexpr size_t kMaxSkippedDeletionCount = 4096;

// Returns the first key from that of `deletions.front()` on, up to `end_key`, that may have a row
// after the deletions.
Bytes find_surviving_key(RunSpan runs, MutationSpan deletions, BytesView end_key) {
  const BytesView begin_key = deletions.front().key;
  Bytes surviving_key(end_key);
  const Result<KeyRange> unread =
      scan_runs(runs, {{begin_key, end_key}}, [&](BytesView key, BytesView /*value*/) {
        while (!deletions.empty() && deletions.front().key < key) deletions = deletions.subspan(1);
        if (!deletions.empty() && deletions.front().key == key) return true;
        surviving_key = key;
        return false;
      });
  if (!unread.is_ok()) return Bytes(begin_key);
  return unread->is_empty() ? surviving_key : unread->begin;
}

// Moves the deletions that a cleared range can replace into `ranges`, and returns the other rows.
std::vector<MutationSpan> replace_adjacent_deletions(RunSpan runs, MutationSpan rows,
                                                     KeyRangeList& ranges) {
  std::vector<MutationSpan> remainder;
  auto unreplaced = rows.begin();
  size_t skipped_count = kMinAdjacentDeletionCount;
  const auto is_deletion = [](const MutationView& row) { return row.type == MutationType::clear; };
  for (auto last = rows.begin(); last != rows.end();) {
    auto first = std::find_if(last, rows.end(), is_deletion);
    last = std::find_if_not(first, rows.end(), is_deletion);
    while (last - first >= static_cast<ptrdiff_t>(kMinAdjacentDeletionCount)) {
      const Bytes end_key =
          find_surviving_key(runs, {first, last}, last == rows.end() ? kEngineKeyEnd : last->key);
      const auto next = std::ranges::lower_bound(first, last, end_key, {}, &MutationView::key);
      if (next - first < static_cast<ptrdiff_t>(kMinAdjacentDeletionCount)) {
        first += std::min(last - first, static_cast<ptrdiff_t>(skipped_count));
        skipped_count = std::min(2 * skipped_count, kMaxSkippedDeletionCount);
        continue;
      }
      CIRRUS_PROBE("engine replaces adjacent deletions by a cleared range");
      ranges.push_back({first->key, end_key});
      remainder.emplace_back(unreplaced, first);
      unreplaced = first = next;
      skipped_count = kMinAdjacentDeletionCount;
    }
  }
  remainder.emplace_back(unreplaced, rows.end());
  return remainder;
}

// Whether to cut `range` out of all runs, which frees whole tables at once but adds slices to the
// manifest, instead of storing it in the new run.
bool is_wide_range(RunSpan runs, KeyRangeView range, const Layout& layout) {
  const auto is_inside = [&](const Slice& slice) {
    return range.begin <= slice.begin && slice.end <= range.end;
  };
  return std::ranges::any_of(runs,
                             [&](const auto& run) {
                               return std::ranges::any_of(run->list_intersecting_slices(range),
                                                          is_inside);
                             }) ||
         sum_section_weights(runs, range) >
             std::max(layout.table_bytes / 8, 2 * layout.section_bytes);
}

EntryKind get_entry_kind(MutationType type) {
  if (type == MutationType::set) return EntryKind::value;
  return type == MutationType::merge ? EntryKind::operands : EntryKind::key_only;
}

uint64_t count_row_bytes(const std::vector<MutationSpan>& row_spans) {
  uint64_t byte_count = 0;
  for (const MutationSpan rows : row_spans) {
    for (const MutationView& row : rows) byte_count += row.key.size() + row.value.size();
  }
  return byte_count;
}

Status write_entries(RunWriter& writer, const std::vector<MutationSpan>& row_spans,
                     std::span<const KeyRangeView> ranges) {
  constexpr size_t kPrefetchDistance = 8;
  for (const MutationSpan rows : row_spans) {
    for (size_t index = 0; index < rows.size(); ++index) {
      const MutationView& later_row = rows[std::min(index + kPrefetchDistance, rows.size() - 1)];
      __builtin_prefetch(later_row.key.data());
      prefetch_bytes(later_row.value.data(), later_row.value.size());
      const MutationView& row = rows[index];
      for (; !ranges.empty() && ranges.front().begin <= row.key; ranges = ranges.subspan(1)) {
        CIRRUS_RETURN_IF_ERROR(writer.add_cleared_range(ranges.front()));
      }
      const BytesView value = row.type == MutationType::clear ? BytesView() : row.value;
      CIRRUS_RETURN_IF_ERROR(writer.add_row(get_entry_kind(row.type), row.key, value));
    }
  }
  for (const KeyRangeView& range : ranges) CIRRUS_RETURN_IF_ERROR(writer.add_cleared_range(range));
  return writer.finish_run(kEngineKeyEnd);
}

}  // namespace

Status write_batch_run(TableStore& store, MutationSpan batch, WriteGate gate) {
  const std::shared_ptr<const RunSet> older = store.get_current();
  const Layout layout = store.get_layout(*older);
  std::vector<KeyRangeView> ranges;
  for (; !batch.empty() && batch[0].type == MutationType::clear_range; batch = batch.subspan(1)) {
    const KeyRangeView range{batch[0].key, std::min(batch[0].value, kEngineKeyEnd)};
    if (range.begin < range.end) ranges.push_back(range);
  }
  if (ranges.empty() && batch.empty()) return {};
  KeyRangeList deleted_ranges;
  const std::vector<MutationSpan> rows =
      replace_adjacent_deletions(older->get_runs(), batch, deleted_ranges);
  for (const KeyRangeView& range : deleted_ranges) ranges.push_back(range);

  std::vector<KeyRangeView> wide_ranges;
  std::vector<KeyRangeView> narrow_ranges;
  for (const KeyRangeView& range : merge_ranges(std::move(ranges))) {
    (is_wide_range(older->get_runs(), range, layout) ? wide_ranges : narrow_ranges)
        .push_back(range);
  }
  RunSet remaining = *older;
  remaining.remove_from_runs(kBaseRunId, UINT64_MAX, wide_ranges);

  RunWriter writer(store.get_context(), layout, kFirstUpperRunId, remaining.get_runs(),
                   std::move(gate), count_row_bytes(rows));
  CIRRUS_RETURN_IF_ERROR(write_entries(writer, rows, narrow_ranges));
  return store.commit_change(writer, [&](RunSet& runs) {
    runs.remove_from_runs(kBaseRunId, UINT64_MAX, wide_ranges);
    store.record_removed_ranges(wide_ranges);
    const std::vector<Slice>& slices = writer.get_slices();
    if (!slices.empty()) runs.add_slices(slices.front().table->get_record().number, 0, slices);
  });
}

}  // namespace cirrus::native_engine
