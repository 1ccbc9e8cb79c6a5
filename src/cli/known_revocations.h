#pragma once

// The commands that begin a history apply the revocations that the operator knows.

#include "cli/connection.h"

namespace cirrus::cli {

// Returns the ids in the `.revoked` file. Fails if that is unreadable.
Result<std::vector<uint64_t>> list_known_revocations(const ClusterSession& session);

// Makes the cluster at `coordinators` refuse those ids and `further_ids`, and prints and returns
// how many were new.
Task<Result<size_t>> apply_known_revocations(ClusterSession& session,
                                             std::vector<Address> coordinators,
                                             std::vector<uint64_t> further_ids = {});

}  // namespace cirrus::cli
