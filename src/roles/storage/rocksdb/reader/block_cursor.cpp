#include "roles/storage/rocksdb/reader/block_cursor.h"

#include <algorithm>
#include <ranges>

#include "base/assert.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr size_t kOffsetBytes = sizeof(uint32_t);

// Returns the first index in [begin, end) for which `predicate` fails, or `end`.
size_t find_partition_point(size_t begin, size_t end, auto predicate) {
  const auto indexes = std::views::iota(static_cast<uint32_t>(begin), static_cast<uint32_t>(end));
  return begin + (std::ranges::partition_point(indexes, predicate) - indexes.begin());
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
  const size_t value_size = has_values() ? reader.read_varint() : 0;
  const BytesView suffix = reader.read_raw(suffix_size);
  value_ = reader.read_raw(value_size);
  if (format_ == BlockFormat::index) {
    handle_ = shared_size == 0 ? BlockHandle::decode(reader) : decode_next_handle(handle_, reader);
  }
  const size_t size = shared_size + suffix_size;
  const size_t tag_size = get_tag_size();
  CIRRUS_ASSERT(!reader.has_failed() && shared_size <= key_buffer_.size() && size >= tag_size);

  if (size > key_buffer_.size()) key_buffer_.resize(2 * size);
  suffix.copy(key_buffer_.data() + shared_size, suffix_size);
  key_size_ = size - tag_size;
  next_offset_ = entries_.size() - reader.get_remaining().size();
  return true;
}

bool BlockCursor::move_to_previous() {
  const size_t end = offset_;
  const size_t restart_count =
      find_partition_point(0, restart_offsets_.size() / kOffsetBytes,
                           [&](size_t index) { return get_restart_offset(index) < end; });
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

// Each round prefetches evenly spaced restart points and searches them, so that the cache misses of
// four steps of a binary search overlap.
size_t BlockCursor::count_restarts_before(BytesView key) const {
  constexpr size_t kPartCount = 16;
  size_t begin = 0;
  for (size_t end = restart_offsets_.size() / kOffsetBytes; begin < end;) {
    const size_t stride = (end - begin) / kPartCount + 1;
    const size_t sample_count = (end - begin) / stride;
    const auto get_sample = [&](size_t index) {
      return entries_.substr(get_restart_offset(begin + (index + 1) * stride - 1));
    };
    for (size_t index = 0; index < sample_count; ++index)
      __builtin_prefetch(get_sample(index).data());
    begin += stride * find_partition_point(0, sample_count, [&](size_t index) {
               return decode_whole_key(get_sample(index)) < key;
             });
    end = std::min(end, begin + stride - 1);
  }
  return begin;
}

BytesView BlockCursor::decode_whole_key(BytesView entry) const {
  Reader reader(entry.substr(1));
  const size_t size = reader.read_varint();
  if (has_values()) reader.read_varint();
  return reader.read_raw(size - get_tag_size());
}

void BlockCursor::move_to_restart(size_t index) {
  next_offset_ = get_restart_offset(index);
  move_to_next();
}

}  // namespace cirrus::rocksdb_engine
