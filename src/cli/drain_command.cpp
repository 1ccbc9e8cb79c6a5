#include <fmt/format.h>

#include <cstdio>

#include "cli/command.h"
#include "cli/controller_call.h"
#include "cluster/cluster_health.h"

namespace cirrus::cli {
namespace {

constexpr Duration kPollInterval = 250ms;

// A team change that began just before the drain may commit after the first clear poll.
constexpr int kRequiredClearPollCount = 3;

struct DrainOptions {
  ConnectionOptions connection;
  std::vector<std::string> addresses;
  std::vector<std::string> zones;
  bool is_undo = false;
  double timeout_seconds = 0;
};

// A target without a port selects every node of that host.
bool matches_address(const Address& address, const std::string& target) {
  return address.to_string() == target || address.host == target;
}

Result<std::vector<NodeInfo>> select_nodes(const ClusterStatus& status,
                                           const DrainOptions& options) {
  std::vector<NodeInfo> nodes;
  const auto add_matches = [&](std::string_view kind, const std::string& target,
                               auto matches) -> Status {
    bool is_found = false;
    for (const ObservedNode& observed : status.nodes) {
      const NodeInfo& node = observed.report.node;
      if (!matches(node)) continue;
      is_found = true;
      if (std::ranges::find(nodes, node) == nodes.end()) nodes.push_back(node);
    }
    if (is_found) return {};
    return make_error(ErrorCode::invalid_argument,
                      "no node has the {} '{}'; `cirruskv status` lists the nodes", kind, target);
  };
  for (const std::string& target : options.addresses) {
    CIRRUS_RETURN_IF_ERROR(add_matches("address", target, [&](const NodeInfo& node) {
      return matches_address(node.address, target);
    }));
  }
  for (const std::string& zone : options.zones) {
    CIRRUS_RETURN_IF_ERROR(
        add_matches("zone", zone, [&](const NodeInfo& node) { return node.zone == zone; }));
  }
  return nodes;
}

Task<ClusterStatus> fetch_status(ClusterSession& session) {
  ClusterStatus status =
      co_await fetch_cluster_status(session.transport, session.discovery.get_cluster_file());
  if (status.view)
    session.discovery.update_coordinators(status.view->state.get_coordinator_addresses());
  co_return status;
}

// Only a controller that has completed a recovery has heard from the nodes.
Task<Result<std::vector<NodeInfo>>> find_nodes(ClusterSession& session,
                                               const DrainOptions& options) {
  const Instant deadline = session.runtime.get_time() + kControllerCallTimeout;
  for (;;) {
    const ClusterStatus status = co_await fetch_status(session);
    if (status.controller && status.controller->recovery.phase == RecoveryPhase::complete) {
      co_return select_nodes(status, options);
    }
    if (session.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::unavailable, "{}", fmt::join(status.problems, "; "));
    }
    co_await sleep_for(kPollInterval);
  }
}

std::string describe_blockers(const ClusterStatus& status, const std::vector<NodeInfo>& nodes) {
  std::string text;
  for (const NodeInfo& node : nodes) {
    const std::vector<std::string> blockers = find_drain_blockers(status, node.id);
    if (blockers.empty()) continue;
    text += fmt::format("  {}: {}\n", node.address.to_string(), fmt::join(blockers, ", "));
  }
  return text;
}

Task<Status> wait_until_drained(ClusterSession& session, std::vector<NodeInfo> nodes,
                                double timeout_seconds) {
  const Instant start_time = session.runtime.get_time();
  std::string printed_blockers;
  for (int clear_poll_count = 0; clear_poll_count < kRequiredClearPollCount;) {
    co_await sleep_for(kPollInterval);
    const ClusterStatus status = co_await fetch_status(session);
    const std::string blockers = describe_blockers(status, nodes);
    clear_poll_count = blockers.empty() ? clear_poll_count + 1 : 0;
    if (blockers.empty()) continue;
    const double elapsed_seconds = to_seconds(session.runtime.get_time() - start_time);
    if (blockers != std::exchange(printed_blockers, blockers)) {
      fmt::print("Waiting after {:.0f} s for:\n{}", elapsed_seconds, blockers);
      std::fflush(stdout);
    }
    if (timeout_seconds > 0 && elapsed_seconds >= timeout_seconds) {
      co_return make_error(ErrorCode::timed_out,
                           "the nodes are still needed after {} s and must not be wiped; the drain "
                           "continues, and may need more nodes or zones, or --undo",
                           timeout_seconds);
    }
  }
  co_return Status();
}

Task<Status> drain_nodes(ClusterSession& session, const DrainOptions& options) {
  if (options.addresses.empty() && options.zones.empty()) {
    co_return make_error(ErrorCode::invalid_argument, "name an address, a host or a --zone");
  }
  const Result<std::vector<NodeInfo>> nodes = co_await find_nodes(session, options);
  CIRRUS_CO_RETURN_IF_ERROR(nodes);
  ConfigureRequest request;
  for (const NodeInfo& node : *nodes) {
    (options.is_undo ? request.nodes_to_undrain : request.nodes_to_drain).push_back(node.id);
  }
  const Result<ClusterConfiguration> configuration =
      co_await change_configuration(session, request);
  CIRRUS_CO_RETURN_IF_ERROR(configuration);
  if (!options.is_undo) {
    const Status status = co_await wait_until_drained(session, *nodes, options.timeout_seconds);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  for (const NodeInfo& node : *nodes) {
    fmt::print("{} {}.\n", node.address.to_string(),
               options.is_undo ? "accepts roles and data again" : "can be stopped and wiped");
  }
  if (session.discovery.get_cluster_file() != session.settings.cluster_file) {
    fmt::print("The coordinators have changed. The cluster file is now:\n{}\n",
               session.discovery.get_cluster_file().to_string());
  }
  co_return Status();
}

}  // namespace

void add_drain_command(CommandSet& commands) {
  auto options = std::make_shared<DrainOptions>();
  CLI::App& command = commands.add(
      "drain", "Move all roles and data off nodes, until they can be wiped", [options] {
        return run_with_cluster(options->connection, [&](ClusterSession& session) {
          return drain_nodes(session, *options);
        });
      });
  add_connection_options(command, options->connection);
  command.add_option("address,--address", options->addresses,
                     "HOST:PORT of a node, or HOST for all its nodes");
  command.add_option("--zone", options->zones, "Every node of this zone");
  command.add_flag("--undo", options->is_undo, "Let the nodes take roles and data again");
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait; 0 means no limit")
      ->check(CLI::Range(0.0, 1e9).description(""));
}

}  // namespace cirrus::cli
