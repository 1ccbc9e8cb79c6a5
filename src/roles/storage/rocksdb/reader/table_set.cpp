#include "roles/storage/rocksdb/reader/table_set.h"

#include <algorithm>

#include "base/checksum.h"
#include "roles/storage/rocksdb/reader/entry_merger.h"
#include "roles/storage/rocksdb/reader/run_lookup.h"

namespace cirrus::rocksdb_engine {

double TableExtent::estimate_row_bytes() const {
  const TableStatistics& statistics = table->get_statistics();
  return static_cast<double>(statistics.row_bytes) * static_cast<double>(byte_count) /
         static_cast<double>(statistics.data_bytes);
}

const FilteredTable* SortedRun::find_table(BytesView key) const {
  const auto next = std::ranges::upper_bound(tables, key, {}, &FilteredTable::get_first_key);
  return next != tables.begin() && key <= next[-1].get_last_key() ? &next[-1] : nullptr;
}

const Span* SortedRun::find_range_tombstone(BytesView key) const {
  const FilteredTable* match = find_table(key);
  return match == nullptr ? nullptr : match->table->get_range_tombstones().find(key);
}

std::vector<TableExtent> SortedRun::list_extents(BytesView begin, BytesView end) const {
  std::vector<TableExtent> extents;
  if (begin >= end) return extents;
  auto position = std::ranges::lower_bound(tables, begin, {}, &FilteredTable::get_last_key);
  for (; position != tables.end() && position->get_first_key() < end; ++position) {
    const Table& table = *position->table;
    const auto find_offset = [&table](BytesView key, uint64_t default_offset) {
      const Result<uint64_t> offset = table.find_offset(key);
      return offset.is_ok() ? *offset : default_offset;
    };
    const uint64_t begin_offset = find_offset(begin, 0);
    const uint64_t end_offset = find_offset(end, table.get_statistics().data_bytes);
    if (end_offset <= begin_offset) continue;
    extents.push_back({&table, begin_offset, end_offset - begin_offset});
  }
  return extents;
}

Result<std::optional<Bytes>> TableSet::read_value(BytesView key, ReadMode mode) const {
  const uint64_t key_hash = compute_checksum(key);
  EntryMerger merger(has_plain_values);
  CachedBlock block;
  for (const SortedRun& run : runs) {
    const FilteredTable* match = run.find_table(key);
    if (match == nullptr) continue;
    const auto entry = find_entry(match, key, key_hash, mode, block);
    CIRRUS_RETURN_IF_ERROR(entry);
    if (entry->has_value() && merger.add_entry(**entry)) break;
    if (match->table->get_range_tombstones().find(key) != nullptr) break;
  }
  return std::optional<Bytes>(merger.take_value());
}

uint64_t TableSet::count_file_bytes(BytesView begin, BytesView end) const {
  uint64_t byte_count = 0;
  for (const SortedRun& run : runs) {
    for (const TableExtent& extent : run.list_extents(begin, end)) byte_count += extent.byte_count;
  }
  return byte_count;
}

uint64_t TableSet::estimate_row_bytes(BytesView begin, BytesView end) const {
  double byte_count = 0;
  for (const SortedRun& run : runs) {
    for (const TableExtent& extent : run.list_extents(begin, end)) {
      byte_count += extent.estimate_row_bytes();
    }
  }
  return static_cast<uint64_t>(byte_count);
}

}  // namespace cirrus::rocksdb_engine
