#pragma once

#include <cstdint>

namespace rocksdb {
class DB;
}

namespace cirrus::rocksdb_engine {

struct DataSize {
  uint64_t row_bytes = 0;   // Of the keys and values.
  uint64_t file_bytes = 0;  // Of the data blocks.

  double get_compression_ratio() const {
    return file_bytes == 0 ? 1 : static_cast<double>(row_bytes) / static_cast<double>(file_bytes);
  }
};

// Sums over the live tables.
struct TableTotals {
  DataSize data;
  DataSize compressed_data;  // Of the tables that were written with compression enabled.
  uint64_t index_bytes = 0;  // Filters included.
};

TableTotals sum_tables(rocksdb::DB& database);

}  // namespace cirrus::rocksdb_engine
