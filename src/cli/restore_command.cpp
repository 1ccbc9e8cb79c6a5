#include "backup/time_format.h"
#include "cli/command.h"
#include "cli/database_session.h"
#include "cli/progress_output.h"
#include "restore/backup_client.h"
#include "restore/restore.h"

namespace cirrus::cli {
namespace {

constexpr Duration kCatchUpTimeout = 5s;

struct RestoreCommandOptions {
  ConnectionOptions connection;
  RestoreRequest request;
  std::optional<std::string> time;
};

// A running backup trails the commits by a second or two, which a recent point may fall into.
Task<Status> wait_for_recent_point(Database& database, const RestoreRequest& request) {
  const auto store = database.get_runtime().open_object_store(request.url);
  CIRRUS_CO_RETURN_IF_ERROR(store);
  BackupClient client(database);
  const Result<BackupStatus> status = co_await client.get_status();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const std::optional<BackupConfiguration>& configuration = status->configuration;
  if (!configuration || configuration->destination.url != (*store)->get_url()) co_return Status();
  const auto& [version, time] = request.point;
  for (const RestorableWindow& window : status->progress.windows) {
    if ((version && *version <= window.latest_version) || (time && *time <= window.latest_time)) {
      co_return Status();
    }
  }
  co_return (co_await client.wait_until_current(kCatchUpTimeout)).to_status();
}

Task<Status> refuse_lower_version(Version version) {
  co_return make_error(ErrorCode::unsupported_operation,
                       "the cluster's version is below the restored version {}, so new "
                       "versionstamped keys would sort before restored ones",
                       version);
}

Task<Status> run_restore(Database& database, RestoreRequest request) {
  request.advance_version = refuse_lower_version;
  Status status = co_await run_with_command_timeout(wait_for_recent_point(database, request));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  RestoreProgress progress;
  status = co_await run_with_progress(restore_tenants(database, request, progress), [&progress] {
    return fmt::format("Restore: {} written", format_megabytes(progress.written_bytes));
  });
  CIRRUS_CO_RETURN_IF_ERROR(status);
  std::string subject = fmt::format("{} tenants", progress.tenant_count);
  if (request.tenant_name) subject = fmt::format("tenant '{}'", escape_bytes(*request.tenant_name));
  if (request.new_name) subject += fmt::format(" as '{}'", escape_bytes(*request.new_name));
  fmt::print("Restored {} at version {}; {} written.\n", subject, progress.version,
             format_megabytes(progress.written_bytes));
  co_return Status();
}

Status run_restore_command(const RestoreCommandOptions& options) {
  RestoreRequest request = options.request;
  if (options.time.has_value()) {
    const Result<UnixTime> time = backup::parse_time(*options.time);
    CIRRUS_RETURN_IF_ERROR(time);
    request.point.time = *time;
  }
  return run_with_cluster(options.connection, [&](ClusterSession& session) {
    return run_with_database(session,
                             [&](Database& database) { return run_restore(database, request); });
  });
}

}  // namespace

void add_restore_command(CommandSet& commands) {
  const auto options = std::make_shared<RestoreCommandOptions>();
  CLI::App& command = commands.add("restore", "Restore a tenant from a backup",
                                   [options] { return run_restore_command(*options); });
  add_connection_options(command, options->connection);
  RestoreRequest& request = options->request;
  command.add_option("url", request.url, "file:///DIRECTORY")->required();
  CLI::Option* tenant =
      command.add_option("--tenant", request.tenant_name, "Its name at the restored moment")
          ->required();
  command.add_option("--as", request.new_name, "The new tenant's name; by default the same")
      ->needs(tenant);
  CLI::Option* version = command.add_option("--version", request.point.version,
                                            "The last commit to include; by default the latest");
  command.add_option("--time", options->time, "Such as 2030-01-31T23:59:00Z")
      ->type_name("RFC3339")
      ->excludes(version);
}

}  // namespace cirrus::cli
