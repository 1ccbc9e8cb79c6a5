#include "protocol/set_expiry.h"

#include <charconv>

namespace cirrus {

Status check_expiry(const Expiry& expiry) {
  const auto [time_to_live, deadline] = expiry;
  if (time_to_live < 0s || time_to_live > kMaxTimeToLive) {
    return make_error(ErrorCode::invalid_time_to_live, "time to live {} ms is not from 0 to {} ms",
                      time_to_live / 1ms, kMaxTimeToLive / 1ms);
  }
  if (deadline < 0s || (deadline != 0s && time_to_live != 0s)) {
    return make_error(ErrorCode::invalid_time_to_live,
                      "deadline {} ns is negative, or is combined with a time to live",
                      deadline.count());
  }
  return {};
}

Result<Duration> parse_time_to_live(BytesView milliseconds) {
  uint64_t count = 0;
  const auto [end, error] = std::from_chars(milliseconds.begin(), milliseconds.end(), count);
  if (error == std::errc() && end == milliseconds.end() && count <= kMaxTimeToLive / 1ms) {
    return Duration(std::chrono::milliseconds(count));
  }
  return make_error(ErrorCode::invalid_time_to_live,
                    "ttl_ms '{}' must be decimal digits, from 0 to {}",
                    escape_bytes(milliseconds, 40), kMaxTimeToLive / 1ms);
}

}  // namespace cirrus
