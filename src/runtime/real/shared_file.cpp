#include "runtime/real/shared_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>

#include <filesystem>
#include <tuple>

#include "runtime/checked_file.h"
#include "runtime/real/posix_file_system.h"

namespace cirrus {
namespace {

constexpr std::string_view kTemporaryExtension = ".tmp";
constexpr size_t kTemporaryIdDigits = 16;

struct TemporaryFile {
  std::string suffix;
  FileDescriptor lock;  // Shows that the file's writer still runs.
};

bool is_temporary_name(std::string_view name, const std::string& prefix) {
  if (!name.starts_with(prefix)) return false;
  name.remove_prefix(prefix.size());
  return name.find_first_not_of("0123456789abcdef") == kTemporaryIdDigits &&
         name.substr(kTemporaryIdDigits) == kTemporaryExtension;
}

// Deletes the temporary files of `target` whose writers have exited.
void delete_abandoned_files(const std::filesystem::path& target) {
  const std::string prefix = target.filename().string() + ".";
  std::error_code error;
  for (std::filesystem::directory_iterator entry(target.parent_path(), error), end;
       !error && entry != end; entry.increment(error)) {
    if (!is_temporary_name(entry->path().filename().string(), prefix)) continue;
    const FileDescriptor file(
        open(entry->path().c_str(), O_WRONLY | O_NOFOLLOW | O_NONBLOCK | O_CLOEXEC));
    if (flock(file.get(), LOCK_EX | LOCK_NB) == 0) unlink(entry->path().c_str());
  }
}

// Repeats the creation if another process's delete_abandoned_files() precedes the lock. A failure
// to create the file recurs in replace_file(), which reports it.
Result<TemporaryFile> create_temporary_file(const std::filesystem::path& target, mode_t mode) {
  constexpr int kMaxAttemptCount = 10;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    // Processes in different containers can have the same id.
    uint64_t random_id = 0;
    if (getentropy(&random_id, sizeof(random_id)) != 0) {
      return make_error(ErrorCode::io_error, "getentropy: {}", describe_errno());
    }
    std::string suffix =
        fmt::format(".{:0{}x}{}", random_id, kTemporaryIdDigits, kTemporaryExtension);
    const std::string path = target.string() + suffix;
    FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, mode));
    const bool is_taken = flock(file.get(), LOCK_EX | LOCK_NB) == 0
                              ? access(path.c_str(), F_OK) != 0
                              : errno == EWOULDBLOCK;
    if (!is_taken) return TemporaryFile{std::move(suffix), std::move(file)};
  }
  return make_error(ErrorCode::io_error, "other processes have deleted {} temporary files of {}",
                    kMaxAttemptCount, target.string());
}

// Only root may change the owner, but any member may change the group.
void copy_attributes(const FileDescriptor& file, const struct stat& attributes) {
  std::ignore = fchown(file.get(), static_cast<uid_t>(-1), attributes.st_gid);
  std::ignore = fchown(file.get(), attributes.st_uid, static_cast<gid_t>(-1));
  // replace_file() has to open even the copy of a read-only file.
  fchmod(file.get(), (attributes.st_mode & ACCESSPERMS) | S_IRUSR | S_IWUSR);
}

bool is_writable(const std::filesystem::path& path) {
  return faccessat(AT_FDCWD, path.c_str(), W_OK, AT_EACCESS) == 0;
}

// A container may have the file as a bind mount.
bool needs_overwrite(const std::filesystem::path& target) {
  struct statx attributes{};
  if (statx(AT_FDCWD, target.c_str(), 0, STATX_TYPE, &attributes) != 0) return false;
  if (!S_ISREG(attributes.stx_mode) || !is_writable(target)) return false;
  return (attributes.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 ||
         !is_writable(target.parent_path());
}

// One write covers all old bytes, so that a crash before the truncation leaves a valid file.
Status overwrite_file(const std::filesystem::path& target, BytesView content) {
  const FileDescriptor file(open(target.c_str(), O_WRONLY | O_CLOEXEC));
  struct stat attributes{};
  if (flock(file.get(), LOCK_EX | LOCK_NB) == 0 && fstat(file.get(), &attributes) == 0) {
    Bytes padded(content);
    padded.resize(std::max(padded.size(), static_cast<size_t>(attributes.st_size)), '\n');
    if (pwrite(file.get(), padded.data(), padded.size(), 0) == std::ssize(padded) &&
        ftruncate(file.get(), std::ssize(content)) == 0 && fsync(file.get()) == 0) {
      return {};
    }
  }
  return make_error(ErrorCode::io_error, "cannot overwrite {}: {}", target.string(),
                    describe_errno());
}

}  // namespace

Status replace_shared_file(const std::string& path, BytesView content,
                           const std::string& template_path) {
  std::error_code error;
  std::filesystem::path target = std::filesystem::canonical(path, error);
  if (error) target = std::filesystem::absolute(path, error);
  if (needs_overwrite(target)) return overwrite_file(target, content);
  delete_abandoned_files(target);
  struct stat attributes{};
  const bool has_attributes =
      stat(target.c_str(), &attributes) == 0 || stat(template_path.c_str(), &attributes) == 0;
  const Result<TemporaryFile> temporary =
      create_temporary_file(target, S_IRUSR | S_IWUSR | (has_attributes ? 0 : S_IRGRP | S_IROTH));
  CIRRUS_RETURN_IF_ERROR(temporary);
  if (has_attributes) copy_attributes(temporary->lock, attributes);

  // replace_file() keeps the old file open only if this process may write to it.
  const FileDescriptor old_file(open(target.c_str(), O_PATH | O_CLOEXEC));
  PosixFileSystem file_system(target.parent_path());
  CIRRUS_RETURN_IF_ERROR(replace_file(file_system, target.filename(), content, temporary->suffix));
  if (has_attributes) chmod(target.c_str(), attributes.st_mode & ACCESSPERMS);
  return {};
}

}  // namespace cirrus
