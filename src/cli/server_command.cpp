#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <csignal>

#include "cli/command.h"
#include "cli/connection.h"
#include "cli/data_directory_check.h"
#include "cli/heap_control.h"
#include "node/node.h"
#include "object_stores/threaded_object_store.h"
#include "protocol/cluster_file_updater.h"
#include "roles/backup/backup_options.h"
#include "roles/resolver/resolver.h"
#include "roles/storage/engine_selection.h"
#include "roles/storage/storage_options.h"
#include "runtime/disk_space.h"
#include "runtime/real/file_calls.h"
#include "runtime/real/real_runtime.h"
#include "runtime/real/standard_error.h"
#include "runtime/real/tcp_network.h"
#include "runtime/real/thread_priority.h"

namespace cirrus::cli {
namespace {

constexpr size_t kMinMemoryBytes = 256 * kMebibyte;

// Applies if the node has not finished its start, for example on a hung disk.
constexpr Duration kMaxShutdownDuration = 5s;

struct ServerOptions {
  ConnectionOptions connection;
  std::string listen_address;
  std::string public_address;
  std::string metrics_address;
  bool do_metrics_name_tenants = false;
  std::string data_directory;
  std::string zone;
  std::string availability_zone;
  std::vector<std::string> roles{"stateless", "log", "storage"};
  size_t memory_bytes = StorageOptions().memory_bytes;
  std::string storage_engine = "native";
  Severity log_level = Severity::info;
  bool is_insecure = false;
};

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), HOST_NAME_MAX);
  return name.data();
}

// The markers of Docker, Podman, LXC, systemd-nspawn and Kubernetes.
bool is_in_container() {
  return access("/.dockerenv", F_OK) == 0 || access("/run/.containerenv", F_OK) == 0 ||
         access("/run/systemd/container", F_OK) == 0 || std::getenv("container") != nullptr ||
         std::getenv("KUBERNETES_SERVICE_HOST") != nullptr;
}

// A node has a connection for each client process, and the storage engine has many open files.
// Returns the new limit.
size_t raise_open_file_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

rpc::ClientLimits compute_client_limits(size_t memory_bytes, size_t open_file_limit, bool has_tls) {
  // Enough for the buffer and the decoded form of the largest client frame.
  constexpr size_t kMinClientMemoryBytes = 128 * kMebibyte;
  rpc::ClientLimits limits{.max_memory_bytes = std::max(kMinClientMemoryBytes, memory_bytes / 4)};
  limits.max_connection_count =
      std::min(limits.max_connection_count, compute_max_client_connections(open_file_limit));
  // A TLS connection holds about 36 KiB apart from its buffers. This gives them 3/8 of the memory.
  if (has_tls) {
    limits.max_connection_count =
        std::min(limits.max_connection_count, memory_bytes / (96 * kKibibyte));
  }
  // A handshake between its two steps holds about 48 KiB.
  limits.max_handshake_count =
      std::min(limits.max_handshake_count, limits.max_memory_bytes / (48 * kKibibyte));
  return limits;
}

Status set_addresses(const ServerOptions& options, NodeOptions& node) {
  const Result<Address> listen_address = parse_address(options.listen_address);
  CIRRUS_RETURN_IF_ERROR(listen_address);
  const Result<Address> public_address =
      options.public_address.empty() ? listen_address : parse_address(options.public_address);
  CIRRUS_RETURN_IF_ERROR(public_address);
  if (node.transport.tls == nullptr && !options.is_insecure &&
      !is_loopback_address(*listen_address)) {
    return make_error(ErrorCode::invalid_argument,
                      "--listen {} is not a loopback address, so anyone who reaches it could read "
                      "and write all data; pass the --credential of `cirruskv init`, or --insecure",
                      options.listen_address);
  }
  if (public_address->host == "0.0.0.0" || public_address->host == "::") {
    return make_error(ErrorCode::invalid_argument,
                      "peers cannot connect to the wildcard address {}; pass --public-address",
                      public_address->to_string());
  }
  node.listen_address = *listen_address;
  node.public_address = *public_address;
  if (options.metrics_address.empty()) return {};
  const Result<Address> metrics_address = parse_address(options.metrics_address);
  CIRRUS_RETURN_IF_ERROR(metrics_address);
  node.metrics_address = *metrics_address;
  node.do_metrics_name_tenants = options.do_metrics_name_tenants;
  return {};
}

Result<NodeOptions> make_node_options(const ServerOptions& options) {
  const Result<ConnectionSettings> settings = load_connection_settings(options.connection);
  CIRRUS_RETURN_IF_ERROR(settings);
  if (const std::shared_ptr<rpc::TlsContext>& tls = settings->transport.tls;
      tls != nullptr && tls->get_credential().principal.access != rpc::Access::node) {
    return make_error(ErrorCode::invalid_credential, "{} is not a node credential ({})",
                      options.connection.credential_path, tls->get_credential().to_string());
  }
  const auto has_role = [&](const char* role) {
    return std::ranges::count(options.roles, role) > 0;
  };
  NodeOptions node{.cluster_file = settings->cluster_file,
                   .zone = options.zone.empty() ? get_host_name() : options.zone,
                   .availability_zone = options.availability_zone,
                   .capabilities = {has_role("stateless"), has_role("log"), has_role("storage")},
                   .transport = settings->transport};
  CIRRUS_RETURN_IF_ERROR(set_addresses(options, node));
  node.is_zone_guessed = options.zone.empty() && !is_loopback_address(node.listen_address);
  if (node.is_zone_guessed && is_in_container()) {
    return make_error(ErrorCode::invalid_argument,
                      "a container needs --zone, the name of its physical machine or rack; with "
                      "host names such as '{}' as zones, one machine could hold every replica",
                      node.zone);
  }
  if (options.memory_bytes < kMinMemoryBytes) {
    return make_error(ErrorCode::invalid_argument, "--memory {} is below the minimum of {} MiB",
                      options.memory_bytes, kMinMemoryBytes / kMebibyte);
  }
  node.roles.storage->memory_bytes = options.memory_bytes;
  // A backup worker holds up to about 60 times this size.
  size_t& object_bytes = node.roles.backup->object_bytes;
  object_bytes = std::min<size_t>(object_bytes, options.memory_bytes / 128);
  node.roles.resolver->max_history_bytes = options.memory_bytes / 4;
  const bool is_native = options.storage_engine == "native";
  node.roles.storage->uses_native_engine = is_native;
  node.open_engine =
      make_production_opener(is_native ? EngineFormat::native : EngineFormat::rocksdb);
  return node;
}

// The file's volume may stall, so the write blocks no lane of the disk. If it fails, the node still
// follows the coordinators in memory.
Task<> rewrite_cluster_file(Runtime& runtime, const ClusterFileUpdater& updater,
                            std::optional<ClusterFile>& pending_content) {
  constexpr Duration kFullDiskRetryInterval = 1s;
  while (pending_content.has_value()) {
    const ClusterFile content = *std::exchange(pending_content, std::nullopt);
    auto write = [updater] { return updater.write_file(); };
    const Status status = co_await runtime.compute_blocking_result(std::move(write));
    if (status.has_error(ErrorCode::disk_full)) {
      pending_content = pending_content.value_or(content);
      co_await sleep_for(kFullDiskRetryInterval);
    } else if (!status.is_ok()) {
      runtime.log(Severity::warning, "cluster_file_not_written", "{}; its content should now be {}",
                  status.get_error().message, content.to_string());
    }
  }
}

// A node recovers from a crash at any point, so it exits without waiting for its disk threads.
// A second signal cuts the hand-over short.
Task<> exit_on_signal(RealRuntime& runtime, NodeShutdown shutdown) {
  co_await runtime.wait_for_termination_signal();
  runtime.log(Severity::info, "node_stopping", "received a termination signal");
  shutdown.is_requested.set_value(true);
  co_await race(discard_result(make_task<bool>(shutdown.is_complete)),
                runtime.wait_for_termination_signal(), run_timer(kMaxShutdownDuration));
  runtime.log(Severity::info, "node_stopped", "exiting");
  flush_standard_error();
  std::_Exit(EXIT_SUCCESS);
}

Status run_server(const ServerOptions& options) {
  Result<NodeOptions> node = make_node_options(options);
  CIRRUS_RETURN_IF_ERROR(node);
  RealRuntime::block_termination_signals();
  std::signal(SIGPIPE, SIG_IGN);
  node->transport.client_limits = compute_client_limits(
      options.memory_bytes, raise_open_file_limit(), node->transport.tls != nullptr);
  request_low_latency();
  HeapControl heap(options.memory_bytes, node->capabilities.storage);

  RealRuntime runtime;
  runtime.set_object_store_factory(open_threaded_object_store);
  runtime.set_minimum_severity(options.log_level);
  CIRRUS_RETURN_IF_ERROR(runtime.open_data_directory(options.data_directory));
  CIRRUS_RETURN_IF_ERROR(check_data_directory(runtime.get_disk().get_file_system()));
  restrict_file_modes(runtime);
  TaskGroup tasks(runtime.get_scheduler());
  tasks.spawn(heap.follow_resident_size(runtime));
  tasks.spawn(exit_on_signal(runtime, node->shutdown));
  tasks.spawn(exit_on_replaced_directory(runtime));
  ClusterFileUpdater updater(options.connection.cluster_file_path, node->cluster_file);
  std::optional<ClusterFile> pending_content;
  TaskGroup file_writer(runtime.get_scheduler());
  node->on_cluster_file_change = [&](const ClusterFile& cluster_file) {
    updater.record_content(cluster_file);
    pending_content = cluster_file;
    if (file_writer.size() == 0)
      file_writer.spawn(rewrite_cluster_file(runtime, updater, pending_content));
  };
  node->reload_cluster_file = [path = options.connection.cluster_file_path] {
    return read_cluster_file(path);
  };
  return runtime.run(run_node(runtime, *std::move(node)));
}

}  // namespace

void add_server_command(CommandSet& commands) {
  auto options = std::make_shared<ServerOptions>();
  CLI::App& command =
      commands.add("server", "Run one node", [options] { return run_server(*options); });
  add_connection_options(command, options->connection);
  command.add_option("--listen", options->listen_address, "HOST:PORT to bind")->required();
  command.add_option("--public-address", options->public_address,
                     "HOST:PORT that peers and clients use; by default that of --listen");
  command.add_option("--metrics-listen", options->metrics_address,
                     "HOST:PORT for /metrics, /health and /safe-to-stop over HTTP");
  command.add_flag("--metrics-tenant-names", options->do_metrics_name_tenants,
                   "Label tenant series with names instead of ids; /metrics has no authentication");
  command.add_option("--data-directory", options->data_directory, "Created if it is absent")
      ->required();
  command.add_option("--zone", options->zone,
                     "The failure domain, which holds at most one replica of anything; required "
                     "unless --listen is a loopback address");
  command.add_option("--availability-zone", options->availability_zone,
                     "The failure domain above --zone, over which all replicas spread");
  command.add_option("--roles", options->roles, "The kinds of work to accept; by default all")
      ->delimiter(',')
      ->check(CLI::IsMember({"stateless", "log", "storage"}));
  command
      .add_option("--memory", options->memory_bytes,
                  "The limit of the resident size; by default 2GiB")
      ->transform(CLI::AsSizeValue(true).description(""))
      ->type_name("SIZE");
  command
      .add_option("--storage-engine", options->storage_engine,
                  "native (default), to which RocksDB copies convert, or rocksdb")
      ->envname("CIRRUSKV_STORAGE_ENGINE")
      ->check(CLI::IsMember({"rocksdb", "native"}));
  const std::map<std::string, Severity> levels{{"debug", Severity::debug},
                                               {"info", Severity::info},
                                               {"warning", Severity::warning},
                                               {"error", Severity::error}};
  command.add_option("--log-level", options->log_level, "debug, info (default), warning or error")
      ->transform(CLI::CheckedTransformer(levels).description(""))
      // It runs first. The transformer's own message would end at the zero byte of a value.
      ->transform(CLI::IsMember(levels).description(""))
      ->type_name("LEVEL");
  command.add_flag("--insecure", options->is_insecure,
                   "Allow a non-loopback address without encryption or authentication");
}

}  // namespace cirrus::cli
