#pragma once

#include <rocksdb/metadata.h>

#include <optional>
#include <vector>

#include "roles/storage/rocksdb/reader/block_file.h"
#include "roles/storage/rocksdb/reader/key_filters.h"
#include "roles/storage/rows/span_map.h"

namespace cirrus::rocksdb_engine {

using storage::Span;
using storage::SpanMap;

// The target size of a data block. Extended to whole sectors, its read is about 8 kB.
inline constexpr size_t kDataBlockBytes = 7680;

// The key of the range-deletion block in the metaindex.
inline constexpr BytesView kRangeTombstoneBlockName = "rocksdb.range_del";

// The memory of range tombstones. The reader has three keys for each, and RocksDB has further
// copies while it ingests or compacts the table, or has it in its table cache.
inline size_t get_tombstone_memory_bytes(size_t tombstone_count, size_t key_bytes) {
  return 4 * key_bytes + 400 * tombstone_count;
}
inline size_t get_tombstone_memory_bytes(KeyRangeView range) {
  return get_tombstone_memory_bytes(1, range.begin.size() + range.end.size());
}

// Takes the result of BlockCursor::get_tag().
inline Version get_sequence_number(uint64_t tag) {
  constexpr int kTypeBitCount = 8;
  return static_cast<Version>(tag >> kTypeBitCount);
}

// What one table holds for a key.
struct TableEntry {
  // RocksDB's numbers.
  enum class Type : uint8_t { deletion = 0, value = 1, operands = 2 };

  Type type = Type::deletion;
  BytesView bytes;
  bool is_escaped = true;  // Whether a value comes from encode_stored_value().
};

struct TableStatistics {
  uint64_t entry_count = 0;
  uint64_t deletion_count = 0;
  uint64_t row_bytes = 0;   // Of the keys and values.
  uint64_t data_bytes = 0;  // Of the data blocks in the file.
  uint64_t index_bytes = 0;
  uint64_t point_filter_bytes = 0;
  uint64_t range_filter_bytes = 0;
  // The memory that the open table takes: for its bounds and its top-level index, and for its range
  // tombstones.
  uint64_t top_index_bytes = 0;
  uint64_t tombstone_bytes = 0;
  bool is_compression_enabled = false;
};

// Where a read continues from a bound; see KeyFilters::advance_bound().
struct BlockPosition {
  std::optional<BlockHandle> handle;  // Empty if the bound is after all blocks.
  std::optional<Bytes> next_bound;    // Empty if the table has no further block.
};

// An open table file. Once it is shared it never changes, so any thread may read it.
class Table {
 public:
  Table(const BlockFile::Context& context, const rocksdb::SstFileMetaData& metadata)
      : file_(context, metadata.db_path + metadata.name, metadata.size),
        first_key_(metadata.smallestkey),
        last_key_(metadata.largestkey) {}

  // After an error, the first and the last key still enclose the rows of the file.
  Status open();

  // Reads the first and the last data block, and their index partitions. Blocking.
  Status verify_boundary_blocks() const;

  // `last_key` may be the end of a range tombstone, and then also the next table's first key.
  const Bytes& get_first_key() const { return first_key_; }
  const Bytes& get_last_key() const { return last_key_; }

  const BlockFile& get_file() const { return file_; }
  const TableStatistics& get_statistics() const { return statistics_; }
  bool has_escaped_values() const { return has_escaped_values_; }

  // Each has its sequence number as the version, and hides all entries of older sorted runs.
  const SpanMap& get_range_tombstones() const { return range_tombstones_; }
  // Replaces them with entries of the range-deletion block. Requires: no other thread has the
  // table.
  void set_range_tombstones(std::vector<Span> tombstones);

  Result<KeyFilters> read_filters() const;

  Result<BlockPosition> find_block(BytesView bound, bool is_reverse, ReadMode mode) const;
  Result<CachedBlock> read_rows(BlockHandle handle, ReadMode mode) const {
    return file_.read_cached_block(handle, mode, rocksdb::Cache::Priority::LOW);
  }
  TableEntry get_entry(const BlockCursor& rows) const;

  // The bytes of the data blocks before `key`. Blocking.
  Result<uint64_t> find_offset(BytesView key) const;

 private:
  Status read_properties();
  Status read_range_tombstones(BlockHandle handle);
  void limit_top_index();
  Result<Bytes> read_last_key(BlockHandle partition_handle, ReadMode mode) const;
  Result<BlockPosition> search_top_index(BytesView key, bool is_reverse, ReadMode mode) const;

  BlockFile file_;
  Bytes first_key_;
  Bytes last_key_;
  // Its entries point to index partitions or else to data blocks.
  Bytes top_index_;
  // Replaces `top_index_` if that has long keys. A search then reads them from the partitions.
  std::vector<BlockHandle> partition_handles_;
  bool is_index_partitioned_ = false;
  bool has_escaped_values_ = true;
  SpanMap range_tombstones_;
  BlockHandle properties_handle_;
  TableStatistics statistics_;
};

}  // namespace cirrus::rocksdb_engine
