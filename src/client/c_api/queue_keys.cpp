#include "client/c_api/queue_keys.h"

#include <charconv>

namespace cirrus::c_api {

Status write_skip_claimed_key(Transaction& transaction, BytesView value) {
  if (value != "0" && value != "1") {
    return make_error(ErrorCode::invalid_option_value, "skip_claimed '{}' must be 0 or 1",
                      escape_bytes(value));
  }
  transaction.set_skip_claimed(value == "1");
  return {};
}

Status write_claim_wait_key(Transaction& transaction, BytesView value) {
  uint32_t milliseconds = 0;
  const auto [end, error] = std::from_chars(value.begin(), value.end(), milliseconds);
  if (error != std::errc() || end != value.end()) {
    return make_error(ErrorCode::invalid_option_value,
                      "claim_wait_ms '{}' is not a decimal number of milliseconds",
                      escape_bytes(value));
  }
  transaction.set_claim_wait(milliseconds * 1ms);
  return {};
}

}  // namespace cirrus::c_api
