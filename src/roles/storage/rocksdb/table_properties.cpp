#include "roles/storage/rocksdb/table_properties.h"

#include "base/serialization.h"
#include "roles/storage/rocksdb/reader/block_file.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr BytesView kPropertiesKey = "rocksdb.properties";

// Returns nothing unless all `size` bytes can be read.
Bytes read_exactly(TableRead read, uint64_t offset, uint64_t size) {
  Bytes bytes(size, '\0');
  return read(offset, size, bytes.data()).size() == size ? bytes : Bytes();
}

// Returns the block that `handle` begins with, and its trailer, or nothing.
Bytes read_block(TableRead read, BytesView handle, uint64_t file_bytes) {
  Reader reader(handle);
  const auto [offset, size] = BlockHandle::decode(reader);
  if (reader.has_failed() || size > file_bytes) return {};
  return offset > file_bytes ? Bytes() : read_exactly(read, offset, size + kBlockTrailerBytes);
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
