#include "cli/command.h"
#include "cli/controller_call.h"

namespace cirrus::cli {
namespace {

struct RecoverOptions {
  ConnectionOptions connection;
  bool is_data_loss_accepted = false;
};

bool has_team_without_replica(const ControllerStatus& status) {
  return std::ranges::any_of(status.teams, [&](const TeamStatus& team) {
    return std::ranges::none_of(status.nodes, [&](const NodeStatus& node) {
      return node.is_alive && has_complete_copy(team.team.id, node.report);
    });
  });
}

Task<Status> recover_from_fewer_logs(ClusterSession& session, const RecoverOptions& options) {
  const Result<ControllerStatus> status =
      co_await call_controller(session, ControllerStatusRequest{});
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const RecoveryStatus& recovery = status->recovery;
  const bool is_recovering = recovery.phase != RecoveryPhase::complete;
  if (is_recovering && recovery.previous_generation == 0) {
    co_return make_error(ErrorCode::unavailable,
                         "the controller knows no generation to recover, and is waiting for {}; "
                         "see `cirruskv status`",
                         recovery.waiting_for);
  }
  if (is_recovering) {
    fmt::print("The recovery is waiting for {}.\n", recovery.waiting_for);
  } else if (has_team_without_replica(*status)) {
    fmt::print("A team has no replica.\n");
  } else {
    co_return make_error(ErrorCode::invalid_argument,
                         "the cluster is not recovering, and every team has a replica");
  }
  if (!options.is_data_loss_accepted) {
    co_return make_error(ErrorCode::invalid_argument,
                         "proceeding loses the acknowledged commits that only absent disks hold; "
                         "start their nodes, or pass --accept-data-loss");
  }
  const GenerationId generation = is_recovering || !status->view
                                      ? recovery.previous_generation
                                      : status->view->get_generation().id;
  const Result<rpc::Empty> reply =
      co_await call_controller(session, RecoverFromFewerLogsRequest{generation});
  CIRRUS_CO_RETURN_IF_ERROR(reply);
  fmt::print("Generation {} may now be recovered from one log of each group.\n", generation);
  co_return Status();
}

}  // namespace

void add_recover_command(CommandSet& commands) {
  auto options = std::make_shared<RecoverOptions>();
  CLI::App& command =
      commands.add("recover", "Continue with the logs and storage copies that are left", [options] {
        return run_with_cluster(options->connection, [&](ClusterSession& session) {
          return recover_from_fewer_logs(session, *options);
        });
      });
  add_connection_options(command, options->connection);
  command.add_flag("--accept-data-loss", options->is_data_loss_accepted,
                   "Proceed although acknowledged commits may be lost");
}

}  // namespace cirrus::cli
