#include "roles/storage/native/reads/range_scan.h"

#include "roles/storage/native/reads/run_merger.h"

namespace cirrus::native_engine {
namespace {

// A scan passes this many consecutive deletions on the event loop, and on a disk thread.
constexpr size_t kMaxMemoryOnlyDeletionCount = 1000;
constexpr size_t kMaxBlockingDeletionCount = 64'000;

}  // namespace

Result<KeyRange> scan_runs(RunSpan runs, const ScanOptions& options, RowVisitor visit,
                           SearchProgress* progress) {
  RunMerger merger(runs, options, true, progress);
  for (size_t deletion_count = 0; merger.move_to_next();) {
    if (merger.get_kind() == EntryKind::value) {
      deletion_count = 0;
      if (!visit(merger.get_key(), merger.get_value())) break;
    } else if (++deletion_count > kMaxBlockingDeletionCount) {
      return get_unread_range(options.range, options.is_reverse, merger.get_key());
    } else if (options.access == Access::memory_only &&
               deletion_count > kMaxMemoryOnlyDeletionCount) {
      return Error{ErrorCode::would_block, {}};
    }
  }
  CIRRUS_RETURN_IF_ERROR(merger.get_status());
  return KeyRange();
}

std::optional<KeyRange> scan_runs_to_unreadable_range(RunSpan runs, KeyRangeView range,
                                                      RowVisitor visit) {
  RunMerger merger(runs, {range}, true);
  KeyBuffer position;
  position.assign(range.begin);
  while (merger.move_to_next()) {
    if (merger.get_kind() != EntryKind::value) continue;
    if (!visit(merger.get_key(), merger.get_value())) return std::nullopt;
    position.assign(merger.get_key());
    position.append_zero_byte();
  }
  if (merger.get_status().is_ok() || position.get_view() >= range.end) return std::nullopt;
  // The range of a malformed block may begin before rows that were visited.
  KeyRange unreadable = merger.get_unreadable_range();
  unreadable.begin = std::max(unreadable.begin, Bytes(position.get_view()));
  unreadable.end = std::max(unreadable.end, get_key_after(unreadable.begin));
  return unreadable;
}

}  // namespace cirrus::native_engine
