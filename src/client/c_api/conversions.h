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

}  // namespace cirrus::c_api
