#include "rpc/tls/revocation_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>

#include "runtime/real/file_descriptor.h"

namespace cirrus::rpc {

void RevocationFile::load_ids(const std::string& cluster_file_path) {
  const std::scoped_lock lock(file_mutex_);
  std::error_code error;
  path_ = std::filesystem::absolute(cluster_file_path + ".revoked", error);
  read_file();
}

Status RevocationFile::append_ids(const std::vector<CredentialId>& ids) {
  const std::scoped_lock file_lock(file_mutex_);
  if (path_.empty()) return {};
  read_file();
  std::string text;
  for (const CredentialId id : ids) {
    const std::scoped_lock lock(mutex_);
    if (ids_.insert(id).second) text += fmt::format("{:016x}\n", id);
  }
  if (text.empty()) return {};
  // The empty line terminates the last line of an interrupted append.
  text = "\n" + text;
  const FileDescriptor file(open(path_.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  if (file.is_valid() && write(file.get(), text.data(), text.size()) == std::ssize(text) &&
      fsync(file.get()) == 0) {
    return {};
  }
  return make_error(ErrorCode::io_error, "cannot write {}: {}", path_, describe_errno());
}

bool RevocationFile::contains_id(CredentialId id) const {
  const std::scoped_lock lock(mutex_);
  return ids_.contains(id);
}

Result<std::vector<CredentialId>> RevocationFile::list_ids() const {
  const std::scoped_lock lock(mutex_);
  CIRRUS_RETURN_IF_ERROR(read_status_);
  return std::vector(ids_.begin(), ids_.end());
}

Status RevocationFile::take_read_failure() {
  const std::scoped_lock lock(mutex_);
  if (read_status_.is_ok() || std::exchange(is_failure_reported_, true)) return {};
  return read_status_;
}

void RevocationFile::read_file() {
  std::ifstream file(path_);
  std::set<CredentialId> ids;
  for (std::string word; file >> word;) {
    if (const std::optional<CredentialId> id = parse_credential_id(word)) ids.insert(*id);
  }
  Status status;
  if (file.is_open() ? file.bad() : errno != ENOENT) {
    status = make_error(ErrorCode::io_error, "cannot read the revoked credentials in {}: {}", path_,
                        describe_errno());
  }
  const std::scoped_lock lock(mutex_);
  ids_.merge(ids);
  read_status_ = std::move(status);
}

}  // namespace cirrus::rpc
