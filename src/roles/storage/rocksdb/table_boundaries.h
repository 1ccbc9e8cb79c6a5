#pragma once

#include <rocksdb/sst_partitioner.h>

#include <deque>
#include <mutex>
#include <vector>

#include "base/bytes.h"

namespace cirrus::rocksdb_engine {

// The keys that no table from a compaction may span. RocksDB ingests a table into the last level
// only between that level's tables, so each range that is being loaded needs one. Thread-safe.
class TableBoundaries final : public rocksdb::SstPartitionerFactory {
 public:
  // Only the most recent keys stay in effect.
  void add_key(BytesView key);
  std::vector<Bytes> list_keys() const;

  const char* Name() const override { return "TableBoundaries"; }
  std::unique_ptr<rocksdb::SstPartitioner> CreatePartitioner(
      const rocksdb::SstPartitioner::Context& context) const override;

 private:
  mutable std::mutex mutex_;
  std::deque<Bytes> keys_;  // Oldest first.
};

}  // namespace cirrus::rocksdb_engine
