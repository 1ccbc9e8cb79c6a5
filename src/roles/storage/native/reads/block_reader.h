#pragma once

#include "roles/storage/native/files/table.h"

namespace cirrus::native_engine {

// Reads the row blocks of one lookup or cursor. An uncompressed block stays where the read has put
// it, so a block costs no allocation and no copy.
class BlockReader {
 public:
  // Returns the payload of `block`, which lasts until the next call. If it has to read the file, it
  // reads all of `window`, which contains the block, and serves later calls from that.
  Result<BytesView> read_block(const Table& table, FileExtent block, FileExtent window,
                               Access access, bool is_cacheable);

  bool is_in_window(const Table& table, FileExtent block) const {
    return window_table_ == &table && window_offset_ <= block.begin &&
           block.end <= window_offset_ + window_.size();
  }

 private:
  const Table* window_table_ = nullptr;
  uint64_t window_offset_ = 0;
  BytesView window_;
  BlockAddress payload_address_;  // No table has the number 0.
  BytesView payload_;
  std::shared_ptr<const Bytes> cached_block_;
  ReadBuffer window_buffer_;
  ReadBuffer payload_buffer_;
};

// The extent of the blocks from `first_block` to `last_block`, inclusive.
inline FileExtent get_block_extent(const Table& table, size_t section, const SectionIndex& index,
                                   size_t first_block, size_t last_block) {
  const uint64_t offset = table.get_totals_before(section).file_bytes;
  return {offset + index.get_block_offset(first_block),
          offset + index.get_block_offset(last_block + 1)};
}

}  // namespace cirrus::native_engine
