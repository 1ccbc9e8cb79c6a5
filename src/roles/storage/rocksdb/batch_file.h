#pragma once

#include <rocksdb/db.h>

#include <string>

#include "protocol/mutation.h"

namespace cirrus::rocksdb_engine {

// Writes `batch` as a synced table file for ingestion, and returns whether it has any entry.
// Requires: the batch is in the order of Engine::write().
Result<bool> write_batch_file(const rocksdb::Options& options, const MutationList& batch,
                              const std::string& path);

}  // namespace cirrus::rocksdb_engine
