#pragma once

// The special keys of change feeds. docs/change-feeds.md has their format.

#include "client/c_api/special_keys.h"

namespace cirrus::c_api {

inline constexpr BytesView kChangesPrefix = "\xff\xff/changes/";
inline constexpr BytesView kChangesHeadPrefix = "\xff\xff/changes_head/";

// Reads the feed of the begin key. Requires: that key begins with kChangesPrefix.
Task<Result<RangeResult>> read_change_range(Transaction& transaction, SelectedRange range);

// Both require: `key` begins with kChangesHeadPrefix.
Task<Result<std::optional<Bytes>>> read_head_key(Transaction& transaction, Bytes key,
                                                 Isolation isolation);
Watch watch_head_key(Transaction& transaction, BytesView key);

}  // namespace cirrus::c_api
