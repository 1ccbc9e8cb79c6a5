#include "cli/connection.h"

#include <CLI/CLI.hpp>

#include "cli/literal_arguments.h"
#include "client/connection/revocation_follower.h"
#include "client/database.h"
#include "object_stores/threaded_object_store.h"
#include "protocol/cluster_file_updater.h"
#include "runtime/real/real_runtime.h"

namespace cirrus::cli {

namespace {

std::string read_environment_variable(const char* name) {
  const char* value = std::getenv(name);
  return value != nullptr ? value : "";
}

// The incarnation is not recorded: an operator's commands must still reach a restored cluster.
ControllerDiscovery::ChangeCallback make_coordinator_writer(const std::string& path,
                                                            const ClusterFile& content) {
  const auto updater = std::make_shared<ClusterFileUpdater>(path, content);
  return [updater, incarnation = content.incarnation](ClusterFile changed) {
    changed.incarnation = incarnation;
    updater->write_content_if_permitted(changed);
  };
}

// A session's discovery may follow a single restored coordinator, so only a client that has checked
// the history of a view may write its coordinators. The command itself may have rewritten the file.
Task<> refresh_cluster_file(const ClusterSession& session, const std::string& path) {
  constexpr Duration kConnectTimeout = 2s;
  const Result<ClusterFile> stored = read_cluster_file(path);
  if (!stored.is_ok()) co_return;
  Database database(session.runtime, *stored,
                    {.transport = session.settings.transport,
                     .on_cluster_file_change = make_coordinator_writer(path, *stored)});
  static_cast<void>(co_await database.wait_until_connected(kConnectTimeout));
}

}  // namespace

// CLI11's own envname() also applies to subcommands that were not selected. If they share
// `options`, the environment would then override the command line.
void add_connection_options(CLI::App& command, ConnectionOptions& options) {
  options.cluster_file_path = read_environment_variable("FDB_CLUSTER_FILE");
  options.credential_path = read_environment_variable("CIRRUSKV_CREDENTIAL");
  command.add_option("-C,--cluster-file", options.cluster_file_path,
                     "The cluster file; by default $FDB_CLUSTER_FILE");
  command
      .add_option("--credential", options.credential_path,
                  "The PEM file that enables TLS, or '' for none; by default $CIRRUSKV_CREDENTIAL")
      ->type_name(kOptionalTextTypeName);
}

Result<ConnectionSettings> load_connection_settings(const ConnectionOptions& options) {
  if (options.cluster_file_path.empty()) {
    return make_error(ErrorCode::invalid_argument, "pass --cluster-file, or set FDB_CLUSTER_FILE");
  }
  Result<ClusterFile> cluster_file = read_cluster_file(options.cluster_file_path);
  CIRRUS_RETURN_IF_ERROR(cluster_file);
  ConnectionSettings settings{.cluster_file = *std::move(cluster_file)};
  settings.on_cluster_file_change =
      make_coordinator_writer(options.cluster_file_path, settings.cluster_file);
  settings.transport.cluster_id = settings.cluster_file.cluster_id;
  settings.transport.requires_current_servers = options.requires_current_servers;
  if (options.credential_path.empty()) return settings;
  auto tls = rpc::TlsContext::load({.certificate = {.path = options.credential_path}});
  CIRRUS_RETURN_IF_ERROR(tls);
  settings.transport.tls = *std::move(tls);
  settings.transport.tls->get_revocation_file().load_ids(options.cluster_file_path);
  return settings;
}

Status write_forced_cluster_file(const std::string& path, const ClusterFile& cluster_file) {
  CIRRUS_RETURN_IF_ERROR(write_cluster_file(path, cluster_file));
  // In a read-only directory only the cluster file itself is writable.
  const Status status = write_incarnation_file(path, cluster_file.incarnation);
  if (!status.is_ok()) {
    fmt::print(stderr, "warning: the incarnation is not recorded: {}\n",
               status.get_error().message);
  }
  return {};
}

Task<ClusterStatus> fetch_status(ClusterSession& session, StatusOptions options) {
  ClusterStatus status = co_await fetch_cluster_status(
      session.transport, session.discovery.get_cluster_file(), std::move(options));
  // During an outage the view may be that of a superseded or restored node.
  if (status.is_available && status.view.has_value()) {
    session.discovery.update_coordinators(status.view->state.get_coordinator_addresses());
  }
  co_return status;
}

Status run_with_cluster(const ConnectionOptions& options, const SessionFunction& function) {
  const Result<ConnectionSettings> settings = load_connection_settings(options);
  CIRRUS_RETURN_IF_ERROR(settings);
  if (const auto& tls = settings->transport.tls) {
    const Status status = tls->get_revocation_file().take_read_failure();
    if (!status.is_ok()) fmt::print(stderr, "warning: {}\n", status.get_error().message);
  }
  RealRuntime runtime;
  runtime.set_object_store_factory(open_threaded_object_store);
  runtime.set_minimum_severity(Severity::error);
  rpc::Transport transport(runtime, settings->transport);
  runtime.run(client::fetch_initial_revocations(transport, settings->cluster_file.coordinators));
  ControllerDiscovery discovery(transport, settings->cluster_file);
  ClusterSession session{runtime, transport, discovery, *settings};
  Status status = runtime.run(function(session));
  if (discovery.get_cluster_file().coordinators != settings->cluster_file.coordinators) {
    runtime.run(refresh_cluster_file(session, options.cluster_file_path));
  }
  return status;
}

}  // namespace cirrus::cli
