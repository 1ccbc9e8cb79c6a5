#include "roles/storage/rocksdb/reader/block_file.h"

#include <lz4.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <array>

#include "base/checksum.h"
#include "roles/storage/rocksdb/conversions.h"

namespace cirrus::rocksdb_engine {
namespace {

// Format version 5, and the magic number of block-based tables.
constexpr BytesView kFooterSuffix("\x05\0\0\0\xf7\xcf\xf4\x85\xb7\x41\xe2\x88", 12);

rocksdb::IOOptions make_io_options(ReadMode mode) {
  rocksdb::IOOptions options;
  if (mode == ReadMode::memory_only) options.timeout = std::chrono::microseconds(1);
  return options;
}

void delete_cached_block(const rocksdb::Slice& /*key*/, void* block) {
  delete static_cast<Bytes*>(block);
}

}  // namespace

// RocksDB's kXXH3 checksum.
bool has_valid_checksum(BytesView block) {
  constexpr uint32_t kCompressionTypeFactor = 0x6b9083d9;
  Reader reader(block);
  const auto hash =
      static_cast<uint32_t>(compute_checksum(reader.read_raw(block.size() - kBlockTrailerBytes)));
  const auto compression_type = reader.read_fixed<uint8_t>();
  return reader.read_fixed<uint32_t>() == (hash ^ (compression_type * kCompressionTypeFactor));
}

Bytes make_block_trailer(uint64_t hash) {
  Bytes trailer(1, rocksdb::kNoCompression);
  Writer(trailer).write_fixed(static_cast<uint32_t>(hash));
  return trailer;
}

Result<BlockFile::Footer> BlockFile::open() {
  CIRRUS_RETURN_IF_ERROR(
      to_status(context_.file_system.NewRandomAccessFile(path_, {}, &file_, nullptr)));
  const Result<Bytes> footer =
      read_bytes(byte_count_ - kFooterBytes, kFooterBytes, ReadMode::blocking);
  CIRRUS_RETURN_IF_ERROR(footer);
  Reader reader(*footer);
  if (reader.read_fixed<char>() != rocksdb::kXXH3 || !footer->ends_with(kFooterSuffix)) {
    return make_damage_error("an invalid footer");
  }
  return Footer{BlockHandle::decode(reader), BlockHandle::decode(reader)};
}

Result<Bytes> BlockFile::read_bytes(uint64_t offset, uint64_t size, ReadMode mode) const {
  if (mode == ReadMode::memory_only && !context_.has_nonblocking_reads) {
    return Error{ErrorCode::would_block, {}};
  }
  if (size >= kBlockTrailerBytes && offset <= byte_count_ && size <= byte_count_ - offset) {
    Bytes bytes(size, '\0');
    rocksdb::Slice filled;
    CIRRUS_RETURN_IF_ERROR(to_status(
        file_->Read(offset, size, make_io_options(mode), &filled, bytes.data(), nullptr)));
    if (filled.size() == size) return bytes;
  }
  return make_damage_error(fmt::format("no block of {} bytes at offset {}", size, offset));
}

Result<Bytes> BlockFile::read_block(BlockHandle handle, ReadMode mode) const {
  Result<Bytes> block = read_bytes(handle.offset, handle.size + kBlockTrailerBytes, mode);
  CIRRUS_RETURN_IF_ERROR(block);
  if (!has_valid_checksum(*block)) {
    return make_damage_error(fmt::format("a checksum mismatch at offset {}", handle.offset));
  }
  const auto compression_type = static_cast<uint8_t>((*block)[handle.size]);
  block->resize(handle.size);
  if (compression_type == rocksdb::kNoCompression) return block;
  if (compression_type == rocksdb::kLZ4Compression) return decompress_block(*block);
  return make_damage_error(fmt::format("the unknown compression type {}", compression_type));
}

Result<Bytes> BlockFile::decompress_block(BytesView block) const {
  Reader reader(block);
  const auto size = static_cast<int>(reader.read_varint());
  const BytesView input = reader.get_remaining();
  Bytes output(size, '\0');
  if (LZ4_decompress_safe(input.data(), output.data(), static_cast<int>(input.size()), size) !=
      size) {
    return make_damage_error("an invalid LZ4 block");
  }
  return output;
}

Result<CachedBlock> BlockFile::read_cached_block(BlockHandle handle, ReadMode mode,
                                                 rocksdb::Cache::Priority priority) const {
  const std::array<uint64_t, 2> words{cache_id_, handle.offset};
  const rocksdb::Slice key(reinterpret_cast<const char*>(words.data()), sizeof(words));
  rocksdb::Cache& cache = *context_.cache;
  rocksdb::Cache::Handle* entry = cache.Lookup(key);
  if (entry == nullptr) {
    Result<Bytes> block = read_block(handle, mode);
    CIRRUS_RETURN_IF_ERROR(block);
    const size_t charge = block->size();
    CIRRUS_RETURN_IF_ERROR(to_status(cache.Insert(key, new Bytes(*std::move(block)), charge,
                                                  delete_cached_block, &entry, priority)));
  }
  return CachedBlock(cache, entry);
}

void BlockFile::read_ahead(BlockHandle handle, uint64_t byte_count, bool is_reverse,
                           ReadMode mode) const {
  if (!context_.has_nonblocking_reads) return;
  const uint64_t begin = handle.offset - std::min(handle.offset, is_reverse ? byte_count : 0);
  const uint64_t end = std::min(handle.get_end() + (is_reverse ? 0 : byte_count), byte_count_);
  file_->Prefetch(begin, end - begin, make_io_options(mode), nullptr).PermitUncheckedError();
}

Error BlockFile::make_damage_error(std::string_view defect) const {
  return make_error(ErrorCode::data_corrupt, "table {} has {}", path_, defect);
}

}  // namespace cirrus::rocksdb_engine
