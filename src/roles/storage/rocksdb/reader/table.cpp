#include "roles/storage/rocksdb/reader/table.h"

#include <rocksdb/table.h>

#include <algorithm>
#include <numeric>
#include <vector>

namespace cirrus::rocksdb_engine {
namespace {

// A top-level index stays in memory up to this size, plus this fraction of the data blocks.
constexpr size_t kMinTopIndexLimit = 16 * kKibibyte;
constexpr size_t kTopIndexDivisor = 1024;

// The result is empty if `block` lacks the property.
BytesView find_property(BytesView block, BytesView name) {
  BlockCursor cursor(block, BlockFormat::properties);
  return cursor.seek_at_or_after(name) && cursor.get_key() == name ? cursor.get_value()
                                                                   : BytesView();
}

BlockHandle find_handle(BytesView metaindex, BytesView name) {
  Reader reader(find_property(metaindex, name));
  return BlockHandle::decode(reader);
}

// Refines `position` with one level of an index, for the block that may hold `key`. The key of an
// index entry is at or after the last key of its block, and before the first key of the next one.
void search_index(BytesView index, BytesView key, bool is_reverse, BlockPosition& position) {
  BlockCursor cursor(index, BlockFormat::index);
  const bool has_block = cursor.seek_at_or_after(key);
  position.handle = has_block ? std::optional(cursor.get_handle()) : std::nullopt;
  if (is_reverse ? cursor.seek_before(key) : has_block) {
    position.next_bound = get_key_after(cursor.get_key());
  }
}

// RocksDB does not shorten the key of the last index entry, so it is the table's last row key.
Bytes find_last_key(BytesView index) {
  BlockCursor cursor(index, BlockFormat::index);
  return cursor.seek_before(get_key_after(kEngineKeyEnd)) ? Bytes(cursor.get_key()) : Bytes();
}

}  // namespace

Status Table::open() {
  const Result<BlockFile::Footer> footer = file_.open();
  CIRRUS_RETURN_IF_ERROR(footer);
  Result<Bytes> index = file_.read_block(footer->index, ReadMode::blocking);
  CIRRUS_RETURN_IF_ERROR(index);
  top_index_ = *std::move(index);

  const Result<Bytes> metaindex = file_.read_block(footer->metaindex, ReadMode::blocking);
  CIRRUS_RETURN_IF_ERROR(metaindex);
  properties_handle_ = find_handle(*metaindex, "rocksdb.properties");
  CIRRUS_RETURN_IF_ERROR(read_properties());
  if (find_last_key(top_index_) > last_key_) {
    first_key_.clear();
    last_key_ = kEngineKeyEnd;
    return file_.make_damage_error("rows outside the key range that the MANIFEST records");
  }
  limit_top_index();
  const BlockHandle tombstones = find_handle(*metaindex, kRangeTombstoneBlockName);
  return tombstones.size == 0 ? Status() : read_range_tombstones(tombstones);
}

void Table::limit_top_index() {
  if (is_index_partitioned_ &&
      top_index_.size() > kMinTopIndexLimit + statistics_.data_bytes / kTopIndexDivisor) {
    for (BlockCursor cursor(top_index_, BlockFormat::index); cursor.move_to_next();) {
      partition_handles_.push_back(cursor.get_handle());
    }
    partition_handles_.shrink_to_fit();
    Bytes().swap(top_index_);
  }
  statistics_.top_index_bytes = first_key_.size() + last_key_.size() + top_index_.size() +
                                partition_handles_.size() * sizeof(BlockHandle);
}

Status Table::verify_boundary_blocks() const {
  const Result<Bytes> last_key = partition_handles_.empty()
                                     ? find_last_key(top_index_)
                                     : read_last_key(partition_handles_.back(), ReadMode::blocking);
  CIRRUS_RETURN_IF_ERROR(last_key);
  for (const Bytes& key : {Bytes(), *last_key}) {
    const Result<BlockPosition> position = find_block(key, false, ReadMode::blocking);
    CIRRUS_RETURN_IF_ERROR(position);
    if (!position->handle.has_value()) return file_.make_damage_error("no data block");
    CIRRUS_RETURN_IF_ERROR(file_.read_block(*position->handle, ReadMode::blocking));
  }
  return {};
}

Status Table::read_properties() {
  const Result<Bytes> block = file_.read_block(properties_handle_, ReadMode::blocking);
  CIRRUS_RETURN_IF_ERROR(block);
  const auto get_number = [&](BytesView name) {
    return Reader(find_property(*block, name)).read_varint();
  };
  if (get_number("rocksdb.index.key.is.user.key") == 0 ||
      get_number("rocksdb.index.value.is.delta.encoded") == 0) {
    return file_.make_damage_error("an unknown index format");
  }
  is_index_partitioned_ = get_number("rocksdb.block.based.table.index.type") ==
                          rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  // Exactly the tables of disk format 1 were written with one of RocksDB's own filters.
  has_escaped_values_ = find_property(*block, "rocksdb.filter.policy").empty();
  const uint64_t entry_count = get_number("rocksdb.num.entries");
  statistics_ = {.entry_count = entry_count,
                 .deletion_count = get_number("rocksdb.deleted.keys"),
                 .row_bytes = get_number("rocksdb.raw.key.size") - sizeof(uint64_t) * entry_count +
                              get_number("rocksdb.raw.value.size"),
                 .data_bytes = get_number("rocksdb.data.size"),
                 .index_bytes = get_number("rocksdb.index.size"),
                 .point_filter_bytes = find_property(*block, kPointFilterProperty).size(),
                 .range_filter_bytes = find_property(*block, kRangeFilterProperty).size(),
                 .is_compression_enabled = find_property(*block, "rocksdb.compression") == "LZ4"};
  return {};
}

Status Table::read_range_tombstones(BlockHandle handle) {
  const Result<Bytes> block = file_.read_block(handle, ReadMode::blocking);
  CIRRUS_RETURN_IF_ERROR(block);
  std::vector<Span> tombstones;
  for (BlockCursor cursor(*block, BlockFormat::rows); cursor.move_to_next();) {
    KeyRange range{Bytes(cursor.get_key()), Bytes(cursor.get_value())};
    statistics_.tombstone_bytes += get_tombstone_memory_bytes({range.begin, range.end});
    tombstones.push_back({std::move(range), get_sequence_number(cursor.get_tag())});
  }
  set_range_tombstones(std::move(tombstones));
  return {};
}

// A compaction copies a tombstone whole into each output, but it applies only to that table's keys.
void Table::set_range_tombstones(std::vector<Span> tombstones) {
  const KeyRange table_range{first_key_, last_key_};
  std::ranges::stable_sort(tombstones, {}, &Span::version);
  range_tombstones_.clear();
  for (const auto& [range, sequence_number] : tombstones) {
    const Span tombstone{range.intersect(table_range), sequence_number};
    if (!tombstone.range.is_empty()) range_tombstones_.assign(tombstone);
  }
}

Result<KeyFilters> Table::read_filters() const {
  const Result<Bytes> block = file_.read_block(properties_handle_, ReadMode::blocking);
  CIRRUS_RETURN_IF_ERROR(block);
  return KeyFilters{Bytes(find_property(*block, kPointFilterProperty)),
                    Bytes(find_property(*block, kRangeFilterProperty))};
}

// It equals the partition's key in the top-level index.
Result<Bytes> Table::read_last_key(BlockHandle partition_handle, ReadMode mode) const {
  const Result<CachedBlock> partition =
      file_.read_cached_block(partition_handle, mode, rocksdb::Cache::Priority::HIGH);
  CIRRUS_RETURN_IF_ERROR(partition);
  return find_last_key(partition->get_bytes());
}

Result<BlockPosition> Table::search_top_index(BytesView key, bool is_reverse, ReadMode mode) const {
  BlockPosition position;
  if (partition_handles_.empty()) search_index(top_index_, key, is_reverse, position);
  for (size_t begin = 0, end = partition_handles_.size(); begin < end;) {
    const size_t middle = std::midpoint(begin, end);
    const Result<Bytes> last_key = read_last_key(partition_handles_[middle], mode);
    CIRRUS_RETURN_IF_ERROR(last_key);
    const bool is_before_key = *last_key < key;
    if (is_before_key == is_reverse) position.next_bound = get_key_after(*last_key);
    if (is_before_key) {
      begin = middle + 1;
    } else {
      end = middle;
      position.handle = partition_handles_[middle];
    }
  }
  return position;
}

Result<BlockPosition> Table::find_block(BytesView bound, bool is_reverse, ReadMode mode) const {
  // The key just before such a bound may be the last one of its block.
  if (is_reverse && bound.ends_with('\0')) bound.remove_suffix(1);
  Result<BlockPosition> position = search_top_index(bound, is_reverse, mode);
  if (!position.is_ok() || !is_index_partitioned_ || !position->handle.has_value()) return position;
  const Result<CachedBlock> partition =
      file_.read_cached_block(*position->handle, mode, rocksdb::Cache::Priority::HIGH);
  CIRRUS_RETURN_IF_ERROR(partition);
  search_index(partition->get_bytes(), bound, is_reverse, *position);
  return position;
}

TableEntry Table::get_entry(const BlockCursor& rows) const {
  const Span* tombstone = range_tombstones_.find(rows.get_key());
  if (tombstone != nullptr && tombstone->version > get_sequence_number(rows.get_tag())) return {};
  return {TableEntry::Type{static_cast<uint8_t>(rows.get_tag())}, rows.get_value(),
          has_escaped_values_};
}

Result<uint64_t> Table::find_offset(BytesView key) const {
  if (key <= first_key_) return uint64_t{0};
  if (key > last_key_) return statistics_.data_bytes;
  const Result<BlockPosition> position = find_block(key, false, ReadMode::blocking);
  CIRRUS_RETURN_IF_ERROR(position);
  return position->handle.has_value() ? position->handle->offset : statistics_.data_bytes;
}

}  // namespace cirrus::rocksdb_engine
