#include "backup/time_format.h"

#include <absl/time/time.h>

#include "base/bytes.h"

namespace cirrus::backup {

std::string format_time(UnixTime time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%E*SZ", absl::FromUnixNanos(time.count()),
                          absl::UTCTimeZone());
}

Result<UnixTime> parse_time(std::string text) {
  // RFC 3339 permits a space after the date, which `date --rfc-3339` prints.
  constexpr size_t kDateSize = 10;
  if (text.size() > kDateSize && text[kDateSize] == ' ') text[kDateSize] = 'T';
  absl::Time time;
  if (absl::ParseTime(absl::RFC3339_full, text, &time, nullptr)) {
    return UnixTime(absl::ToUnixNanos(time));
  }
  return make_error(ErrorCode::invalid_argument,
                    "time '{}' is not in RFC 3339 format with a UTC offset, such as "
                    "2030-01-31T23:59:00Z or 2030-01-31T18:59:00.250-05:00",
                    escape_bytes(text));
}

}  // namespace cirrus::backup
