#include "client/c_api/conflict_keys.h"

namespace cirrus::c_api {
namespace {

RangeResult select_bounds(BytesView prefix, const KeyRangeList& ranges,
                          const SelectedRange& selection) {
  SpecialRows rows;
  const KeyRangeList merged_ranges = client::merge_ranges(ranges);
  for (const KeyRangeView& range : merged_ranges) {
    rows[concatenate(prefix, range.begin)] = "1";
    rows[concatenate(prefix, range.end)] = "0";
  }
  return select_rows(rows, selection);
}

}  // namespace

Task<Result<RangeResult>> read_read_conflicts(Transaction& transaction, SelectedRange range) {
  const Status status = co_await transaction.wait_for_reads();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return select_bounds(kReadConflictPrefix, transaction.get_read_conflict_ranges(), range);
}

Task<Result<RangeResult>> read_write_conflicts(Transaction& transaction, SelectedRange range) {
  co_return select_bounds(kWriteConflictPrefix, transaction.get_write_conflict_ranges(), range);
}

Task<Result<RangeResult>> read_conflicting_keys(Transaction& transaction, SelectedRange range,
                                                bool is_reported, KeyRangeList earlier_ranges) {
  Result<KeyRangeList> ranges = KeyRangeList();
  if (is_reported) ranges = co_await transaction.find_conflicting_ranges();
  CIRRUS_CO_RETURN_IF_ERROR(ranges);
  co_return select_bounds(kConflictingKeysPrefix, ranges->empty() ? earlier_ranges : *ranges,
                          range);
}

}  // namespace cirrus::c_api
