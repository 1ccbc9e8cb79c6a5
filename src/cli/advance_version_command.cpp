#include "cli/command.h"
#include "cli/database_session.h"
#include "restore/backup_client.h"

namespace cirrus::cli {
namespace {

struct AdvanceVersionOptions {
  ConnectionOptions connection;
  Version version = 0;
};

Task<Status> advance_version(Database& database, Version version) {
  BackupClient client(database);
  const Status status = co_await run_with_command_timeout(client.advance_version(version));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  fmt::print("Every later commit has a version above {}.\n", version);
  co_return Status();
}

}  // namespace

void add_advance_version_command(CommandSet& commands) {
  const auto options = std::make_shared<AdvanceVersionOptions>();
  CLI::App& command =
      commands.add("advance-version", "Give every later commit a higher version", [options] {
        return run_with_cluster(options->connection, [&](ClusterSession& session) {
          return run_with_database(session, [&](Database& database) {
            return advance_version(database, options->version);
          });
        });
      });
  add_connection_options(command, options->connection);
  command.add_option("version", options->version, "From 0 to 2^62; it cannot be undone")
      ->required();
}

}  // namespace cirrus::cli
