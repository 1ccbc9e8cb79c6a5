#include "roles/storage/rocksdb/table_properties.h"

#include "base/checksum.h"
#include "base/serialization.h"

namespace cirrus::rocksdb_engine {
namespace {

// The footer begins with the checksum type and the handle of the metaindex block.
constexpr uint64_t kFooterBytes = 53;
// The compression type and the checksum follow each block.
constexpr uint64_t kTrailerBytes = 5;
constexpr uint32_t kCompressionTypeFactor = 0x6b9083d9;
constexpr BytesView kPropertiesKey = "rocksdb.properties";

// Returns nothing unless all `size` bytes can be read.
Bytes read_exactly(TableRead read, uint64_t offset, uint64_t size) {
  Bytes bytes(size, '\0');
  return read(offset, size, bytes.data()).size() == size ? bytes : Bytes();
}

// Returns the block that `handle` begins with, and its trailer, or nothing.
Bytes read_block(TableRead read, BytesView handle, uint64_t file_bytes) {
  Reader reader(handle);
  const uint64_t offset = reader.read_varint();
  const uint64_t size = reader.read_varint();
  if (reader.has_failed() || size > file_bytes) return {};
  return offset > file_bytes ? Bytes() : read_exactly(read, offset, size + kTrailerBytes);
}

// RocksDB's kXXH3 checksum.
bool has_valid_checksum(BytesView block) {
  Reader reader(block);
  const auto hash =
      static_cast<uint32_t>(compute_checksum(reader.read_raw(block.size() - kTrailerBytes)));
  const auto compression_type = reader.read_fixed<uint8_t>();
  return reader.read_fixed<uint32_t>() == (hash ^ (compression_type * kCompressionTypeFactor));
}

}  // namespace

bool has_damaged_properties(uint64_t file_bytes, TableRead read) {
  if (file_bytes < kFooterBytes) return false;
  const Bytes footer = read_exactly(read, file_bytes - kFooterBytes, kFooterBytes);
  if (footer.empty()) return false;
  // The metaindex block stores each key whole, and the key's handle right after it.
  const Bytes metaindex = read_block(read, BytesView(footer).substr(1), file_bytes);
  const size_t key_offset = metaindex.find(kPropertiesKey);
  if (key_offset == Bytes::npos) return false;
  const Bytes properties =
      read_block(read, BytesView(metaindex).substr(key_offset + kPropertiesKey.size()), file_bytes);
  return !properties.empty() && !has_valid_checksum(properties);
}

}  // namespace cirrus::rocksdb_engine
