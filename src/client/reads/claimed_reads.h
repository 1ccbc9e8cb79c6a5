#pragma once

#include "client/reads/reads.h"

namespace cirrus::client {

// Whether a range read with `options` falls under skip_claimed.
inline bool is_claiming_read(const Attempt& attempt, const RangeOptions& options) {
  return attempt.is_skipping_claimed() && options.isolation == Isolation::snapshot;
}

// A snapshot range read that skips the rows which other attempts have claimed, if
// Claims::admit_range() permits that.
//
// Each returned row exists at the read version and gets a read conflict range, whatever the claims
// say. An attempt without claims in the queue gets an empty result only if the range is empty at
// that version.
Task<Result<RangeResult>> read_unclaimed_range(Attempt& attempt, KeySelector begin, KeySelector end,
                                               RangeOptions options, WriteSnapshot writes);

void add_row_conflicts(Attempt& attempt, const KeyValueList& rows, const WriteSnapshot& writes);

}  // namespace cirrus::client
