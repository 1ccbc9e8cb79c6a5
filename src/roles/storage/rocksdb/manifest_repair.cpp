#include "roles/storage/rocksdb/manifest_repair.h"

#include <bit>
#include <boost/crc.hpp>

#include "base/probe.h"
#include "base/serialization.h"
#include "roles/storage/rocksdb/conversions.h"
#include "runtime/checked_file.h"

namespace cirrus::rocksdb_engine {
namespace {

constexpr std::string_view kOriginalPrefix = "original-";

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

// Returns the remaining content.
Result<Bytes> truncate_at_invalid_record(FileSystem& file_system, const std::string& directory,
                                         const std::string& name) {
  const Result<std::unique_ptr<File>> file =
      file_system.open_file(fmt::format("{}/{}", directory, name), OpenMode::existing);
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<uint64_t> file_bytes = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(file_bytes);
  Result<Bytes> content = (*file)->read(0, *file_bytes);
  CIRRUS_RETURN_IF_ERROR(content);
  const size_t valid_bytes = measure_valid_records(*content);
  if (valid_bytes == content->size()) return content;
  (*file)->evict_cached_pages();
  const Result<Bytes> second_content = (*file)->read(0, *file_bytes);
  CIRRUS_RETURN_IF_ERROR(second_content);
  if (*second_content != *content) {
    return make_error(ErrorCode::data_corrupt, "two reads of {}/{} differ", directory, name);
  }
  CIRRUS_PROBE("engine truncates a torn RocksDB manifest");
  const std::string copy_path = fmt::format("{}/{}{}", directory, kOriginalPrefix, name);
  CIRRUS_RETURN_IF_ERROR(replace_file(file_system, copy_path, *content));
  CIRRUS_RETURN_IF_ERROR((*file)->resize(valid_bytes));
  CIRRUS_RETURN_IF_ERROR((*file)->sync());
  return content->substr(0, valid_bytes);
}

Result<std::vector<std::string>> list_names(FileSystem& file_system, const std::string& directory,
                                            std::string_view prefix) {
  Result<std::vector<std::string>> names = file_system.list_directory(directory);
  CIRRUS_RETURN_IF_ERROR(names);
  std::erase_if(*names, [prefix](const std::string& name) { return !name.starts_with(prefix); });
  return names;
}

}  // namespace

size_t measure_valid_records(BytesView content) {
  for (size_t block_offset = 0; block_offset < content.size(); block_offset += kBlockBytes) {
    const BytesView block = content.substr(block_offset, kBlockBytes);
    for (size_t offset = 0; offset + kRecordHeaderBytes <= block.size();) {
      const size_t record_bytes = measure_record(block.substr(offset));
      if (record_bytes == 0) return block_offset + offset;
      offset += record_bytes;
    }
  }
  return content.size();
}

Result<ValidatedManifests> truncate_torn_manifests(FileSystem& file_system,
                                                   const std::string& directory) {
  const Result<std::vector<std::string>> names =
      list_names(file_system, directory, kManifestPrefix);
  CIRRUS_RETURN_IF_ERROR(names);
  ValidatedManifests manifests;
  for (const std::string& name : *names) {
    Result<Bytes> content = truncate_at_invalid_record(file_system, directory, name);
    CIRRUS_RETURN_IF_ERROR(content);
    manifests.content_by_name[name] = *std::move(content);
  }
  Result<std::vector<std::string>> original_names =
      list_names(file_system, directory, kOriginalPrefix);
  CIRRUS_RETURN_IF_ERROR(original_names);
  manifests.original_names = *std::move(original_names);
  return manifests;
}

}  // namespace cirrus::rocksdb_engine
