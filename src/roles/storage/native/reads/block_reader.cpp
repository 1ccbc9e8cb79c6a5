#include "roles/storage/native/reads/block_reader.h"

namespace cirrus::native_engine {
namespace {

// One missed block in this many is copied into the cache. A hot block soon enters it, and the
// others rarely pay for a copy.
constexpr uint64_t kAdmissionInterval = 16;

}  // namespace

Result<BytesView> BlockReader::read_block(const Table& table, FileExtent block, FileExtent window,
                                          Access access, bool is_cacheable) {
  TableContext& context = table.get_context();
  const BlockAddress address{table.get_record().number, block.begin};
  if (address == payload_address_) return payload_;
  payload_address_ = {};
  if (!is_in_window(table, block)) {
    cached_block_ = is_cacheable ? context.row_blocks.find_block(address) : nullptr;
    if (cached_block_ != nullptr) {
      payload_address_ = address;
      return payload_ = *cached_block_;
    }
    window_table_ = nullptr;
    Result<BytesView> bytes = table.read_extent(window, access, window_buffer_);
    // An unreadable sector in the read-ahead must not fail the read of `block`.
    if (!bytes.is_ok() && !bytes.has_error(ErrorCode::would_block) && window != block) {
      window = block;
      bytes = table.read_extent(window, access, window_buffer_);
    }
    CIRRUS_RETURN_IF_ERROR(bytes);
    window_table_ = &table;
    window_offset_ = window.begin;
    window_ = *bytes;
  }
  const Result<BytesView> payload =
      table.decode_payload(window_.substr(block.begin - window_offset_, block.end - block.begin),
                           block.begin, payload_buffer_);
  CIRRUS_RETURN_IF_ERROR(payload);
  // The hash keeps the choice independent of any period in the reads.
  if (is_cacheable) {
    const uint64_t count = context.missed_block_count.fetch_add(1, std::memory_order_relaxed);
    if (BlockAddress{count, 0}.compute_hash() < UINT64_MAX / kAdmissionInterval) {
      context.row_blocks.insert_block(address, std::make_shared<const Bytes>(*payload));
    }
  }
  payload_address_ = address;
  return payload_ = *payload;
}

}  // namespace cirrus::native_engine
