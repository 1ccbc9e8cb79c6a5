#include "roles/storage/native/reads/range_scan.h"

#include "roles/storage/native/reads/run_merger.h"

namespace cirrus::native_engine {
namespace {

// A scan passes this many consecutive deletions on the event loop, and on a disk thread.
constexpr size_t kMaxMemoryOnlyDeletionCount = 1000;
constexpr size_t kMaxBlockingDeletionCount = 64'000;

}  // namespace

Result<KeyRange> scan_runs(RunSpan runs, const ScanOptions& options, RowVisitor visit) {
  RunMerger merger(runs, options, true);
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

}  // namespace cirrus::native_engine
