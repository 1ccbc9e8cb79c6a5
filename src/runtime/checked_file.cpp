#include "runtime/checked_file.h"

#include <filesystem>

#include "base/checksum.h"
#include "base/serialization.h"

namespace cirrus {
namespace {

constexpr size_t kMaxFileSize = 64 * kMebibyte;

}  // namespace

Status replace_file(FileSystem& file_system, const std::string& path, BytesView content,
                    const std::string& temporary_suffix) {
  const std::string temporary_path = path + temporary_suffix;
  Result<std::unique_ptr<File>> file = file_system.open_file(temporary_path, OpenMode::truncate);
  CIRRUS_RETURN_IF_ERROR(file);
  CIRRUS_RETURN_IF_ERROR((*file)->write(0, content));
  CIRRUS_RETURN_IF_ERROR((*file)->sync());
  file->reset();
  // While the old file is open, its blocks stay allocated. ext4 with data=writeback could otherwise
  // overwrite them before the rename is durable. A file that cannot be opened is still replaced.
  file = file_system.open_file(path, OpenMode::existing);
  if (file.has_error(ErrorCode::unavailable)) return file.get_error();
  CIRRUS_RETURN_IF_ERROR(file_system.rename(temporary_path, path));
  return file_system.sync_directory(std::filesystem::path(path).parent_path());
}

// Layout: checksum (8 bytes, seeded with the format version), format version (4 bytes), payload.
Status write_checked_file(FileSystem& file_system, const std::string& path, BytesView payload) {
  Bytes content;
  Writer writer(content);
  writer.write_fixed(compute_checksum(payload, kDiskFormatVersion));
  writer.write_fixed(kDiskFormatVersion);
  content += payload;
  return replace_file(file_system, path, content);
}

Result<Bytes> read_checked_file(FileSystem& file_system, const std::string& path,
                                uint32_t* payload_format) {
  Result<std::unique_ptr<File>> file = file_system.open_file(path, OpenMode::existing);
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<uint64_t> size = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(size);
  const Result<Bytes> content = (*file)->read(0, std::min<uint64_t>(*size, kMaxFileSize));
  CIRRUS_RETURN_IF_ERROR(content);

  Reader reader(*content);
  const auto checksum = reader.read_fixed<uint64_t>();
  const auto format_version = reader.read_fixed<uint32_t>();
  const BytesView payload = reader.get_remaining();
  if (reader.has_failed() || checksum != compute_checksum(payload, format_version)) {
    return make_error(ErrorCode::data_corrupt, "file {}/{} does not match its checksum",
                      file_system.get_root_path(), path);
  }
  if (format_version > kDiskFormatVersion) {
    return make_error(ErrorCode::unsupported_format,
                      "file {}/{} has disk format version {}, but this binary supports versions "
                      "up to {}; run a newer cirruskv",
                      file_system.get_root_path(), path, format_version, kDiskFormatVersion);
  }
  // The writer may have crashed between its rename and its directory sync.
  CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(std::filesystem::path(path).parent_path()));
  if (payload_format != nullptr) *payload_format = format_version;
  return Bytes(payload);
}

}  // namespace cirrus
