#pragma once

// An attempt's reads of change feeds. The resolvers do not see the rows of a feed, so these reads
// wait for the read version, and conflict on the feed's prefix instead.

#include "client/attempt.h"
#include "client/change.h"

namespace cirrus::client {

Task<Result<ChangePage>> read_changes(Attempt& attempt, std::string feed, KeyRange positions,
                                      RangeOptions options);
Task<Result<Bytes>> read_feed_head(Attempt& attempt, std::string feed, Isolation isolation);

// A snapshot read. Requires: is_feed_key(key), and the attempt is prepared.
Task<Result<std::optional<Bytes>>> read_feed_row(Attempt& attempt, Bytes key);

}  // namespace cirrus::client
