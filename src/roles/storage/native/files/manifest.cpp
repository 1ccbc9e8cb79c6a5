#include "roles/storage/native/files/manifest.h"

#include "base/checksum.h"
#include "base/probe.h"
#include "base/serialization.h"
#include "roles/storage/persistence/engine.h"

namespace cirrus::native_engine {
namespace {

constexpr std::array<std::string_view, 2> kCopyNames = {"manifest-a", "manifest-b"};
constexpr BytesView kMagic = "CKVTABLE";
constexpr uint32_t kFormatVersion = 1;
constexpr size_t kHeaderBytes = kMagic.size() + 2 * sizeof(uint32_t);
constexpr uint64_t kMaxFileBytes = 256 * kMebibyte;

Bytes encode_manifest(const ManifestRecord& manifest) {
  const Bytes payload = serialize(manifest);
  Bytes encoded(kMagic);
  Writer(encoded).write_fixed(kFormatVersion);
  Writer(encoded).write_fixed(static_cast<uint32_t>(payload.size()));
  encoded += payload;
  Writer(encoded).write_fixed(compute_checksum(encoded));
  return encoded;
}

// Returns the part of `content` up to the end of its checksum, or nothing if that is damaged.
std::optional<BytesView> find_intact_prefix(BytesView content) {
  Reader reader(content);
  const bool has_magic = reader.read_raw(kMagic.size()) == kMagic;
  reader.read_fixed<uint32_t>();
  const size_t size = kHeaderBytes + reader.read_raw(reader.read_fixed<uint32_t>()).size();
  const auto checksum = reader.read_fixed<uint64_t>();
  if (!has_magic || reader.has_failed() || checksum != compute_checksum(content.substr(0, size))) {
    return std::nullopt;
  }
  return content.substr(0, size + sizeof(checksum));
}

Result<ManifestRecord> decode_manifest(BytesView encoded, const std::string& path) {
  const auto version = load_integer<uint32_t>(encoded.substr(kMagic.size()), 0);
  if (version != kFormatVersion) {
    return make_error(ErrorCode::unsupported_format, "{} has engine format {}, expected {}", path,
                      version, kFormatVersion);
  }
  Result<ManifestRecord> manifest = deserialize<ManifestRecord>(
      encoded.substr(kHeaderBytes, encoded.size() - kHeaderBytes - sizeof(uint64_t)));
  if (!manifest.is_ok()) return make_error(ErrorCode::data_corrupt, "{} is malformed", path);
  return manifest;
}

bool is_damage(const Error& error) {
  return error.code == ErrorCode::data_corrupt || error.code == ErrorCode::file_not_found;
}

}  // namespace

Result<bool> has_manifest(FileSystem& file_system, const std::string& directory) {
  const Result<std::vector<std::string>> names = file_system.list_directory(directory);
  if (names.has_error(ErrorCode::file_not_found)) return false;
  CIRRUS_RETURN_IF_ERROR(names);
  return std::ranges::find_first_of(*names, kCopyNames) != names->end();
}

std::string ManifestFiles::get_path(size_t copy) const {
  return fmt::format("{}/{}", directory_, kCopyNames.at(copy));
}

// A process that has crashed, or whose sync has failed, may have left the copy in the page cache
// only. The result is what the device holds.
Result<Bytes> ManifestFiles::read_copy(size_t copy) {
  const auto file = environment_.get_file_system().open_file(get_path(copy), OpenMode::existing);
  CIRRUS_RETURN_IF_ERROR(file);
  CIRRUS_RETURN_IF_ERROR((*file)->sync());
  (*file)->evict_cached_pages();
  const Result<uint64_t> size = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(size);
  const Result<Bytes> content = (*file)->read(0, std::min(*size, kMaxFileBytes));
  if (!content.is_ok()) return Error{ErrorCode::data_corrupt, content.get_error().message};
  if (const std::optional<BytesView> encoded = find_intact_prefix(*content)) return Bytes(*encoded);
  return make_error(ErrorCode::data_corrupt, "{} has a checksum mismatch", get_path(copy));
}

Result<ManifestRecord> ManifestFiles::load_manifest() {
  std::optional<ManifestRecord> newest;
  std::string defects;
  std::array<Bytes, 2> contents;
  for (size_t copy = 0; copy < contents.size(); ++copy) {
    Result<Bytes> encoded = read_copy(copy);
    Result<ManifestRecord> manifest =
        encoded.is_ok() ? decode_manifest(*encoded, get_path(copy)) : encoded.get_error();
    if (!manifest.is_ok()) {
      if (!is_damage(manifest.get_error())) return manifest;
      defects += "; " + manifest.get_error().message;
      continue;
    }
    contents.at(copy) = *std::move(encoded);
    if (newest.has_value() && newest->sequence_number >= manifest->sequence_number) continue;
    newest = *std::move(manifest);
    encoded_ = contents.at(copy);
    first_written_copy_ = 1 - copy;
  }
  if (!newest.has_value()) {
    return make_error(ErrorCode::data_corrupt, "directory {}/{} has no intact manifest{}",
                      environment_.get_file_system().get_root_path(), directory_, defects);
  }
  needs_repair_ = contents[0] != contents[1];
  return *std::move(newest);
}

// The write that follows needs no further space, except on a file system that copies on write.
Result<std::unique_ptr<File>> ManifestFiles::allocate_copy(size_t copy, size_t byte_count) {
  FileSystem& file_system = environment_.get_file_system();
  Result<std::unique_ptr<File>> file = file_system.open_file(get_path(copy), OpenMode::existing);
  if (file.has_error(ErrorCode::file_not_found)) {
    needs_directory_sync_ = true;
    file = file_system.open_file(get_path(copy), OpenMode::truncate);
  }
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<uint64_t> size = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(size);
  // A new file has no padding, so that the end of a checkpoint's copy identifies its content.
  if (*size < byte_count) {
    CIRRUS_RETURN_IF_ERROR((*file)->resize(*size == 0 ? byte_count : 2 * byte_count));
  }
  if (needs_directory_sync_) CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(directory_));
  needs_directory_sync_ = false;
  return file;
}

Status ManifestFiles::write_copy(File& file, BytesView encoded) {
  return environment_.time_call([&]() -> Status {
    CIRRUS_RETURN_IF_ERROR(file.write(0, encoded));
    return file.sync();
  });
}

Status ManifestFiles::store_manifest(const ManifestRecord& manifest) {
  Bytes encoded = encode_manifest(manifest);
  const auto first_file = allocate_copy(first_written_copy_, encoded.size());
  CIRRUS_RETURN_IF_ERROR(first_file);
  const auto second_file = allocate_copy(1 - first_written_copy_, encoded.size());
  CIRRUS_RETURN_IF_ERROR(second_file);
  for (File* file : {first_file->get(), second_file->get()}) {
    const Status status = write_copy(*file, encoded);
    // The first manifest replaces none, so its write may be repeated.
    if (status.has_error(ErrorCode::disk_full) && !encoded_.empty()) {
      return make_error(kEngineStopped, "the engine has stopped: {}", status.get_error().message);
    }
    CIRRUS_RETURN_IF_ERROR(status);
  }
  encoded_ = std::move(encoded);
  needs_repair_ = false;
  return {};
}

Status ManifestFiles::verify_copies() {
  std::array<bool, 2> is_intact{};
  for (size_t copy = 0; copy < is_intact.size(); ++copy) {
    const Result<Bytes> encoded = read_copy(copy);
    // A lack of descriptors or of space says nothing about the copy.
    if (encoded.has_error(ErrorCode::unavailable) || encoded.has_error(ErrorCode::disk_full)) {
      return {};
    }
    if (!encoded.is_ok() && !is_damage(encoded.get_error())) return encoded.get_error();
    is_intact.at(copy) = encoded.is_ok() && *encoded == encoded_;
  }
  if (!is_intact[0] && !is_intact[1]) {
    return make_error(ErrorCode::data_corrupt, "both {} and {} are damaged", get_path(0),
                      get_path(1));
  }
  if (is_intact[0] && is_intact[1]) return {};
  first_written_copy_ = is_intact[0] ? 1 : 0;
  needs_repair_ = true;
  return {};
}

Status ManifestFiles::repair_copy() {
  if (!needs_repair_) return {};
  CIRRUS_PROBE("engine rewrites a stale or damaged copy of its manifest");
  const auto file = allocate_copy(first_written_copy_, encoded_.size());
  CIRRUS_RETURN_IF_ERROR(file);
  CIRRUS_RETURN_IF_ERROR(write_copy(**file, encoded_));
  needs_repair_ = false;
  return {};
}

}  // namespace cirrus::native_engine
