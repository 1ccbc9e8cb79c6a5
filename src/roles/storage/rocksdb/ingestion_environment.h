#pragma once

#include <rocksdb/db.h>
#include <rocksdb/env.h>

#include <map>
#include <memory>
#include <string>

#include "base/bytes.h"
#include "base/error.h"

namespace cirrus::rocksdb_engine {

// RocksDB 7.8 takes the key range of an ingested table from its first and last block, and ignores
// the status of those reads. After a failed read or a checksum mismatch it records a wrong range,
// which hides the table's rows, or fails an assertion. This environment serves those blocks from
// memory once they are verified, so that RocksDB's reads of them cannot fail. It also serves
// the validated MANIFEST once, because RocksDB takes a misread last record for a torn one.
class IngestionEnvironment final : public rocksdb::EnvWrapper {
 public:
  IngestionEnvironment(std::shared_ptr<rocksdb::Env> base_environment,
                       std::map<std::string, Bytes> manifests_by_name);

  const char* Name() const override { return "IngestionEnvironment"; }

  // Blocking. Moves the staged table at `path` into `database`.
  // Requires: `database` opens its files through this environment, and calls do not overlap.
  Status ingest_table(rocksdb::DB& database, const std::string& path);

 private:
  class CachingFileSystem;

  Status load_boundary_blocks(const std::string& path);

  std::shared_ptr<rocksdb::Env> base_environment_;
  std::shared_ptr<CachingFileSystem> caching_file_system_;
};

}  // namespace cirrus::rocksdb_engine
