#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "cli/local/local_layout.h"

namespace cirrus::cli {

// The operating-system process of one local node. In the cluster's directory it has the data
// directory NAME, the log NAME.log and the file NAME.pid.
class NodeProcess {
 public:
  // Requires: `cluster_directory` is canonical.
  NodeProcess(const std::filesystem::path& cluster_directory, LocalNode node);

  const LocalNode& get_node() const { return node_; }

  // Whether any process holds the data directory.
  bool is_running() const;

  // Starts a server in a session of its own, so that it outlives this process.
  Status start(const LocalLayout& layout);

  // The process that start() created, or 0.
  pid_t get_child_id() const { return child_id_; }

  // Fails with the last line of the log if the process that start() created has exited.
  Status check_child() const;

  // Signals the process in the pid file, only if it is still this node's server.
  bool send_signal(int signal_number) const;

 private:
  std::string get_path(const char* suffix) const { return data_directory_.string() + suffix; }
  std::optional<pid_t> find_recorded_process() const;

  LocalNode node_;
  std::filesystem::path data_directory_;
  pid_t child_id_ = 0;
};

}  // namespace cirrus::cli
