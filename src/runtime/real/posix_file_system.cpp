#include "runtime/real/posix_file_system.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <filesystem>

#include "runtime/real/file_calls.h"

namespace cirrus {
namespace {

constexpr mode_t kPrivateDirectoryMode = 0700;

Status check_result(const std::error_code& error, std::string_view operation,
                    const std::string& path) {
  if (error) return make_file_error(operation, path, error.value());
  return {};
}

class PosixFile final : public File {
 public:
  PosixFile(FileDescriptor descriptor, std::string path)
      : descriptor_(std::move(descriptor)), path_(std::move(path)) {}

  Result<Bytes> read(uint64_t offset, size_t size) override {
    CIRRUS_RETURN_IF_ERROR(set_direct(false));
    Bytes bytes(size, '\0');
    size_t filled = 0;
    while (filled < size) {
      const ssize_t count = TEMP_FAILURE_RETRY(
          pread(descriptor_.get(), &bytes[filled], size - filled, offset + filled));
      if (count < 0) return make_file_error("read", path_);
      if (count == 0) break;
      filled += count;
    }
    bytes.resize(filled);
    return bytes;
  }

  Status write(uint64_t offset, BytesView bytes) override {
    CIRRUS_RETURN_IF_ERROR(set_direct(false));
    while (!bytes.empty()) {
      const ssize_t count =
          TEMP_FAILURE_RETRY(pwrite(descriptor_.get(), bytes.data(), bytes.size(), offset));
      if (count < 0) return make_file_error("write", path_);
      bytes.remove_prefix(count);
      offset += count;
    }
    return {};
  }

  // Bypasses the page cache where the alignment and the file system allow it.
  Status write_durably(uint64_t offset, BytesView bytes) override {
    const bool is_aligned = offset % sizeof(Block) == 0 && bytes.size() % sizeof(Block) == 0;
    if (!is_aligned || bytes.empty() || !set_direct(true).is_ok()) {
      return File::write_durably(offset, bytes);
    }
    const size_t buffer_bytes = std::min(bytes.size(), kMaxDirectWriteBytes);
    const auto blocks = std::make_unique_for_overwrite<Block[]>(buffer_bytes / sizeof(Block));
    while (!bytes.empty()) {
      const size_t size = bytes.copy(reinterpret_cast<char*>(blocks.get()), buffer_bytes);
      const ssize_t count =
          TEMP_FAILURE_RETRY(pwrite(descriptor_.get(), blocks.get(), size, offset));
      // These two errors reject the request before any I/O.
      if (count < 0 && errno != EINVAL && errno != EOPNOTSUPP)
        return make_file_error("write", path_);
      const size_t written_bytes = std::max<ssize_t>(count, 0);
      offset += written_bytes;
      bytes.remove_prefix(written_bytes);
      if (written_bytes < size) return File::write_durably(offset, bytes);
    }
    // RWF_DSYNC would save this call, but FUSE file systems in direct_io mode ignore that flag.
    return sync();
  }

  Status resize(uint64_t size) override {
    const Result<uint64_t> old_size = get_size();
    CIRRUS_RETURN_IF_ERROR(old_size);
    if (size > *old_size) {
      int error_number = EINTR;
      while (error_number == EINTR) {
        error_number = posix_fallocate(descriptor_.get(), *old_size, size - *old_size);
      }
      return error_number == 0 ? Status() : make_file_error("extend", path_, error_number);
    }
    if (TEMP_FAILURE_RETRY(ftruncate(descriptor_.get(), size)) == 0) return {};
    return make_file_error("resize", path_);
  }

  Status sync() override {
    if (fdatasync(descriptor_.get()) == 0) return {};
    const int error_number = errno;
    // The unwritten pages are clean now, so reads and partial writes would use them.
    evict_cached_pages();
    return make_file_error("sync", path_, error_number);
  }

  void evict_cached_pages() override {
    posix_fadvise(descriptor_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

  Result<uint64_t> get_size() override {
    struct stat status{};
    if (fstat(descriptor_.get(), &status) != 0) return make_file_error("stat", path_);
    return static_cast<uint64_t>(status.st_size);
  }

 private:
  // Bounds the aligned copy of a large write.
  static constexpr size_t kMaxDirectWriteBytes = 4 * kMebibyte;

  struct alignas(4 * kKibibyte) Block {
    std::array<char, 4 * kKibibyte> bytes;
  };

  Status set_direct(bool is_direct) {
    if (is_direct == is_direct_) return {};
    if (fcntl(descriptor_.get(), F_SETFL, is_direct ? O_DIRECT : 0) != 0) {
      return make_file_error("set the flags of", path_);
    }
    is_direct_ = is_direct;
    return {};
  }

  FileDescriptor descriptor_;
  std::string path_;
  bool is_direct_ = false;
};

// In these three functions, `display_path` is the one that errors show.
Result<FileDescriptor> open_descriptor(const std::string& path, const std::string& display_path,
                                       int flags, mode_t mode = 0) {
  FileDescriptor descriptor(TEMP_FAILURE_RETRY(open(path.c_str(), flags | O_CLOEXEC, mode)));
  if (!descriptor.is_valid()) return make_file_error("open", display_path);
  return descriptor;
}

Result<std::unique_ptr<File>> open_posix_file(const std::string& path,
                                              const std::string& display_path, int flags,
                                              mode_t mode = 0) {
  Result<FileDescriptor> descriptor = open_descriptor(path, display_path, flags, mode);
  CIRRUS_RETURN_IF_ERROR(descriptor);
  return std::make_unique<PosixFile>(*std::move(descriptor), display_path);
}

Status sync_posix_directory(const std::string& path, const std::string& display_path) {
  const Result<FileDescriptor> descriptor =
      open_descriptor(path, display_path, O_RDONLY | O_DIRECTORY);
  CIRRUS_RETURN_IF_ERROR(descriptor);
  if (fsync(descriptor->get()) == 0) return {};
  // A caller repeats its job after disk_full. A restart could only sync the same entries again.
  return make_file_error("sync", display_path);
}

// Creates the missing directories of the absolute `path`, and makes each one durable.
Status create_durable_directories(const std::filesystem::path& path, mode_t mode) {
  if (access(path.c_str(), F_OK) == 0) return {};
  const bool has_trailing_slash = !path.has_filename();
  if (has_trailing_slash) return create_durable_directories(path.parent_path(), mode);
  CIRRUS_RETURN_IF_ERROR(create_durable_directories(path.parent_path(), 0755));
  if (mkdir(path.c_str(), mode) != 0 && errno != EEXIST) return make_file_error("create", path);
  return sync_posix_directory(path.parent_path(), path.parent_path());
}

}  // namespace

Status PosixFileSystem::create_and_lock_root() {
  CIRRUS_RETURN_IF_ERROR(create_durable_directories(root_path_, kPrivateDirectoryMode));
  Result<FileDescriptor> descriptor =
      open_descriptor(root_path_, root_path_, O_RDONLY | O_DIRECTORY);
  CIRRUS_RETURN_IF_ERROR(descriptor);
  if (flock(descriptor->get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) return make_file_error("lock", root_path_);
    return make_error(ErrorCode::directory_in_use,
                      "data directory {} is in use by another process; stop that process or "
                      "choose another directory",
                      root_path_);
  }
  root_lock_ = *std::move(descriptor);
  // RocksDB takes only paths, and this one resolves to the descriptor's own directory.
  access_path_ = fmt::format("/proc/self/fd/{}", root_lock_.get());
  if (access(access_path_.c_str(), F_OK) != 0) return make_file_error("access", access_path_);
  // Whoever created the directory may not have synced its entry. The parent may be unreadable.
  static_cast<void>(sync_directory(".."));
  return {};
}

// An error other than the absence of the path may be transient, and proves no replacement.
Status PosixFileSystem::check_root_path() {
  std::error_code error;
  if (std::filesystem::equivalent(access_path_, root_path_, error)) return {};
  if (error && (std::filesystem::exists(root_path_, error) || error)) return {};
  return make_error(ErrorCode::io_error,
                    "{} no longer names the directory that this node opened: it was removed, "
                    "replaced or covered by a mount. Keep both directories, and start the node on "
                    "the one that holds its data",
                    root_path_);
}

Result<std::unique_ptr<File>> PosixFileSystem::open_file(const std::string& path, OpenMode mode) {
  return open_posix_file(get_full_path(path), get_display_path(path),
                         mode == OpenMode::truncate ? O_RDWR | O_CREAT | O_TRUNC : O_RDWR,
                         root_lock_.is_valid() ? 0600 : 0644);
}

Status PosixFileSystem::create_directory(const std::string& path) {
  // The root keeps the mode that an operator gave it, so each subdirectory protects its own files.
  const std::string full_path = get_full_path(path);
  if (mkdir(full_path.c_str(), kPrivateDirectoryMode) == 0 || errno == EEXIST) return {};
  return make_file_error("create", get_display_path(path));
}

Status PosixFileSystem::sync_directory(const std::string& path) {
  return sync_posix_directory(get_full_path(path), get_display_path(path));
}

Result<std::vector<std::string>> PosixFileSystem::list_directory(const std::string& path) {
  std::vector<std::string> names;
  std::error_code error;
  std::filesystem::directory_iterator entry(get_full_path(path), error);
  for (; !error && entry != std::filesystem::directory_iterator(); entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  CIRRUS_RETURN_IF_ERROR(check_result(error, "list", get_display_path(path)));
  std::ranges::sort(names);
  return names;
}

Status PosixFileSystem::rename(const std::string& old_path, const std::string& new_path) {
  std::error_code error;
  std::filesystem::rename(get_full_path(old_path), get_full_path(new_path), error);
  return check_result(error, "rename", get_display_path(old_path));
}

Status PosixFileSystem::remove_recursively(const std::string& path) {
  std::error_code error;
  std::filesystem::remove_all(get_full_path(path), error);
  return check_result(error, "remove", get_display_path(path));
}

Result<DiskSpace> PosixFileSystem::get_space() {
  std::error_code error;
  const std::filesystem::space_info space = std::filesystem::space(access_path_, error);
  CIRRUS_RETURN_IF_ERROR(check_result(error, "measure", root_path_));
  struct stat status{};
  if (stat(access_path_.c_str(), &status) != 0) return make_file_error("stat", root_path_);
  return DiskSpace{space.capacity, space.available, status.st_dev};
}

Result<std::unique_ptr<File>> open_posix_file_for_reading(const std::string& path) {
  // Opening a FIFO would wait for a writer.
  if (std::error_code error; std::filesystem::is_fifo(path, error)) {
    return make_error(ErrorCode::io_error, "{} is a FIFO, not a regular file", path);
  }
  return open_posix_file(path, path, O_RDONLY);
}

}  // namespace cirrus
