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

// Only root may change the owner, but any member may change the group. A failure to create the
// file recurs in replace_file(), which reports it.
void create_with_attributes(const std::string& path, const struct stat& attributes) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, S_IRUSR | S_IWUSR));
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
  // Processes in different containers can have the same id.
  uint64_t random_id = 0;
  if (getentropy(&random_id, sizeof(random_id)) != 0) {
    return make_error(ErrorCode::io_error, "getentropy: {}", describe_errno());
  }
  const std::string temporary_suffix = fmt::format(".{:016x}.tmp", random_id);
  struct stat attributes{};
  const bool has_attributes =
      stat(target.c_str(), &attributes) == 0 || stat(template_path.c_str(), &attributes) == 0;
  if (has_attributes) create_with_attributes(target.string() + temporary_suffix, attributes);

  // replace_file() keeps the old file open only if this process may write to it.
  const FileDescriptor old_file(open(target.c_str(), O_PATH | O_CLOEXEC));
  PosixFileSystem file_system(target.parent_path());
  CIRRUS_RETURN_IF_ERROR(replace_file(file_system, target.filename(), content, temporary_suffix));
  if (has_attributes) chmod(target.c_str(), attributes.st_mode & ACCESSPERMS);
  return {};
}

}  // namespace cirrus
