#include "roles/storage/rocksdb/reader/tombstone_stream.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <algorithm>

#include "base/checksum.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr uint64_t kPartBytes = 256 * kKibibyte;

// The result has the kBlockTrailerBytes that follow the part too.
Result<Bytes> read_part(const BlockFile& file, BlockHandle handle, size_t part_index) {
  const uint64_t offset = part_index * kPartBytes;
  return file.read_bytes(handle.offset + offset,
                         std::min(kPartBytes, handle.size - offset) + kBlockTrailerBytes,
                         ReadMode::blocking);
}

Error make_checksum_error(const BlockFile& file, BlockHandle handle) {
  return file.make_damage_error(fmt::format("a checksum mismatch at offset {}", handle.offset));
}

// Returns a checksum for each part, which verifies a second read of it. RocksDB never compresses a
// range-deletion block.
Result<std::vector<uint64_t>> verify_block(const BlockFile& file, BlockHandle handle) {
  XXH3_state_t state{};
  XXH3_64bits_reset(&state);
  std::vector<uint64_t> part_checksums;
  Bytes trailer;
  while (part_checksums.size() * kPartBytes < handle.size) {
    const Result<Bytes> part = read_part(file, handle, part_checksums.size());
    CIRRUS_RETURN_IF_ERROR(part);
    part_checksums.push_back(compute_checksum(*part));
    XXH3_64bits_update(&state, part->data(), part->size() - kBlockTrailerBytes);
    trailer = part->substr(part->size() - kBlockTrailerBytes);
  }
  if (trailer != make_block_trailer(XXH3_64bits_digest(&state))) {
    return make_checksum_error(file, handle);
  }
  return part_checksums;
}

// Removes the complete entries from the start of `input`. Each has a whole key. The restart offsets
// that follow the last entry begin with four zero bytes, so they stay in `input`.
std::vector<Span> take_entries(Bytes& input) {
  std::vector<Span> tombstones;
  Reader reader(input);
  size_t remaining_bytes = input.size();
  while (true) {
    reader.read_varint();  // The size of the shared prefix.
    const size_t key_size = reader.read_varint();
    const size_t value_size = reader.read_varint();
    if (key_size < sizeof(uint64_t)) break;
    const BytesView begin = reader.read_raw(key_size - sizeof(uint64_t));
    const auto tag = reader.read_fixed<uint64_t>();
    const BytesView end = reader.read_raw(value_size);
    if (reader.has_failed()) break;
    tombstones.push_back({{Bytes(begin), Bytes(end)}, get_sequence_number(tag)});
    remaining_bytes = reader.get_remaining().size();
  }
  input.erase(0, input.size() - remaining_bytes);
  return tombstones;
}

}  // namespace

Status stream_range_tombstones(const BlockFile& file, BlockHandle handle, TombstoneVisitor visit) {
  const Result<std::vector<uint64_t>> part_checksums = verify_block(file, handle);
  CIRRUS_RETURN_IF_ERROR(part_checksums);
  Bytes input;
  for (size_t index = 0; index < part_checksums->size(); ++index) {
    const Result<Bytes> part = read_part(file, handle, index);
    CIRRUS_RETURN_IF_ERROR(part);
    if (compute_checksum(*part) != (*part_checksums)[index]) {
      return make_checksum_error(file, handle);
    }
    input.append(*part, 0, part->size() - kBlockTrailerBytes);
    CIRRUS_RETURN_IF_ERROR(visit(take_entries(input)));
    if (input.starts_with(Bytes(sizeof(uint32_t), '\0'))) break;
  }
  return {};
}

}  // namespace cirrus::rocksdb_engine
