#include "cli/command.h"
#include "cli/controller_call.h"

namespace cirrus::cli {
namespace {

struct RecoverOptions {
  ConnectionOptions connection;
  bool is_data_loss_accepted = false;
};

Task<Status> recover_from_fewer_logs(ClusterSession& session, const RecoverOptions& options) {
  const Result<ControllerStatus> status =
      co_await call_controller(session, ControllerStatusRequest{});
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const RecoveryStatus& recovery = status->recovery;
  if (recovery.phase == RecoveryPhase::complete) {
    co_return make_error(ErrorCode::invalid_argument, "the cluster is not recovering");
  }
  fmt::print("The recovery is waiting for {}.\n", recovery.waiting_for);
  if (!options.is_data_loss_accepted) {
    co_return make_error(
        ErrorCode::invalid_argument,
        "proceeding with one restarted log of a group loses acknowledged commits "
        "if its disk is an old copy; restore another log, or pass --accept-data-loss");
  }
  const Result<rpc::Empty> reply =
      co_await call_controller(session, RecoverFromFewerLogsRequest{recovery.previous_generation});
  CIRRUS_CO_RETURN_IF_ERROR(reply);
  fmt::print("Generation {} may now be recovered from one log of each group.\n",
             recovery.previous_generation);
  co_return Status();
}

}  // namespace

void add_recover_command(CommandSet& commands) {
  auto options = std::make_shared<RecoverOptions>();
  CLI::App& command =
      commands.add("recover", "Let a stuck recovery proceed with fewer logs", [options] {
        return run_with_cluster(options->connection, [&](ClusterSession& session) {
          return recover_from_fewer_logs(session, *options);
        });
      });
  add_connection_options(command, options->connection);
  command.add_flag("--accept-data-loss", options->is_data_loss_accepted,
                   "Proceed although acknowledged commits may be lost");
}

}  // namespace cirrus::cli
