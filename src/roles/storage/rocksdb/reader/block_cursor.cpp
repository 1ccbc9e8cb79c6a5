#include "roles/storage/rocksdb/reader/block_cursor.h"

#include <algorithm>
#include <ranges>

#include "base/assert.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr size_t kOffsetBytes = sizeof(uint32_t);

// Returns how many of the offsets satisfy `predicate`, which takes an index and holds for a prefix.
size_t count_leading_restarts(BytesView offsets, auto predicate) {
  const auto indexes = std::views::iota(0U, static_cast<uint32_t>(offsets.size() / kOffsetBytes));
  return std::ranges::partition_point(indexes, predicate) - indexes.begin();
}

// An index entry that shares a key prefix has only the zigzag-encoded change of the block size.
BlockHandle decode_next_handle(BlockHandle previous, Reader& reader) {
  const uint64_t change = reader.read_varint();
  return {previous.get_end(), previous.size + ((change >> 1) ^ -(change & 1))};
}

}  // namespace

BlockCursor::BlockCursor(BytesView block, BlockFormat format) : format_(format) {
  CIRRUS_ASSERT(block.size() >= kOffsetBytes);
  const size_t end = block.size() - kOffsetBytes;
  const size_t restart_bytes = kOffsetBytes * Reader(block.substr(end)).read_fixed<uint32_t>();
  CIRRUS_ASSERT(restart_bytes <= end);
  entries_ = block.substr(0, end - restart_bytes);
  if (!entries_.empty()) restart_offsets_ = block.substr(entries_.size(), restart_bytes);
}

bool BlockCursor::move_to_next() {
  offset_ = next_offset_;
  if (offset_ >= entries_.size()) return false;
  Reader reader(entries_.substr(offset_));
  const size_t shared_size = reader.read_varint();
  const size_t suffix_size = reader.read_varint();
  const bool has_value = format_ == BlockFormat::rows || format_ == BlockFormat::properties;
  const size_t value_size = has_value ? reader.read_varint() : 0;
  const BytesView suffix = reader.read_raw(suffix_size);
  value_ = reader.read_raw(value_size);
  if (format_ == BlockFormat::index) {
    handle_ = shared_size == 0 ? BlockHandle::decode(reader) : decode_next_handle(handle_, reader);
  }
  const size_t size = shared_size + suffix_size;
  const size_t tag_size = format_ == BlockFormat::rows ? sizeof(uint64_t) : 0;
  CIRRUS_ASSERT(!reader.has_failed() && shared_size <= key_buffer_.size() && size >= tag_size);

  if (size > key_buffer_.size()) key_buffer_.resize(2 * size);
  suffix.copy(key_buffer_.data() + shared_size, suffix_size);
  key_size_ = size - tag_size;
  next_offset_ = entries_.size() - reader.get_remaining().size();
  return true;
}

bool BlockCursor::move_to_previous() {
  const size_t end = offset_;
  const size_t restart_count = count_leading_restarts(
      restart_offsets_, [&](size_t index) { return get_restart_offset(index) < end; });
  if (restart_count == 0) return false;
  move_to_restart(restart_count - 1);
  while (next_offset_ < end) move_to_next();
  return true;
}

bool BlockCursor::seek_at_or_after(BytesView key) {
  const size_t restart_count = count_restarts_before(key);
  next_offset_ = restart_count == 0 ? 0 : get_restart_offset(restart_count - 1);
  while (move_to_next()) {
    if (get_key() >= key) return true;
  }
  return false;
}

bool BlockCursor::seek_before(BytesView key) {
  seek_at_or_after(key);
  return move_to_previous();
}

size_t BlockCursor::get_restart_offset(size_t index) const {
  return Reader({restart_offsets_.data() + index * kOffsetBytes, kOffsetBytes})
      .read_fixed<uint32_t>();
}

size_t BlockCursor::count_restarts_before(BytesView key) {
  return count_leading_restarts(restart_offsets_, [&](size_t index) {
    move_to_restart(index);
    return get_key() < key;
  });
}

void BlockCursor::move_to_restart(size_t index) {
  next_offset_ = get_restart_offset(index);
  move_to_next();
}

}  // namespace cirrus::rocksdb_engine
