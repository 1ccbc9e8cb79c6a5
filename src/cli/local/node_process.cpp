#include "cli/local/node_process.h"

#include <fcntl.h>
#include <spawn.h>
#include <sys/file.h>
#include <sys/wait.h>

#include <algorithm>
#include <csignal>
#include <fstream>

#include "cli/secret_files.h"
#include "runtime/real/file_descriptor.h"

namespace cirrus::cli {
namespace {

Result<pid_t> spawn_detached(std::vector<std::string> arguments, const std::string& log_path) {
  std::vector<char*> pointers;
  pointers.reserve(arguments.size() + 1);
  for (std::string& argument : arguments) pointers.push_back(argument.data());
  pointers.push_back(nullptr);

  posix_spawn_file_actions_t actions;
  posix_spawn_file_actions_init(&actions);
  posix_spawn_file_actions_addopen(&actions, STDIN_FILENO, "/dev/null", O_RDONLY, 0);
  posix_spawn_file_actions_addopen(&actions, STDOUT_FILENO, log_path.c_str(),
                                   O_WRONLY | O_CREAT | O_APPEND, 0644);
  posix_spawn_file_actions_adddup2(&actions, STDOUT_FILENO, STDERR_FILENO);
  posix_spawn_file_actions_addclosefrom_np(&actions, STDERR_FILENO + 1);
  posix_spawnattr_t attributes;
  posix_spawnattr_init(&attributes);
  posix_spawnattr_setflags(&attributes, POSIX_SPAWN_SETSID);

  pid_t process_id = 0;
  const int error_number =
      posix_spawn(&process_id, pointers[0], &actions, &attributes, pointers.data(), environ);
  posix_spawnattr_destroy(&attributes);
  posix_spawn_file_actions_destroy(&actions);
  if (error_number == 0) return process_id;
  return make_error(ErrorCode::operation_failed, "cannot start {} with log {}: {}", arguments[0],
                    log_path, describe_errno(error_number));
}

std::string read_last_line(const std::string& path) {
  std::ifstream file(path);
  std::string last_line;
  for (std::string line; std::getline(file, line);) last_line = line;
  return last_line;
}

}  // namespace

NodeProcess::NodeProcess(const std::filesystem::path& cluster_directory, LocalNode node)
    : node_(std::move(node)), data_directory_(cluster_directory / node_.name) {}

bool NodeProcess::is_running() const {
  // A server that is starting has no lock yet, and one that is exiting has no command line.
  if (find_recorded_process().has_value()) return true;
  const FileDescriptor directory(open(data_directory_.c_str(), O_RDONLY | O_CLOEXEC));
  return directory.is_valid() && flock(directory.get(), LOCK_SH | LOCK_NB) != 0;
}

Status NodeProcess::start(const LocalLayout& layout) {
  std::error_code error;
  std::vector<std::string> arguments{std::filesystem::read_symlink("/proc/self/exe", error),
                                     "server",
                                     "--cluster-file",
                                     data_directory_.parent_path() / kClusterFileName,
                                     "--listen",
                                     node_.get_address().to_string(),
                                     "--data-directory",
                                     data_directory_,
                                     "--zone",
                                     node_.name,
                                     "--roles",
                                     node_.roles};
  // The explicit empty value overrides a CIRRUSKV_CREDENTIAL that is meant for another cluster.
  const std::string credential_path = data_directory_.parent_path() / kNodeCredentialFileName;
  arguments.insert(arguments.end(), {"--credential", layout.uses_tls ? credential_path : ""});
  if (!node_.availability_zone.empty()) {
    arguments.insert(arguments.end(), {"--availability-zone", node_.availability_zone});
  }
  if (layout.metrics_base_port != 0) {
    const int port = layout.metrics_base_port + node_.port - layout.nodes.front().port;
    arguments.insert(arguments.end(), {"--metrics-listen", fmt::format("127.0.0.1:{}", port)});
  }
  std::ranges::copy(layout.server_arguments, std::back_inserter(arguments));
  const Result<pid_t> process_id = spawn_detached(std::move(arguments), get_path(".log"));
  CIRRUS_RETURN_IF_ERROR(process_id);
  child_id_ = *process_id;
  if (std::ofstream(get_path(".pid")) << child_id_ << '\n' << std::flush) return {};
  kill(child_id_, SIGKILL);
  return make_error(ErrorCode::io_error, "cannot write {}: {}", get_path(".pid"), describe_errno());
}

Status NodeProcess::check_child() const {
  if (child_id_ == 0 || waitpid(child_id_, nullptr, WNOHANG) == 0) return {};
  return make_error(ErrorCode::operation_failed, "node {} has exited; {} ends with: {}", node_.name,
                    get_path(".log"), read_last_line(get_path(".log")));
}

bool NodeProcess::send_signal(int signal_number) const {
  const std::optional<pid_t> process_id = find_recorded_process();
  return process_id.has_value() && kill(*process_id, signal_number) == 0;
}

// Process ids are reused, so the command line must name this node's data directory.
std::optional<pid_t> NodeProcess::find_recorded_process() const {
  pid_t process_id = 0;
  if (!(std::ifstream(get_path(".pid")) >> process_id) || process_id <= 0) return std::nullopt;
  std::ifstream command_line(fmt::format("/proc/{}/cmdline", process_id));
  std::vector<std::string> arguments;
  for (std::string argument; std::getline(command_line, argument, '\0');) {
    arguments.push_back(argument);
  }
  const std::vector<std::string> expected{"--data-directory", data_directory_};
  if (std::ranges::search(arguments, expected).empty() || arguments[1] != "server") {
    return std::nullopt;
  }
  return process_id;
}

}  // namespace cirrus::cli
