#include "roles/storage/rocksdb/value_migration.h"

#include "protocol/key_space.h"
#include "roles/storage/persistence/engine_batch.h"
#include "roles/storage/rocksdb/merge_operator.h"
#include "roles/storage/rocksdb/reader/table_scan.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr size_t kMaxScannedKeyCount = 256;
// Each batch adds a table, and no compaction merges them until the migration has ended.
constexpr size_t kMaxBatchBytes = 16 * kMebibyte;
constexpr size_t kRowOverheadBytes = 160;

// Writes the current values of keys, which must be added in ascending order.
class RowRewriter {
 public:
  RowRewriter(const TableSet& tables, BatchWriter write) : tables_(tables), write_(write) {}

  Status add_key(Bytes key) {
    const Result<std::optional<Bytes>> value = tables_.read_value(key, ReadMode::blocking);
    CIRRUS_RETURN_IF_ERROR(value);
    batch_.add_copied_row(value->has_value() ? MutationType::set : MutationType::clear,
                          std::move(key), value->value_or(""));
    byte_count_ +=
        kRowOverheadBytes + batch_.rows.back().key.size() + batch_.rows.back().value.size();
    return byte_count_ < kMaxBatchBytes ? Status() : flush_batch();
  }

  Status flush_batch() {
    byte_count_ = 0;
    const storage::EngineBatch batch = std::exchange(batch_, {});
    return batch.rows.empty() ? Status() : write_(batch.rows);
  }

 private:
  const TableSet& tables_;
  BatchWriter write_;
  storage::EngineBatch batch_;
  size_t byte_count_ = 0;
};

Status escape_table_values(const TableSet& tables, const FilteredTable& table, BatchWriter write) {
  const TableSet single_table{.runs = {{.tables = {table}}}};
  RowRewriter rewriter(tables, write);
  for (KeyRange range{{}, Bytes(kEngineKeyEnd)}; !range.is_empty();) {
    std::vector<Bytes> keys;
    Result<KeyRange> unread_range =
        scan_tables(single_table, {{range.begin, range.end}}, [&](BytesView key, BytesView value) {
          if (value.starts_with(kAbsentValue)) keys.emplace_back(key);
          return keys.size() < kMaxScannedKeyCount;
        });
    CIRRUS_RETURN_IF_ERROR(unread_range);
    if (keys.size() == kMaxScannedKeyCount) {
      range.begin = get_key_after(keys.back());
    } else {
      range = *std::move(unread_range);
    }
    for (Bytes& key : keys) CIRRUS_RETURN_IF_ERROR(rewriter.add_key(std::move(key)));
  }
  return rewriter.flush_batch();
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
