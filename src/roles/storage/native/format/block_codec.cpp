#include "roles/storage/native/format/block_codec.h"

#include <lz4.h>

#include "base/checksum.h"
#include "base/serialization.h"

namespace cirrus::native_engine {
namespace {

enum class Compression : uint8_t { none, lz4 };

constexpr size_t kTrailerBytes = sizeof(Compression) + sizeof(uint64_t);
constexpr size_t kMaxLz4Ratio = 256;

// After a block that shrinks by less than an eighth, this many are stored without an attempt.
constexpr size_t kSkippedBlockCount = 15;

}  // namespace

bool BlockEncoder::compress_payload(Bytes& output, size_t payload_offset) {
  if (skipped_block_count_ > 0) {
    --skipped_block_count_;
    return false;
  }
  const auto size = static_cast<int>(output.size() - payload_offset);
  const int capacity = size - size / 8;
  char* compressed = buffer_.reserve_bytes(capacity);
  const int compressed_size =
      LZ4_compress_default(&output[payload_offset], compressed, size, capacity);
  if (compressed_size <= 0) {
    skipped_block_count_ = kSkippedBlockCount;
    return false;
  }
  output.resize(payload_offset);
  Writer(output).write_varint(size);
  output.append(compressed, compressed_size);
  return true;
}

uint64_t BlockEncoder::finish_block(Bytes& output, size_t payload_offset, BlockAddress address,
                                    bool should_compress) {
  const bool is_compressed = should_compress && compress_payload(output, payload_offset);
  Writer(output).write_fixed(is_compressed ? Compression::lz4 : Compression::none);
  const uint64_t checksum =
      compute_checksum(BytesView(output).substr(payload_offset)) ^ address.compute_hash();
  Writer(output).write_fixed(checksum);
  return checksum;
}

uint64_t get_block_checksum(BytesView block) {
  return load_integer<uint64_t>(block.substr(block.size() - sizeof(uint64_t)), 0);
}

std::optional<BytesView> decode_block(BytesView block, BlockAddress address, ReadBuffer& buffer) {
  if (block.size() < kTrailerBytes) return std::nullopt;
  const uint64_t checksum = compute_checksum(block.substr(0, block.size() - sizeof(uint64_t)));
  if ((checksum ^ address.compute_hash()) != get_block_checksum(block)) return std::nullopt;
  const BytesView payload = block.substr(0, block.size() - kTrailerBytes);
  const auto compression = static_cast<Compression>(block[payload.size()]);
  if (compression == Compression::none) return payload;

  Reader reader(payload);
  const uint64_t size = reader.read_varint();
  const BytesView input = reader.get_remaining();
  if (compression != Compression::lz4 || size == 0 || size > LZ4_MAX_INPUT_SIZE ||
      size > kMaxLz4Ratio * input.size()) {
    return std::nullopt;
  }
  char* output = buffer.reserve_bytes(size);
  const int output_size = LZ4_decompress_safe(input.data(), output, static_cast<int>(input.size()),
                                              static_cast<int>(size));
  if (output_size != static_cast<int>(size)) return std::nullopt;
  return BytesView(output, size);
}

}  // namespace cirrus::native_engine
