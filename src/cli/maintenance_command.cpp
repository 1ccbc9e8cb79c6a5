#include <fmt/format.h>

#include "cli/command.h"
#include "cli/controller_call.h"
#include "cluster/cluster_status.h"

namespace cirrus::cli {
namespace {

// The logs retain the stream of a dead storage node for no longer.
constexpr int64_t kMaxDurationSeconds = 3600;

struct MaintenanceOptions {
  ConnectionOptions connection;
  std::string zone;
  int64_t duration_seconds = 900;
  bool should_end = false;
};

Status check_zone_may_stop(const ClusterStatus& status, const std::string& zone) {
  if (status.get_maintenance_seconds() > 0) {
    const std::string& current_zone = status.view->state.configuration.maintenance.zone;
    if (current_zone == zone) return {};
    return make_error(ErrorCode::invalid_argument,
                      "zone '{}' is in maintenance; end that first with --end",
                      escape_bytes(current_zone));
  }
  if (!status.controller || !status.is_available || !status.is_fully_replicated) {
    return make_error(ErrorCode::unavailable, "the cluster is not fully replicated: {}",
                      fmt::join(status.problems, "; "));
  }
  const auto is_in_zone = [&](const ObservedNode& node) { return node.report.node.zone == zone; };
  if (std::ranges::any_of(status.nodes, is_in_zone)) return {};
  return make_error(ErrorCode::invalid_argument,
                    "no node has the zone '{}'; `cirruskv status` lists the nodes", zone);
}

Task<Status> change_maintenance(ClusterSession& session, const MaintenanceOptions& options) {
  Maintenance maintenance{options.zone};
  if (!options.should_end) {
    const ClusterStatus status =
        co_await fetch_cluster_status(session.transport, session.discovery.get_cluster_file());
    if (status.refusal.has_value()) co_return *status.refusal;
    CIRRUS_CO_RETURN_IF_ERROR(check_zone_may_stop(status, options.zone));
    maintenance.end_version =
        status.controller->committed_version + options.duration_seconds * kVersionsPerSecond;
  }
  const ConfigureRequest request{.maintenance = maintenance};
  const Result<ClusterConfiguration> configuration =
      co_await change_configuration(session, request);
  CIRRUS_CO_RETURN_IF_ERROR(configuration);
  if (options.should_end) {
    fmt::print("No zone is in maintenance.\n");
  } else {
    fmt::print("Zone {} may be down for the next {} s.\n", options.zone, options.duration_seconds);
  }
  co_return Status();
}

}  // namespace

void add_maintenance_command(CommandSet& commands) {
  auto options = std::make_shared<MaintenanceOptions>();
  CLI::App& command =
      commands.add("maintenance", "Let one zone reboot without its data being copied", [options] {
        return run_with_cluster(options->connection, [&](ClusterSession& session) {
          return change_maintenance(session, *options);
        });
      });
  add_connection_options(command, options->connection);
  CLI::App& action = *command.add_option_group("Action")->require_option(1);
  action.add_option("--zone", options->zone, "Begin or extend the maintenance of this zone");
  action.add_flag("--end", options->should_end, "End the maintenance now");
  command.add_option("--duration", options->duration_seconds, "Seconds until it ends by itself")
      ->check(CLI::Range(int64_t{1}, kMaxDurationSeconds));
}

}  // namespace cirrus::cli
