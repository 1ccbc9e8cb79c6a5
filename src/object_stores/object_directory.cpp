#include "object_stores/object_directory.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <ranges>

#include "runtime/real/file_descriptor.h"
#include "runtime/real/posix_file_system.h"

namespace cirrus {
namespace {

using Path = std::filesystem::path;

// The nodes and the administrator may be different users of one group. The modes are set after
// the creation, because the umask removes the group's write permission.
constexpr mode_t kDirectoryMode = 02770;
constexpr mode_t kFileMode = 0660;

constexpr std::string_view kTemporarySuffix = ".tmp";
// Each part of a transfer counts as progress.
constexpr size_t kPartBytes = kMebibyte;
// Up to 16 reads share the link.
constexpr size_t kReadPartBytes = 128 * kKibibyte;

Error make_system_error(std::string_view operation, const Path& path, int error_number = errno) {
  const bool is_full = error_number == ENOSPC || error_number == EDQUOT;
  return make_error(is_full ? ErrorCode::disk_full : ErrorCode::io_error, "cannot {} {}: {}",
                    operation, path.string(), describe_errno(error_number));
}

Status sync_directory(const Path& path) {
  const FileDescriptor directory(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!directory.is_valid() || ::fsync(directory.get()) != 0)
    return make_system_error("sync", path);
  return {};
}

// Creates the missing directories of `path` that lie below `existing_ancestor`.
Status create_directories(Path path, const Path& existing_ancestor) {
  std::vector<Path> missing_paths;
  for (; path != existing_ancestor && ::access(path.c_str(), F_OK) != 0;
       path = path.parent_path()) {
    missing_paths.push_back(path);
  }
  for (const Path& missing_path : missing_paths | std::views::reverse) {
    if (::mkdir(missing_path.c_str(), kDirectoryMode) == 0) {
      // Some file systems have fixed modes, so a failure is no error.
      ::chmod(missing_path.c_str(), kDirectoryMode);
    } else if (errno == ENOENT) {
      return make_error(ErrorCode::io_error,
                        "directory {} does not exist; check the URL, and that it is mounted",
                        missing_path.parent_path().string());
    } else if (errno != EEXIST) {
      return make_system_error("create directory", missing_path);
    }
    CIRRUS_RETURN_IF_ERROR(sync_directory(missing_path.parent_path()));
  }
  return {};
}

Status write_new_file(const Path& path, BytesView content, ProgressCounter& progress) {
  const FileDescriptor file(
      ::open(path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, kFileMode));
  if (!file.is_valid()) return make_system_error("create", path);
  ::fchmod(file.get(), kFileMode);
  while (!content.empty()) {
    const ssize_t byte_count =
        ::write(file.get(), content.data(), std::min(content.size(), kPartBytes));
    if (byte_count < 0 && errno != EINTR) return make_system_error("write", path);
    content.remove_prefix(std::max<ssize_t>(byte_count, 0));
    // The final sync of a slow NFS server would otherwise wait for the whole file.
    if (!content.empty() &&
        ::sync_file_range(file.get(), 0, 0, SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE) !=
            0 &&
        errno != ENOSYS) {
      return make_system_error("write", path);
    }
    progress += std::max<ssize_t>(byte_count, 0);
  }
  if (::fdatasync(file.get()) != 0) return make_system_error("sync", path);
  return {};
}

// Removes `directory` if it has no object, with the temporary files of killed writers. A running
// writer fails to link its file, and repeats the creation.
void remove_unused_directory(const Path& directory) {
  std::vector<Path> temporary_paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error);
       entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    if (!entry->path().native().ends_with(kTemporarySuffix)) return;
    temporary_paths.push_back(entry->path());
  }
  if (error) return;
  for (const Path& path : temporary_paths) ::unlink(path.c_str());
  ::rmdir(directory.c_str());
}

}  // namespace

Result<std::shared_ptr<BlockingObjectStore>> ObjectDirectory::open_url(std::string_view url) {
  Path root = Path(url.substr(kScheme.size())).lexically_normal();
  if (!root.has_filename()) root = root.parent_path();
  if (root.is_absolute() && root.has_filename()) return std::make_shared<ObjectDirectory>(root);
  return make_error(ErrorCode::invalid_argument,
                    "URL '{}' must have the form file:///DIRECTORY, with an absolute path",
                    escape_bytes(url));
}

Status ObjectDirectory::create_object(const std::string& name, BytesView content,
                                      uint64_t writer_id, ProgressCounter& progress) const {
  const Path path = root_ / name;
  const Path directory = path.parent_path();
  // Only a top-level object creates the root, and none its parent, so that nothing fills the disk
  // below a lost mount.
  CIRRUS_RETURN_IF_ERROR(
      create_directories(directory, directory == root_ ? root_.parent_path() : root_));
  const Path temporary_path =
      fmt::format("{}.{:016x}{}", path.string(), writer_id, kTemporarySuffix);
  Status status = write_new_file(temporary_path, content, progress);
  // Unlike rename(), link() never replaces its target, on NFS too.
  if (status.is_ok() && ::link(temporary_path.c_str(), path.c_str()) != 0) {
    status = errno == EEXIST ? make_error(ErrorCode::object_exists, "{} exists", path.string())
                             : make_system_error("link", path);
  }
  ::unlink(temporary_path.c_str());
  if (!status.has_error(ErrorCode::object_exists)) CIRRUS_RETURN_IF_ERROR(status);
  // The writer of an existing object may have ended before its own sync.
  CIRRUS_RETURN_IF_ERROR(sync_directory(directory));
  return status;
}

Result<Bytes> ObjectDirectory::read_object(const std::string& name, uint64_t offset, size_t size,
                                           ProgressCounter& progress) const {
  const Result<std::unique_ptr<File>> file = open_posix_file_for_reading(root_ / name);
  CIRRUS_RETURN_IF_ERROR(file);
  const Result<uint64_t> file_size = (*file)->get_size();
  CIRRUS_RETURN_IF_ERROR(file_size);
  size = std::min<uint64_t>(size, *file_size - std::min(offset, *file_size));
  Bytes content;
  content.reserve(size);
  while (content.size() < size) {
    const Result<Bytes> part =
        (*file)->read(offset + content.size(), std::min(size - content.size(), kReadPartBytes));
    CIRRUS_RETURN_IF_ERROR(part);
    if (part->empty()) break;
    content += *part;
    progress += part->size();
  }
  return content;
}

Result<std::vector<ListedObject>> ObjectDirectory::list_objects(const std::string& prefix,
                                                                const std::string& start_after,
                                                                size_t max_count) const {
  std::vector<ListedObject> listing;
  // In descending order. The name of a directory ends with '/'.
  std::vector<std::string> pending_names{prefix};
  while (!pending_names.empty() && listing.size() < max_count) {
    std::string name = std::move(pending_names.back());
    pending_names.pop_back();
    if (!name.ends_with('/')) {
      if (name <= start_after || name.ends_with(kTemporarySuffix)) continue;
      std::error_code error;
      const uint64_t size = std::filesystem::file_size(root_ / name, error);
      listing.push_back({std::move(name), error ? std::nullopt : std::optional(size)});
      continue;
    }
    if (name < start_after && !start_after.starts_with(name)) continue;
    const auto previous_count = std::ssize(pending_names);
    std::error_code error;
    std::error_code ignored_error;  // The entry may have been removed.
    for (std::filesystem::directory_iterator entry(root_ / name, error);
         entry != std::filesystem::directory_iterator(); entry.increment(error)) {
      pending_names.push_back(name + entry->path().filename().string() +
                              (entry->is_directory(ignored_error) ? "/" : ""));
    }
    if (error && error != std::errc::no_such_file_or_directory) {
      return make_system_error("list", root_ / name, error.value());
    }
    std::sort(pending_names.begin() + previous_count, pending_names.end(), std::greater());
  }
  return listing;
}

Status ObjectDirectory::delete_object(const std::string& name) const {
  const Path path = root_ / name;
  if (::unlink(path.c_str()) != 0 && errno != ENOENT) return make_system_error("delete", path);
  if (path.parent_path() != root_) remove_unused_directory(path.parent_path());
  return {};
}

}  // namespace cirrus
