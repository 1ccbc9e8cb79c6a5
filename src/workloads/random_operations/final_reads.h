#pragma once

#include "client/database.h"
#include "workloads/random_operations/history.h"

namespace cirrus::random_operations {

// Returns concurrent reads that cover all of a tenant's keys. A single read visits the shards and
// their pages one after another, and never ends if that takes longer than the read window.
std::vector<Operation> make_final_reads(const History& history, BytesView tenant);

// Returns concurrent reads that cover the same keys as `reads`, each with at most a 16th of the
// stored rows, rounded up. Lists the rows in many short transactions.
Task<Result<std::vector<Operation>>> split_reads_by_row_count(Database& database, Tenant tenant,
                                                              std::vector<Operation> reads);

}  // namespace cirrus::random_operations
