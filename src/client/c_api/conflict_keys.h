#pragma once

// The special keys that list conflict ranges. After its prefix, a range has the value "1" at its
// begin key and "0" at its end key. They stay readable during and after the commit.

#include "client/c_api/special_keys.h"

namespace cirrus::c_api {

inline constexpr BytesView kReadConflictPrefix = "\xff\xff/transaction/read_conflict_range/";
inline constexpr BytesView kWriteConflictPrefix = "\xff\xff/transaction/write_conflict_range/";
inline constexpr BytesView kConflictingKeysPrefix = "\xff\xff/transaction/conflicting_keys/";

Task<Result<RangeResult>> read_read_conflicts(Transaction& transaction, SelectedRange range);
Task<Result<RangeResult>> read_write_conflicts(Transaction& transaction, SelectedRange range);
// Selects from `earlier_ranges`, unless `is_reported` and the attempt has conflicting ranges.
Task<Result<RangeResult>> read_conflicting_keys(Transaction& transaction, SelectedRange range,
                                                bool is_reported, KeyRangeList earlier_ranges);

}  // namespace cirrus::c_api
