#include "roles/storage/rocksdb/manifest_repair.h"

#include <bit>
#include <boost/crc.hpp>

#include "base/probe.h"
#include "base/serialization.h"

namespace cirrus::rocksdb_engine {
namespace {

// RocksDB's log format: blocks of records, each with a masked CRC-32C of its type and payload.
constexpr size_t kBlockBytes = 32 * kKibibyte;
constexpr size_t kRecordHeaderBytes = 7;
constexpr uint32_t kChecksumMask = 0xa282ead8;
using Crc32c = boost::crc_optimal<32, 0x1edc6f41, 0xffffffff, 0xffffffff, true, true>;

// Returns the size of the record at the start of `block`, or 0 if it is invalid.
size_t measure_record(BytesView block) {
  Reader reader(block);
  const auto masked_checksum = reader.read_fixed<uint32_t>();
  const auto payload_bytes = reader.read_fixed<uint16_t>();
  const BytesView type_and_payload = reader.read_raw(1 + payload_bytes);
  Crc32c crc;
  crc.process_bytes(type_and_payload.data(), type_and_payload.size());
  const bool is_valid = !reader.has_failed() &&
                        std::rotr<uint32_t>(crc.checksum(), 15) + kChecksumMask == masked_checksum;
  return is_valid ? kRecordHeaderBytes + payload_bytes : 0;
}

Status truncate_at_invalid_record(File& file) {
  for (uint64_t block_offset = 0;; block_offset += kBlockBytes) {
    const Result<Bytes> block = file.read(block_offset, kBlockBytes);
    CIRRUS_RETURN_IF_ERROR(block);
    for (size_t offset = 0; offset + kRecordHeaderBytes <= block->size();) {
      const size_t record_bytes = measure_record(BytesView(*block).substr(offset));
      if (record_bytes == 0) {
        CIRRUS_PROBE("engine truncates a torn RocksDB manifest");
        CIRRUS_RETURN_IF_ERROR(file.resize(block_offset + offset));
        return file.sync();
      }
      offset += record_bytes;
    }
    if (block->size() < kBlockBytes) return {};
  }
}

}  // namespace

Status truncate_torn_manifest(FileSystem& file_system, const std::string& directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  CIRRUS_RETURN_IF_ERROR(names);
  for (const std::string& name : *names) {
    if (!name.starts_with("MANIFEST-")) continue;
    const Result<std::unique_ptr<File>> file =
        file_system.open_file(fmt::format("{}/{}", directory, name), OpenMode::existing);
    CIRRUS_RETURN_IF_ERROR(file);
    CIRRUS_RETURN_IF_ERROR(truncate_at_invalid_record(**file));
  }
  return {};
}

}  // namespace cirrus::rocksdb_engine
