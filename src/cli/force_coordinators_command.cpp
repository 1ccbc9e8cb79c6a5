#include "cli/command.h"
#include "cli/connection.h"
#include "cli/known_revocations.h"
#include "protocol/coordinator_messages.h"

namespace cirrus::cli {
namespace {

struct ForceOptions {
  ConnectionOptions connection{.requires_current_servers = true};
  std::vector<std::string> addresses;
  bool is_loss_accepted = false;
};

Task<Status> replace_coordinators(ClusterSession& session, const ForceOptions& options) {
  ClusterFile cluster_file{.cluster_id = session.settings.cluster_file.cluster_id};
  for (const std::string& text : options.addresses) {
    const Result<Address> address = parse_address(text);
    CIRRUS_CO_RETURN_IF_ERROR(address);
    cluster_file.coordinators.push_back(*address);
  }
  if (!options.is_loss_accepted) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the surviving coordinators may have a stale state, so this can lose "
                         "acknowledged commits; make sure that the lost coordinators never return, "
                         "then pass --accept-data-loss");
  }
  const Result<size_t> revocation =
      co_await apply_known_revocations(session, cluster_file.coordinators);
  CIRRUS_CO_RETURN_IF_ERROR(revocation);
  const ForceCoordinatorsRequest request{session.settings.cluster_file.coordinators,
                                         cluster_file.coordinators};
  const Result<ClusterIncarnation> reply = co_await session.transport.call(
      {cluster_file.coordinators.front(), kCoordinatorService}, request);
  CIRRUS_CO_RETURN_IF_ERROR(reply);
  cluster_file.incarnation = *reply;
  fmt::print("The cluster file is now: {}\n", cluster_file.to_string());
  co_return write_forced_cluster_file(options.connection.cluster_file_path, cluster_file);
}

}  // namespace

void add_force_coordinators_command(CommandSet& commands) {
  auto options = std::make_shared<ForceOptions>();
  CLI::App& command = commands.add(
      "force-coordinators", "Replace the coordinators after losing their majority", [options] {
        return run_with_cluster(options->connection, [&](ClusterSession& session) {
          return replace_coordinators(session, *options);
        });
      });
  add_connection_options(command, options->connection);
  command
      .add_option("addresses", options->addresses,
                  "HOST:PORT of each new coordinator; include the surviving ones")
      ->required();
  command.add_flag("--accept-data-loss", options->is_loss_accepted, "Required to proceed");
}

}  // namespace cirrus::cli
