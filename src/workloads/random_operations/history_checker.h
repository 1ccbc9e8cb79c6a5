#pragma once

#include "workloads/random_operations/history.h"
#include "workloads/violations.h"

namespace cirrus::random_operations {

// Resolves the unknown outcomes in `history` by their markers, then replays the commits of each
// tenant in versionstamp order on a SerialModel. It reports:
//
//   - a read that differs from the model at its read version, with the attempt's own writes;
//   - a committed attempt whose serializable reads differ from the model at its commit position,
//     or whose read conflict ranges were written in between;
//   - a read or commit version that contradicts the real-time order;
//   - a marker of an aborted attempt, of another tenant's attempt, or at a second position.
//
// Requires: the history ends with a read of all the keys of each tenant.
void check_history(History& history, Violations& violations);

}  // namespace cirrus::random_operations
