#pragma once

// A stored block is its payload, which may be compressed, a compression type and a checksum. The
// checksum depends on the block's address, so a block at a wrong address is damage too.

#include <optional>

#include "roles/storage/native/format/buffers.h"

namespace cirrus::native_engine {

struct BlockAddress {
  uint64_t table_number = 0;
  uint64_t offset = 0;

  uint64_t compute_hash() const { return table_number * 0x9e3779b97f4a7c15 + offset; }
  friend bool operator==(const BlockAddress&, const BlockAddress&) = default;
};

class BlockEncoder {
 public:
  // Turns the payload at the end of `output`, from `payload_offset` on, into a stored block.
  // Returns its checksum.
  uint64_t finish_block(Bytes& output, size_t payload_offset, BlockAddress address,
                        bool should_compress);

 private:
  bool compress_payload(Bytes& output, size_t payload_offset);

  ReadBuffer buffer_;
  size_t skipped_block_count_ = 0;  // The next blocks, which are assumed to be incompressible.
};

// Returns the payload, which lies in `block` or in `buffer`, or nothing if the block is damaged.
std::optional<BytesView> decode_block(BytesView block, BlockAddress address, ReadBuffer& buffer);

// Requires: decode_block() accepts `block`.
uint64_t get_block_checksum(BytesView block);

}  // namespace cirrus::native_engine
