#include <fmt/format.h>

#include "cli/command.h"
#include "cli/controller_call.h"
#include "cli/duration_option.h"
#include "cluster/status/stop_conditions.h"

namespace cirrus::cli {
namespace {

struct MaintenanceOptions {
  ConnectionOptions connection;
  Maintenance target;  // Without its `end_version`.
  int64_t duration_seconds = 900;
  bool should_end = false;
};

// The controller decides, but only an outside observer can tell that clients get read versions. An
// extension may meet the recovery from the zone's stop, which the controller awaits.
Result<Maintenance> propose_maintenance(const ClusterStatus& status, Maintenance maintenance,
                                        Version span) {
  if (status.refusal.has_value()) return *status.refusal;
  const Maintenance current =
      status.view ? status.view->state.configuration.maintenance : Maintenance();
  if (!is_maintenance_extended(status, current, maintenance))
    CIRRUS_RETURN_IF_ERROR(check_zone_may_stop(status, current, maintenance));
  maintenance.end_version = status.get_committed_version() + span;
  return maintenance;
}

Task<Status> change_maintenance(ClusterSession& session, const MaintenanceOptions& options) {
  ConfigureRequest request{.maintenance = Maintenance()};
  bool pauses_transactions = false;
  if (!options.should_end) {
    request.maintenance_span = options.duration_seconds * kVersionsPerSecond;
    const ClusterStatus status = co_await fetch_status(session);
    const Result<Maintenance> maintenance =
        propose_maintenance(status, options.target, request.maintenance_span);
    CIRRUS_CO_RETURN_IF_ERROR(maintenance);
    request.maintenance = *maintenance;
    const Result<StopApproval> approval = check_service_without(status, get_target(*maintenance));
    pauses_transactions = approval.is_ok() && approval->pauses_transactions;
  }
  const Result<ClusterConfiguration> configuration =
      co_await change_configuration(session, request);
  CIRRUS_CO_RETURN_IF_ERROR(configuration);
  if (options.should_end) {
    fmt::print("No zone is in maintenance.\n");
  } else {
    const Maintenance& target = options.target;
    fmt::print("{} {} may be down for the next {} s.\n",
               target.zone.empty() ? "Availability zone" : "Zone",
               target.zone + target.availability_zone, options.duration_seconds);
    if (pauses_transactions) fmt::print("{}\n", kPauseWarning);
  }
  co_return Status();
}

}  // namespace

void add_maintenance_command(CommandSet& commands) {
  auto options = std::make_shared<MaintenanceOptions>();
  CLI::App& command = commands.add(
      "maintenance", "Let one zone or availability zone reboot without its data being copied",
      [options] {
        return run_with_cluster(options->connection, [&](ClusterSession& session) {
          return change_maintenance(session, *options);
        });
      });
  add_connection_options(command, options->connection);
  CLI::App& action = *command.add_option_group("Action")->require_option(1);
  action.add_option("--zone", options->target.zone, "Begin or extend the maintenance of this zone");
  action.add_option("--availability-zone", options->target.availability_zone,
                    "The same for all zones of this availability zone");
  action.add_flag("--end", options->should_end, "End the maintenance now");
  add_duration_option(
      command, "--duration", options->duration_seconds,
      "Until it ends by itself, such as 900 or 15m (default); at most 1h",
      {.maximum = std::chrono::seconds(kMaxMaintenanceSeconds), .requires_unit = false});
}

}  // namespace cirrus::cli
