#pragma once

#include <string>

#include "base/error.h"
#include "base/time.h"

namespace cirrus::backup {

// Returns RFC 3339 text in UTC, which parse_time() reads without loss.
std::string format_time(UnixTime time);

// Requires a UTC offset, as RFC 3339 does. Fails with invalid_argument.
Result<UnixTime> parse_time(std::string text);

}  // namespace cirrus::backup
