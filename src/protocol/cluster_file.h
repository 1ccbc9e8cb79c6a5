#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "protocol/incarnation.h"
#include "runtime/address.h"

namespace cirrus {

// What a process needs to find its cluster. The text form is `ID@HOST:PORT,HOST:PORT,...`.
struct ClusterFile {
  std::string cluster_id;
  std::vector<Address> coordinators;
  // Clients of release 0.3.0 accept no further field, so the file PATH.incarnation holds it.
  ClusterIncarnation incarnation;
  // Whether a view has shown that an older disk can run an ancestor of `incarnation`. Not stored.
  bool has_earlier_incarnation = false;

  std::string to_string() const;

  friend bool operator==(const ClusterFile&, const ClusterFile&) = default;
};

// Ignores white space, blank lines and lines that begin with '#'. Fails with
// invalid_cluster_file.
Result<ClusterFile> parse_cluster_file(std::string_view text);

// Blocking access to the operating system's files, for process entry points.
Result<ClusterFile> read_cluster_file(const std::string& path);

// Writes PATH.incarnation beside the cluster file at `path`, and gives it the same permissions.
Status write_incarnation_file(const std::string& path, const ClusterIncarnation& incarnation);

// For a process that cannot write PATH.incarnation: writes a file in the user's state directory,
// which read_cluster_file() prefers for as long as PATH.incarnation does not change.
Status write_private_incarnation_file(const std::string& path,
                                      const ClusterIncarnation& incarnation);

// Replaces the text form atomically, and keeps the permissions and any symbolic link.
Status write_cluster_file(const std::string& path, const ClusterFile& cluster_file);

}  // namespace cirrus
