#pragma once

// The special keys of key expiry. docs/expiry.md has their format.

#include "client/transaction.h"

namespace cirrus::c_api {

inline constexpr BytesView kTimeToLiveKey = "\xff\xff/transaction/ttl_ms";
inline constexpr BytesView kTimeToLivePrefix = "\xff\xff/ttl_ms/";

Status write_time_to_live_key(Transaction& transaction, BytesView value);

// Requires: `key` begins with kTimeToLivePrefix.
Task<Result<std::optional<Bytes>>> read_time_to_live_key(Transaction& transaction, Bytes key,
                                                         Isolation isolation);

}  // namespace cirrus::c_api
