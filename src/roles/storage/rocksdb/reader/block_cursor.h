#pragma once

// A block of a RocksDB table is a list of entries with ascending, prefix-compressed keys. It ends
// with the 32-bit offsets of its restart points, whose keys are whole, and with their count.

#include "base/bytes.h"
#include "base/serialization.h"

namespace cirrus::rocksdb_engine {

// In a file, a compression type and a checksum follow each block.
inline constexpr uint64_t kBlockTrailerBytes = 5;

struct BlockHandle {
  uint64_t offset = 0;
  uint64_t size = 0;  // Without the trailer.

  static BlockHandle decode(Reader& reader) { return {reader.read_varint(), reader.read_varint()}; }
  uint64_t get_end() const { return offset + size + kBlockTrailerBytes; }
};

enum class BlockFormat : uint8_t {
  rows,        // Each key has a value and a tag.
  properties,  // Each key has a value.
  index,       // Each key has a BlockHandle.
  keys,
};

// Reads a block whose checksum is valid. Each move returns whether it has found an entry; if not,
// only a seek may follow.
class BlockCursor {
 public:
  BlockCursor(BytesView block, BlockFormat format);

  bool seek_at_or_after(BytesView key);
  bool seek_before(BytesView key);

  // A new cursor is before the first entry.
  bool move_to_next();
  bool move_to_previous();

  // The key lasts until the next move.
  BytesView get_key() const { return {key_buffer_.data(), key_size_}; }
  BytesView get_value() const { return value_; }
  BlockHandle get_handle() const { return handle_; }

  // The sequence number times 256, plus the type.
  uint64_t get_tag() const {
    return Reader({key_buffer_.data() + key_size_, sizeof(uint64_t)}).read_fixed<uint64_t>();
  }

 private:
  bool has_values() const {
    return format_ == BlockFormat::rows || format_ == BlockFormat::properties;
  }
  size_t get_tag_size() const { return format_ == BlockFormat::rows ? sizeof(uint64_t) : 0; }
  size_t get_restart_offset(size_t index) const;
  size_t count_restarts_before(BytesView key) const;
  BytesView decode_whole_key(BytesView entry) const;
  void move_to_restart(size_t index);

  BlockFormat format_;
  BytesView entries_;
  BytesView restart_offsets_;

  size_t offset_ = 0;
  size_t next_offset_ = 0;
  Bytes key_buffer_;  // It only grows.
  size_t key_size_ = 0;
  BytesView value_;
  BlockHandle handle_;
};

}  // namespace cirrus::rocksdb_engine
