#include <fmt/format.h>

#include <cstdio>

#include "cli/command.h"
#include "cli/controller_call.h"
#include "cluster/status/stop_conditions.h"

namespace cirrus::cli {
namespace {

constexpr Duration kPollInterval = 250ms;

// Every running node registers with a new controller within this time.
constexpr Duration kRegistrationTime = 1s;

struct DrainOptions {
  ConnectionOptions connection;
  std::vector<std::string> addresses;
  std::vector<std::string> zones;
  std::vector<std::string> availability_zones;
  bool is_undo = false;
  double timeout_seconds = 0;
};

using DrainTargets = std::vector<DrainTarget>;

DrainTargets list_targets(const DrainOptions& options) {
  DrainTargets targets;
  for (const std::string& address : options.addresses) targets.push_back({.address = address});
  for (const std::string& zone : options.zones) targets.push_back({.zone = zone});
  for (const std::string& name : options.availability_zones) {
    targets.push_back({.availability_zone = name});
  }
  return targets;
}

Result<std::vector<NodeInfo>> resolve_targets(const ClusterStatus& status,
                                              const DrainTargets& targets, bool is_undo) {
  const auto select_target_nodes = is_undo ? select_nodes_to_undrain : select_nodes_to_drain;
  for (const DrainTarget& target : targets) {
    if (!select_target_nodes(status, {target}).empty()) continue;
    return make_error(ErrorCode::invalid_argument,
                      "no node has the {}, or it is down and the cluster has no record of it; "
                      "`cirruskv status` lists the known nodes",
                      describe_target(target));
  }
  return select_target_nodes(status, targets);
}

Task<Result<std::vector<NodeInfo>>> find_nodes(ClusterSession& session, const DrainTargets& targets,
                                               bool is_undo) {
  const Instant deadline = session.runtime.get_time() + kControllerCallTimeout;
  for (;;) {
    const ClusterStatus status = co_await fetch_status(session);
    const std::optional<ControllerStatus>& controller = status.controller;
    if (controller && (controller->time ? controller->time->elapsed >= kRegistrationTime
                                        : controller->recovery.phase == RecoveryPhase::complete)) {
      co_return resolve_targets(status, targets, is_undo);
    }
    if (session.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::unavailable, "{}", fmt::join(status.problems, "; "));
    }
    co_await sleep_for(kPollInterval);
  }
}

// Also adds to `nodes` those that have appeared in `targets`. Fails if one is no longer covered.
Result<std::string> describe_blockers(const ClusterStatus& status, const DrainTargets& targets,
                                      uint64_t configuration_version,
                                      std::vector<NodeInfo>& nodes) {
  if (!status.is_available || !status.controller || status.is_recovering() ||
      status.view->state.configuration.version < configuration_version) {
    return std::string("  the cluster to be available\n");
  }
  for (const NodeInfo& node : select_nodes(status, targets)) {
    if (std::ranges::count(nodes, node.id, &NodeInfo::id) == 0) nodes.push_back(node);
  }
  const ClusterConfiguration& configuration = status.view->state.configuration;
  std::string text;
  for (const NodeInfo& node : nodes) {
    const bool is_covered = contains_node(configuration.drain_targets, node);
    if (!is_covered && !configuration.is_drained(node.id)) {
      return make_error(ErrorCode::operation_failed,
                        "{} is not drained and must not be wiped: its drain was undone, or it "
                        "appeared as the drain finished; repeat the command to drain it",
                        node.address.to_string());
    }
    std::vector<std::string> blockers = find_drain_blockers(status, node.id);
    if (blockers.empty() && !configuration.is_retired(node.id)) {
      blockers.emplace_back(status.controller->time
                                ? "the end of its drain is not recorded yet"
                                : "the controller must be upgraded to record the end of a drain");
    }
    if (blockers.empty()) continue;
    text += fmt::format("  {}: {}\n", node.address.to_string(), fmt::join(blockers, ", "));
  }
  // Until then, a replacement that starts at one of the addresses would be drained too.
  const bool is_target_pending =
      std::ranges::find_first_of(targets, configuration.drain_targets) != targets.end();
  if (text.empty() && is_target_pending) text = "  the controller to record the end of the drain\n";
  return text;
}

void print_retired_nodes(const ClusterStatus& status, const std::vector<NodeInfo>& nodes) {
  for (const NodeInfo& node : nodes) {
    if (can_inspect_disk(status, node.id)) continue;
    fmt::print("{} is down or its disk hangs, so it was not checked for quarantined data.\n",
               node.address.to_string());
  }
  for (const NodeInfo& node : nodes) {
    fmt::print("{} can be stopped and wiped.\n", node.address.to_string());
  }
}

Task<Status> wait_until_drained(ClusterSession& session, const DrainTargets& targets,
                                uint64_t configuration_version, std::vector<NodeInfo> nodes,
                                double timeout_seconds) {
  const Instant start_time = session.runtime.get_time();
  std::string printed_blockers;
  for (;;) {
    co_await sleep_for(kPollInterval);
    const ClusterStatus status = co_await fetch_status(session);
    const Result<std::string> description =
        describe_blockers(status, targets, configuration_version, nodes);
    CIRRUS_CO_RETURN_IF_ERROR(description);
    const std::string& blockers = *description;
    if (blockers.empty()) {
      print_retired_nodes(status, nodes);
      co_return check_targets_are_known(status.view->state.history, targets, nodes);
    }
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
}

Task<Status> drain_nodes(ClusterSession& session, const DrainOptions& options) {
  const DrainTargets targets = list_targets(options);
  if (targets.empty()) {
    co_return make_error(ErrorCode::invalid_argument,
                         "name an address, a host, a --zone or an --availability-zone");
  }
  const Result<std::vector<NodeInfo>> nodes =
      co_await find_nodes(session, targets, options.is_undo);
  CIRRUS_CO_RETURN_IF_ERROR(nodes);
  ConfigureRequest request;
  (options.is_undo ? request.targets_to_undrain : request.targets_to_drain) = targets;
  // The request may reach a later controller, which does not know the nodes that are down.
  for (const NodeInfo& node : *nodes) {
    (options.is_undo ? request.nodes_to_undrain : request.nodes_to_drain).push_back(node.id);
  }
  const Result<ClusterConfiguration> configuration =
      co_await change_configuration(session, request);
  CIRRUS_CO_RETURN_IF_ERROR(configuration);
  Status outcome;
  if (options.is_undo) {
    for (const NodeInfo& node : *nodes) {
      fmt::print("{} accepts roles and data again.\n", node.address.to_string());
    }
  } else {
    outcome = co_await wait_until_drained(session, targets, configuration->version, *nodes,
                                          options.timeout_seconds);
  }
  if (session.discovery.get_cluster_file() != session.settings.cluster_file) {
    fmt::print("The coordinators have changed. The cluster file is now:\n{}\n",
               session.discovery.get_cluster_file().to_string());
  }
  co_return outcome;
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
  command.add_option("--availability-zone", options->availability_zones,
                     "Every node of this availability zone");
  command.add_flag("--undo", options->is_undo, "Let the nodes take roles and data again");
  command.add_option("--timeout", options->timeout_seconds, "Seconds to wait; 0 means no limit")
      ->check(CLI::Range(0.0, 1e9).description(""));
}

}  // namespace cirrus::cli
