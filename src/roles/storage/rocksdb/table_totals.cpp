#include "roles/storage/rocksdb/table_totals.h"

#include <rocksdb/db.h>

namespace cirrus::rocksdb_engine {
namespace {

void add_table(DataSize& size, const rocksdb::TableProperties& table) {
  constexpr uint64_t kInternalKeySuffixBytes = 8;
  size.row_bytes +=
      table.raw_key_size + table.raw_value_size - kInternalKeySuffixBytes * table.num_entries;
  size.file_bytes += table.data_size;
}

}  // namespace

TableTotals sum_tables(rocksdb::DB& database) {
  rocksdb::TablePropertiesCollection tables;
  if (!database.GetPropertiesOfAllTables(&tables).ok()) return {};
  TableTotals totals;
  for (const auto& [path, table] : tables) {
    add_table(totals.data, *table);
    if (table->compression_name == "LZ4") add_table(totals.compressed_data, *table);
    totals.index_bytes += table->index_size + table->filter_size;
  }
  return totals;
}

}  // namespace cirrus::rocksdb_engine
