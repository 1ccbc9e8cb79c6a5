#pragma once

#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "base/error.h"
#include "rpc/tls/credential.h"

namespace cirrus::rpc {

// The revoked credentials that a process knows before its first connection: one hexadecimal id a
// line, in a file beside the cluster file. Processes share it, and only append. Thread-safe.
class RevocationFile {
 public:
  // Blocking. Reads `cluster_file_path` + ".revoked", if that exists.
  void load_ids(const std::string& cluster_file_path);

  // Blocking. Appends those of `ids` that the file lacks. Does nothing before load_ids().
  Status append_ids(const std::vector<CredentialId>& ids);

  bool contains_id(CredentialId id) const;

  // In ascending order. Fails if the file exists, but was unreadable.
  Result<std::vector<CredentialId>> list_ids() const;

  // Returns that failure only to its first caller, which reports it.
  Status take_read_failure();

 private:
  void read_file();

  std::mutex file_mutex_;  // Only the blocking members take it.
  std::string path_;
  mutable std::mutex mutex_;  // Of the following members. No file is accessed under it.
  std::set<CredentialId> ids_;
  Status read_status_;
  bool is_failure_reported_ = false;
};

}  // namespace cirrus::rpc
