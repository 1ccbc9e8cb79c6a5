#include "runtime/real/shared_file.h"

#include <fcntl.h>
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

}  // namespace

Status replace_shared_file(const std::string& path, BytesView content) {
  std::error_code error;
  std::filesystem::path target = std::filesystem::canonical(path, error);
  if (error) target = std::filesystem::absolute(path, error);
  const std::string temporary_suffix = fmt::format(".{}.tmp", gettid());
  struct stat attributes{};
  const bool has_attributes = stat(target.c_str(), &attributes) == 0;
  if (has_attributes) create_with_attributes(target.string() + temporary_suffix, attributes);

  PosixFileSystem file_system(target.parent_path());
  CIRRUS_RETURN_IF_ERROR(replace_file(file_system, target.filename(), content, temporary_suffix));
  if (has_attributes) chmod(target.c_str(), attributes.st_mode & ACCESSPERMS);
  return {};
}

}  // namespace cirrus
