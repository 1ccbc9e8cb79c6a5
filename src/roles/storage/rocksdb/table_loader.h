#pragma once

#include <rocksdb/sst_file_writer.h>

#include <functional>
#include <optional>
#include <string>

#include "roles/storage/persistence/range_loader.h"
#include "roles/storage/rocksdb/table_boundaries.h"

namespace cirrus::rocksdb_engine {

// Streams each load into one table at `path`. The table spans only its own rows, so RocksDB can
// ingest it below level 0.
class TableLoader final : public RangeLoader {
 public:
  using IngestFunction = std::function<Status(const std::string& path)>;

  TableLoader(rocksdb::Env& environment, std::string path, TableBoundaries& boundaries,
              IngestFunction ingest_table)
      : environment_(environment),
        path_(std::move(path)),
        boundaries_(boundaries),
        ingest_table_(std::move(ingest_table)) {}

  Status begin(BytesView end_key) override;
  Status add_rows(const KeyValueList& rows) override;
  Status commit() override;
  Status discard() override;

 private:
  rocksdb::Env& environment_;
  std::string path_;
  TableBoundaries& boundaries_;
  IngestFunction ingest_table_;
  std::optional<rocksdb::SstFileWriter> table_;  // Empty until the first row.
  Bytes value_buffer_;
};

}  // namespace cirrus::rocksdb_engine
