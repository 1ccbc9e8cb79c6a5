#pragma once

#include "client/attempt.h"

namespace cirrus::client {

// Returns the read conflict ranges of `attempt` for which the resolvers cannot rule out a write
// after its read version. The commit path therefore pays nothing for the report.
// Requires: the attempt's commit has conflicted.
Task<Result<KeyRangeList>> find_conflicting_ranges(Attempt& attempt);

}  // namespace cirrus::client
