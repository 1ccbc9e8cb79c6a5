#include "roles/storage/rocksdb/value_migration.h"

#include "protocol/key_space.h"
#include "roles/storage/persistence/engine_batch.h"
#include "roles/storage/rocksdb/merge_operator.h"
#include "roles/storage/rocksdb/reader/table_scan.h"

namespace cirrus::rocksdb_engine {
namespace {

// At most 28 MB of keys and values.
constexpr size_t kMaxBatchRowCount = 256;

Status rewrite_rows(const TableSet& tables, std::vector<Bytes> keys, BatchWriter write) {
  storage::EngineBatch batch;
  for (Bytes& key : keys) {
    const Result<std::optional<Bytes>> value = tables.read_value(key, ReadMode::blocking);
    CIRRUS_RETURN_IF_ERROR(value);
    batch.add_copied_row(value->has_value() ? MutationType::set : MutationType::clear,
                         std::move(key), value->value_or(""));
  }
  return write(batch.rows);
}

Status escape_table_values(const TableSet& tables, const FilteredTable& table, BatchWriter write) {
  const TableSet single_table{.runs = {{.tables = {table}}}};
  for (KeyRange range{{}, Bytes(kEngineKeyEnd)}; !range.is_empty();) {
    std::vector<Bytes> keys;
    Result<KeyRange> unread_range =
        scan_tables(single_table, {{range.begin, range.end}}, [&](BytesView key, BytesView value) {
          if (value.starts_with(kAbsentValue)) keys.emplace_back(key);
          return keys.size() < kMaxBatchRowCount;
        });
    CIRRUS_RETURN_IF_ERROR(unread_range);
    if (keys.size() == kMaxBatchRowCount) {
      range.begin = get_key_after(keys.back());
    } else {
      range = *std::move(unread_range);
    }
    if (!keys.empty()) CIRRUS_RETURN_IF_ERROR(rewrite_rows(tables, std::move(keys), write));
  }
  return {};
}

}  // namespace

Status escape_format_1_values(const TableSet& tables, BatchWriter write) {
  std::vector<FilteredTable> old_tables;
  for (const SortedRun& run : tables.runs) {
    for (const FilteredTable& table : run.tables) {
      if (!table.table->has_escaped_values()) old_tables.push_back(table);
    }
  }
  if (old_tables.empty()) return {};
  const Bytes completion_key = concatenate(kAbsoluteKeyEnd, "escaped");
  const Result<std::optional<Bytes>> completion =
      tables.read_value(completion_key, ReadMode::blocking);
  CIRRUS_RETURN_IF_ERROR(completion);
  if (completion->has_value()) return {};
  for (const FilteredTable& table : old_tables) {
    CIRRUS_RETURN_IF_ERROR(escape_table_values(tables, table, write));
  }
  const MutationView completion_row{MutationType::set, completion_key, {}};
  return write({&completion_row, 1});
}

}  // namespace cirrus::rocksdb_engine
