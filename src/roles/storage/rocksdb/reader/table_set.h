#pragma once

#include <memory>
#include <vector>

#include "roles/storage/rocksdb/reader/table.h"

namespace cirrus::rocksdb_engine {

struct FilteredTable {
  const Bytes& get_first_key() const { return table->get_first_key(); }
  const Bytes& get_last_key() const { return table->get_last_key(); }

  std::shared_ptr<const Table> table;
  std::shared_ptr<const KeyFilters> filters;  // Null if none is in memory.
};

// The part of a table's data blocks that a range covers.
struct TableExtent {
  // Exact if the extent is the whole table.
  double estimate_row_bytes() const;

  const Table* table = nullptr;
  uint64_t offset = 0;
  uint64_t byte_count = 0;
};

// A level-0 table, or a whole lower level in key order. It has at most one entry for a key.
struct SortedRun {
  // Both return null if there is none for `key`.
  const FilteredTable* find_table(BytesView key) const;
  const Span* find_range_tombstone(BytesView key) const;

  // The nonempty extents of [begin, end), to the nearest block. After a read error, an extent
  // reaches to the bound of its table. Blocking.
  std::vector<TableExtent> list_extents(BytesView begin, BytesView end) const;

  std::vector<FilteredTable> tables;
  bool has_range_tombstones = false;
};

// One consistent state of a database. Any thread may read it.
struct TableSet {
  Result<std::optional<Bytes>> read_value(BytesView key, ReadMode mode) const;

  // Sums over the extents of [begin, end), so rows that await compaction count too. Blocking.
  uint64_t count_file_bytes(BytesView begin, BytesView end) const;
  uint64_t estimate_row_bytes(BytesView begin, BytesView end) const;

  std::vector<SortedRun> runs;  // Newest first.
  size_t filter_bytes = 0;      // In memory.
  // Once range tombstones take this much memory, a batch adds only those that cover many rows.
  size_t tombstone_budget_bytes = 0;
  bool has_plain_values = false;  // See merge_operator.h.
};

}  // namespace cirrus::rocksdb_engine
