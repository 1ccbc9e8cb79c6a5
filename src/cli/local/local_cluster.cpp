#include "cli/local/local_cluster.h"

#include <fmt/ranges.h>

#include <csignal>
#include <thread>

#include "cli/cluster_creation.h"
#include "cli/local/node_process.h"
#include "cli/secret_files.h"
#include "client/transaction.h"
#include "cluster/status/cluster_status.h"
#include "runtime/combinators.h"
#include "runtime/real/posix_file_system.h"

namespace cirrus::cli {
namespace {

using std::filesystem::path;

constexpr Duration kPollInterval = 25ms;
constexpr Duration kProgressInterval = 5s;
constexpr Duration kCommitTimeout = 2s;
constexpr Duration kStopTimeout = 15s;

std::vector<NodeProcess> make_processes(const path& directory, const LocalLayout& layout) {
  std::vector<NodeProcess> processes;
  processes.reserve(layout.nodes.size());
  for (const LocalNode& node : layout.nodes) processes.emplace_back(directory, node);
  return processes;
}

bool wait_until_stopped(const std::vector<const NodeProcess*>& processes) {
  const auto deadline = std::chrono::steady_clock::now() + kStopTimeout;
  while (std::ranges::any_of(processes, &NodeProcess::is_running)) {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  }
  return true;
}

// Returns the number of processes that it has stopped.
Result<size_t> stop_processes(const std::vector<NodeProcess>& processes) {
  std::vector<const NodeProcess*> signalled;
  for (const NodeProcess& process : processes) {
    if (process.send_signal(SIGTERM)) signalled.push_back(&process);
    // The second signal skips the hand-over of roles, which is pointless when all nodes stop.
    process.send_signal(SIGINT);
    process.send_signal(SIGCONT);
  }
  if (wait_until_stopped(signalled)) return signalled.size();
  for (const NodeProcess* process : signalled) process->send_signal(SIGKILL);
  if (wait_until_stopped(signalled)) return signalled.size();
  return make_error(ErrorCode::timed_out, "a node is still running after SIGKILL; check its disk");
}

// Passes through the whole commit path and a storage node, without changing any key.
Task<Status> probe_commit(Transaction& transaction) {
  const auto value = co_await transaction.get("", Isolation::snapshot);
  CIRRUS_CO_RETURN_IF_ERROR(value);
  co_return transaction.add_write_conflict_range("", BytesView("\0", 1));
}

class LocalStart {
 public:
  LocalStart(const LocalStartOptions& options, path directory, LocalLayout layout)
      : options_(options),
        directory_(std::move(directory)),
        layout_(std::move(layout)),
        is_new_(!layout_.is_created),
        processes_(make_processes(directory_, layout_)) {}

  Status run() {
    const path cluster_file_path = directory_ / kClusterFileName;
    const path credential_path =
        layout_.uses_tls ? directory_ / kAdministratorCredentialFileName : path();
    Status status =
        run_with_cluster({cluster_file_path, credential_path},
                         [this](ClusterSession& session) { return supervise(session); });
    if (!status.is_ok()) {
      if (!layout_.is_created) static_cast<void>(stop_processes(processes_));
      return status;
    }
    const auto started_count = std::ranges::count_if(
        processes_, [](const auto& node) { return node.get_child_id() != 0; });
    fmt::print("Started {} of {} nodes; the cluster accepts commits.\nCluster file: {}\n",
               started_count, processes_.size(), cluster_file_path.string());
    if (layout_.uses_tls) fmt::print("Credential:   {}\n", credential_path.string());
    return {};
  }

 private:
  Task<Status> supervise(ClusterSession& session) {
    std::optional<Status> status;
    co_await race(store_result(start_stopped_nodes(), status),
                  store_result(wait_until_ready(session), status), print_progress(),
                  run_timer(from_seconds(options_.timeout_seconds)));
    if (status.has_value()) co_return *status;
    co_return make_error(ErrorCode::timed_out, "the cluster is not ready after {} s: {}",
                         options_.timeout_seconds, waiting_for_);
  }

  Task<> print_progress() {
    while (true) {
      co_await sleep_for(kProgressInterval);
      fmt::print(stderr, "Not ready yet: {}\n", waiting_for_);
    }
  }

  // Keeps looking, because a node that was killed a moment ago may still hold its directory.
  Task<Status> start_stopped_nodes() {
    while (true) {
      for (NodeProcess& process : processes_) {
        CIRRUS_CO_RETURN_IF_ERROR(process.check_child());
        if (process.get_child_id() != 0 || process.is_running()) continue;
        CIRRUS_CO_RETURN_IF_ERROR(process.start(layout_));
      }
      co_await sleep_for(kPollInterval);
    }
  }

  Task<Status> wait_until_ready(ClusterSession& session) {
    if (is_new_) {
      const Status created = co_await create(session);
      CIRRUS_CO_RETURN_IF_ERROR(created);
    }
    Database database(session.runtime, session.settings.cluster_file,
                      {.transport = session.settings.transport});
    database.get_options().transaction.timeout = kCommitTimeout;
    for (;; co_await sleep_for(kPollInterval)) {
      const ClusterStatus status =
          co_await fetch_cluster_status(session.transport, session.settings.cluster_file);
      waiting_for_ = describe_missing_condition(status);
      if (!waiting_for_.empty()) continue;
      Transaction transaction(database, database.get_default_tenant());
      const Status committed = co_await run_transaction(transaction, probe_commit);
      // An operator may have deleted the default tenant.
      if (committed.is_ok() || (!is_new_ && committed.has_error(ErrorCode::tenant_not_found))) {
        co_return Status();
      }
      waiting_for_ = committed.get_error().to_string();
    }
  }

  Task<Status> create(ClusterSession& session) {
    ClusterConfiguration configuration = options_.configuration;
    configuration.spare_storage_count =
        layout_.get_spare_storage_count(configuration.replica_count);
    const Status status = co_await create_cluster_when_ready(
        session, configuration, from_seconds(options_.timeout_seconds));
    if (!status.is_ok() && !status.has_error(ErrorCode::cluster_already_exists)) co_return status;
    layout_.is_created = true;
    co_return write_local_layout(directory_, layout_);
  }

  // Empty if nothing is missing.
  std::string describe_missing_condition(const ClusterStatus& status) const {
    if (!status.is_available || (is_new_ && !status.is_fully_replicated)) {
      return fmt::format("status reports: {}", fmt::join(status.problems, " "));
    }
    for (const NodeProcess& process : processes_) {
      const auto child_id = static_cast<uint32_t>(process.get_child_id());
      const auto is_child = [&](const ObservedNode& node) {
        return node.is_alive && node.report.process_id == child_id;
      };
      if (child_id == 0 ? !process.is_running() : std::ranges::none_of(status.nodes, is_child)) {
        return fmt::format("node {} has not registered", process.get_node().name);
      }
    }
    return {};
  }

  const LocalStartOptions& options_;
  path directory_;
  LocalLayout layout_;
  bool is_new_;
  std::vector<NodeProcess> processes_;
  std::string waiting_for_ = "the coordinators have not started";
};

// Whether a first start has failed before it created the cluster, for example on a port in use.
bool has_failed_first_start(const path& directory, const LocalLayout& layout) {
  return !layout.is_created &&
         std::ranges::none_of(make_processes(directory, layout), &NodeProcess::is_running);
}

// Keeps the id and the secrets of a failed first start.
Status write_initial_files(const path& directory, const LocalLayout& layout,
                           uint32_t replica_count) {
  const path file_path = directory / kClusterFileName;
  const Result<ClusterFile> existing = read_cluster_file(file_path);
  const std::string cluster_id = existing.is_ok() ? existing->cluster_id : make_cluster_id("local");
  std::error_code error;
  if (layout.uses_tls && !std::filesystem::exists(directory / kAuthorityFileName, error)) {
    CIRRUS_RETURN_IF_ERROR(
        create_cluster_secrets(directory, cluster_id, kDefaultCredentialLifetime));
  }
  return write_cluster_file(file_path, layout.make_cluster_file(cluster_id, replica_count));
}

Result<path> resolve_directory(const std::string& name) {
  std::error_code error;
  path directory = std::filesystem::canonical(name, error);
  if (!error) return directory;
  return make_error(ErrorCode::invalid_argument, "--directory '{}': {}", name, error.message());
}

}  // namespace

Status start_local_cluster(const LocalStartOptions& options) {
  // The lock keeps a concurrent start from starting the same nodes.
  std::error_code error;
  PosixFileSystem lock(std::filesystem::absolute(options.directory, error));
  if (!options.directory.empty()) CIRRUS_RETURN_IF_ERROR(lock.create_and_lock_root());
  const Result<path> directory = resolve_directory(options.directory);
  CIRRUS_RETURN_IF_ERROR(directory);
  Result<LocalLayout> layout = read_local_layout(*directory);
  CIRRUS_RETURN_IF_ERROR(layout);

  if (has_failed_first_start(*directory, *layout)) *layout = {};
  const bool is_new = layout->nodes.empty();
  LayoutRequest request = options.layout;
  request.replica_count = options.configuration.replica_count;
  CIRRUS_RETURN_IF_ERROR(layout->apply_request(request));
  if (!options.server_arguments.empty()) layout->server_arguments = options.server_arguments;
  if (is_new) {
    CIRRUS_RETURN_IF_ERROR(write_initial_files(*directory, *layout, request.replica_count));
  }
  CIRRUS_RETURN_IF_ERROR(write_local_layout(*directory, *layout));
  return LocalStart(options, *directory, *std::move(layout)).run();
}

Status stop_local_cluster(const std::string& directory_name) {
  const Result<path> directory = resolve_directory(directory_name);
  CIRRUS_RETURN_IF_ERROR(directory);
  const Result<LocalLayout> layout = read_local_layout(*directory);
  CIRRUS_RETURN_IF_ERROR(layout);
  if (layout->nodes.empty()) {
    return make_error(
        ErrorCode::invalid_argument,
        "--directory '{}' holds no local cluster; pass that of `cirruskv local start`",
        directory_name);
  }
  const Result<size_t> stopped_count = stop_processes(make_processes(*directory, *layout));
  CIRRUS_RETURN_IF_ERROR(stopped_count);
  fmt::print("Stopped {} nodes. The data stays in {}.\n", *stopped_count, directory->string());
  return {};
}

}  // namespace cirrus::cli
