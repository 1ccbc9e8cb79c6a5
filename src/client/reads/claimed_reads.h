#pragma once

#include "client/reads/reads.h"

namespace cirrus::client {

// A snapshot range read that skips the rows which other attempts have claimed.
//
// Each returned row exists at the read version and gets a read conflict range, whatever the claims
// say. An attempt without claims gets an empty result only if the range is empty at that version.
Task<Result<RangeResult>> read_unclaimed_range(Attempt& attempt, KeySelector begin, KeySelector end,
                                               RangeOptions options, WriteSnapshot writes);

}  // namespace cirrus::client
