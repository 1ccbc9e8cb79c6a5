#include "cli/cluster_creation.h"
#include "cli/command.h"
#include "cli/known_revocations.h"
#include "cluster/disaster_recovery/restored_revocations.h"
#include "cluster/status/cluster_status.h"
#include "protocol/coordinator_messages.h"
#include "protocol/revocation_messages.h"

namespace cirrus::cli {
namespace {

constexpr Duration kRetryDelay = 20ms;
constexpr size_t kMaxInitialRevocationCount = 10'000;
constexpr uint32_t kMaxReplicaCount = 5;

struct CreateOptions {
  ConnectionOptions connection{.requires_current_servers = true};
  ClusterConfiguration configuration;
  double timeout_seconds = 20;
};

// Prints what the cluster lacks if it is still unavailable after `timeout`.
Task<> wait_until_available(ClusterSession& session, Duration timeout) {
  const Instant deadline = session.runtime.get_time() + timeout;
  while (true) {
    const ClusterStatus status =
        co_await fetch_cluster_status(session.transport, session.settings.cluster_file);
    if (status.is_available) {
      fmt::print("The cluster is available.\n");
      co_return;
    }
    if (session.runtime.get_time() >= deadline) {
      fmt::print(
          "The cluster is not available yet; start more nodes, and see `cirruskv status`.\n");
      for (const std::string& problem : status.problems) fmt::print("  {}\n", problem);
      co_return;
    }
    co_await sleep_for(kRetryDelay);
  }
}

// The transport refuses a node whose credential is in the `.revoked` file.
Task<Status> connect_to_nodes(ClusterSession& session, const std::vector<Address>& nodes) {
  for (const Address& node : nodes) {
    const Result<ListRevocationsReply> reply =
        co_await session.transport.call({node, kRevocationService}, ListRevocationsRequest{});
    CIRRUS_CO_RETURN_IF_ERROR(reply);
  }
  co_return Status();
}

// Succeeds without availability too, because the remaining nodes may be started later.
Task<Status> create(ClusterSession& session, const CreateOptions& options) {
  const Duration timeout = from_seconds(options.timeout_seconds);
  const Status status = co_await create_cluster_when_ready(session, options.configuration, timeout);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  fmt::print(
      "Created cluster {0} with {1} replicas. Waiting for log and storage nodes in {1} zones.\n",
      session.settings.cluster_file.cluster_id, options.configuration.replica_count);
  std::fflush(stdout);
  co_await wait_until_available(session, timeout);
  co_return Status();
}

}  // namespace

void add_configuration_options(CLI::App& command, ClusterConfiguration& configuration) {
  command.add_option("--replicas", configuration.replica_count, "Copies of all data; by default 3")
      ->check(CLI::Range(1U, kMaxReplicaCount));
  const auto add_count = [&](const char* name, uint32_t& count, uint32_t maximum) {
    command.add_option(name, count, "By default automatic")->check(CLI::Range(0U, maximum));
  };
  add_count("--commit-proxies", configuration.commit_proxy_count, kMaxProxyCount);
  add_count("--read-version-proxies", configuration.read_version_proxy_count, kMaxProxyCount);
  add_count("--resolvers", configuration.resolver_count, kMaxResolverCount);
  add_count("--log-groups", configuration.log_group_count, kMaxLogGroupCount);
}

Task<Status> create_cluster_when_ready(ClusterSession& session, ClusterConfiguration configuration,
                                       Duration timeout) {
  const Instant deadline = session.runtime.get_time() + timeout;
  const std::vector<Address>& coordinators = session.settings.cluster_file.coordinators;
  // The first view has the revocations, up to the number that a view may have.
  const Result<std::vector<uint64_t>> revoked_ids = list_known_revocations(session);
  CIRRUS_CO_RETURN_IF_ERROR(revoked_ids);
  if (const auto& tls = session.settings.transport.tls) {
    CIRRUS_CO_RETURN_IF_ERROR(
        check_not_revoked(tls->get_credential(), *revoked_ids, "this command"));
  }
  configuration.revoked_credentials = *revoked_ids;
  const bool has_further_ids = revoked_ids->size() > kMaxInitialRevocationCount;
  if (has_further_ids) configuration.revoked_credentials.resize(kMaxInitialRevocationCount);
  const CreateClusterRequest request{coordinators, std::move(configuration)};
  while (true) {
    Status status;
    if (!revoked_ids->empty()) status = co_await connect_to_nodes(session, coordinators);
    if (status.is_ok()) {
      const Result<rpc::Empty> reply =
          co_await session.transport.call({coordinators.front(), kCoordinatorService}, request);
      status = reply.to_status();
    }
    if (status.is_ok() && has_further_ids) {
      // The nodes accept them once they have learned who the coordinators are.
      co_await sleep_for(kRevocationExchangeInterval);
      co_return (co_await apply_known_revocations(session, coordinators)).to_status();
    }
    if (status.is_ok() || status.get_error().get_class() == ErrorClass::permanent) co_return status;
    if (session.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::unavailable,
                           "{}; every coordinator in the cluster file must be running",
                           status.get_error().message);
    }
    co_await sleep_for(kRetryDelay);
  }
}

void add_create_command(CommandSet& commands) {
  auto options = std::make_shared<CreateOptions>();
  CLI::App& command = commands.add("create", "Create a cluster on running, empty nodes", [options] {
    return run_with_cluster(options->connection,
                            [&](ClusterSession& session) { return create(session, *options); });
  });
  add_connection_options(command, options->connection);
  add_configuration_options(command, options->configuration);
  command.add_option("--spare-storage-nodes", options->configuration.spare_storage_count,
                     "Storage nodes to keep out of teams, for repairs; 0 means automatic");
  command
      .add_option("--timeout", options->timeout_seconds,
                  "Seconds to wait for the coordinators, and then for availability; by default 20")
      ->check(CLI::Range(0.0, 86400.0));
}

}  // namespace cirrus::cli
