#pragma once

#include <foundationdb/fdb_c.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/error.h"

namespace cirrus::c_api {

inline BytesView to_view(const uint8_t* data, int length) {
  return {reinterpret_cast<const char*>(data), static_cast<size_t>(std::max(length, 0))};
}

inline const uint8_t* to_pointer(BytesView bytes) {
  return reinterpret_cast<const uint8_t*>(bytes.data());
}

inline fdb_error_t to_number(ErrorCode code) { return static_cast<fdb_error_t>(code); }
inline fdb_error_t to_number(const Status& status) {
  return status.is_ok() ? 0 : to_number(status.get_error().code);
}

// A number that no ErrorCode can hold becomes operation_failed.
inline ErrorCode to_error_code(fdb_error_t number) {
  const auto code = static_cast<ErrorCode>(number);
  return to_number(code) == number ? code : ErrorCode::operation_failed;
}

// Applications and their tests pass FoundationDB's retryable errors to fdb_error_predicate() and
// on_error(), also those that CirrusKV never returns. Returns our error with the same handling.
inline ErrorCode get_equivalent_error(ErrorCode code) {
  switch (to_number(code)) {
    case 1039:  // cluster_version_changed
      return ErrorCode::commit_unknown_result;
    case 1038:  // database_locked
    case 1051:  // batch_transaction_throttled
    case 1078:  // grv_proxy_memory_limit_exceeded
    case 1223:  // proxy_tag_throttled
    case 1235:  // transaction_throttled_hot_shard
    case 1242:  // transaction_rejected_range_locked
      return ErrorCode::tenant_throttled;
    default:
      return code;
  }
}

}  // namespace cirrus::c_api
