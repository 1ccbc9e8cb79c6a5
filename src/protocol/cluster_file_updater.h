#pragma once

#include <set>

#include "protocol/cluster_file.h"

namespace cirrus {

// Keeps a process's cluster file current, unless an operator has pointed it at another cluster.
class ClusterFileUpdater {
 public:
  ClusterFileUpdater(std::string path, const ClusterFile& content);

  void record_content(const ClusterFile& content);

  // Blocks. Fails with wrong_cluster if the file has another id, or no recorded coordinator.
  Status write_file() const;

  // Blocks. For clients, which follow `content` even if their file cannot be written.
  void write_content_if_permitted(const ClusterFile& content);

  // Blocks. Follows write_content_if_permitted(), and stores the incarnation in a private file if
  // that call could not. Fails if a later process would accept an earlier incarnation.
  Status store_incarnation_privately() const;

 private:
  bool is_same_cluster(const ClusterFile& stored) const;

  std::string path_;
  ClusterFile content_;
  // A part that this process has only read from a file is never written back.
  bool is_incarnation_new_ = false;
  bool are_coordinators_new_ = false;
  std::set<Address> recorded_coordinators_;
};

}  // namespace cirrus
