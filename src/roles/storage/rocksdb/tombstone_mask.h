#pragma once

#include <rocksdb/env.h>

#include <map>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

#include "roles/storage/rocksdb/reader/block_cursor.h"

namespace cirrus::rocksdb_engine {

// RocksDB and the reader load all range tombstones of a table when they open it. In this
// environment, the tables whose tombstones exceed a memory limit appear to have none. The files
// stay unchanged. Such a database is only fit for remove_masked_tombstones(). Thread-safe.
class TombstoneMask final : public rocksdb::EnvWrapper {
 public:
  TombstoneMask(std::shared_ptr<rocksdb::Env> base_environment, uint64_t max_memory_bytes);

  const char* Name() const override { return "TombstoneMask"; }

  // Call it once all live tables have been opened. No further table is masked.
  void freeze_selection();

  // Takes a path, or a slash and a name. Returns the range-deletion block of a masked table.
  std::optional<BlockHandle> find_masked_block(std::string_view path) const;
  bool has_masked_tables() const;

 private:
  class MaskingFileSystem;

  struct MaskedTable {
    BlockHandle tombstones;
    // A metaindex block, with its trailer, that does not list `tombstones`.
    uint64_t metaindex_offset = 0;
    Bytes metaindex;
    uint64_t memory_bytes = 0;
  };

  // Both return null for a table that is not masked, or has no range tombstones.
  std::shared_ptr<const MaskedTable> select_table(const std::string& path);
  std::shared_ptr<const MaskedTable> inspect_table(const std::string& path) const;

  std::shared_ptr<rocksdb::Env> base_environment_;

  mutable std::mutex mutex_;
  uint64_t remaining_memory_bytes_;
  bool is_frozen_ = false;
  // Has null for the other tables with range tombstones, whose memory is counted.
  std::map<std::string, std::shared_ptr<const MaskedTable>, std::less<>> tables_by_name_;
};

}  // namespace cirrus::rocksdb_engine
