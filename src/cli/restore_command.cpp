#include "backup/revocation_objects.h"
#include "backup/time_format.h"
#include "cli/command.h"
#include "cli/controller_call.h"
#include "cli/database_session.h"
#include "cli/known_revocations.h"
#include "cli/name_option.h"
#include "cli/progress_output.h"
#include "cli/revocation_checks.h"
#include "cli/store_options.h"
#include "restore/backup_client.h"
#include "restore/restore.h"

namespace cirrus::cli {
namespace {

constexpr Duration kCatchUpTimeout = 5s;

struct RestoreCommandOptions {
  ConnectionOptions connection;
  StoreOptions store;
  RestoreRequest request;
  std::optional<std::string> time;
};

// A running backup trails the commits by a second or two, which a recent point may fall into.
Task<Status> wait_for_recent_point(Database& database, const RestoreRequest& request) {
  const auto store = database.get_runtime().open_object_store(request.store.location);
  CIRRUS_CO_RETURN_IF_ERROR(store);
  BackupClient client(database);
  const Result<BackupStatus> status = co_await client.get_status();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const std::optional<BackupConfiguration>& configuration = status->configuration;
  if (!configuration || configuration->get_url() != (*store)->get_url()) co_return Status();
  const auto& [version, time] = request.point;
  for (const RestorableWindow& window : status->progress.windows) {
    if ((version && *version <= window.latest_version) || (time && *time <= window.latest_time)) {
      co_return Status();
    }
  }
  co_return (co_await client.wait_until_current(kCatchUpTimeout)).to_status();
}

// No row may return before the cluster refuses the credentials that the backup's cluster refused.
Task<Status> apply_revocations(ClusterSession& session, const backup::StoreAccess& store) {
  if (session.settings.transport.tls == nullptr) co_return Status();
  const auto repository = co_await backup::Repository::open_existing(session.runtime, store);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  Result<backup::StoredRevocations> revocations = co_await backup::read_revocations(*repository);
  CIRRUS_CO_RETURN_IF_ERROR(revocations);
  const Result<std::vector<uint64_t>> known_ids = list_known_revocations(session);
  CIRRUS_CO_RETURN_IF_ERROR(known_ids);
  revocations->ids.insert(known_ids->begin(), known_ids->end());
  CIRRUS_CO_RETURN_IF_ERROR(revocations->check_completeness());
  if (revocations->ids.empty()) co_return Status();
  const Result<ListNodesReply> listing = co_await call_controller(session, ListNodesRequest{});
  CIRRUS_CO_RETURN_IF_ERROR(listing);
  for (const uint64_t id : revocations->ids) {
    CIRRUS_CO_RETURN_IF_ERROR(
        check_unused({id}, listing->nodes, /*should_ignore_silent_nodes=*/true));
  }
  const Result<size_t> applied_count =
      co_await apply_known_revocations(session, session.discovery.get_cluster_file().coordinators,
                                       {revocations->ids.begin(), revocations->ids.end()});
  co_return applied_count.to_status();
}

Task<Status> run_restore(ClusterSession& session, Database& database, RestoreRequest request) {
  Status status = co_await run_with_command_timeout(wait_for_recent_point(database, request));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  status = co_await apply_revocations(session, request.store);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  RestoreProgress progress;
  status = co_await run_with_progress(restore_tenants(database, request, progress), [&progress] {
    return "Restore: " + describe_written_bytes(progress);
  });
  CIRRUS_CO_RETURN_IF_ERROR(status);
  std::string subject = fmt::format("{} tenants", progress.tenant_count);
  if (request.tenant_name) subject = fmt::format("tenant '{}'", escape_bytes(*request.tenant_name));
  if (request.new_name) subject += fmt::format(" as '{}'", escape_bytes(*request.new_name));
  fmt::print("Restored {} at version {}; {}.\n", subject, progress.version,
             describe_written_bytes(progress));
  print_restore_notes(progress, database.get_runtime().read_wall_clock());
  co_return Status();
}

Status run_restore_command(const RestoreCommandOptions& options) {
  RestoreRequest request = options.request;
  Result<backup::StoreAccess> store = load_store_access(options.store);
  CIRRUS_RETURN_IF_ERROR(store);
  request.store = *std::move(store);
  if (options.time.has_value()) {
    const Result<UnixTime> time = backup::parse_time(*options.time);
    CIRRUS_RETURN_IF_ERROR(time);
    request.point.time = *time;
  }
  return run_with_cluster(options.connection, [&](ClusterSession& session) {
    return run_with_database(
        session, [&](Database& database) { return run_restore(session, database, request); });
  });
}

}  // namespace

void add_restore_command(CommandSet& commands) {
  const auto options = std::make_shared<RestoreCommandOptions>();
  CLI::App& command = commands.add("restore", "Restore one tenant, or all into an empty cluster",
                                   [options] { return run_restore_command(*options); });
  add_connection_options(command, options->connection);
  RestoreRequest& request = options->request;
  add_store_options(command, options->store);
  CLI::Option* tenant = command
                            .add_option("--tenant", request.tenant_name,
                                        "Its name at the restored moment; by default all tenants")
                            ->transform(make_name_transform());
  command.add_option("--as", request.new_name, "The new tenant's name; by default the same")
      ->transform(make_name_transform())
      ->needs(tenant);
  CLI::Option* version = command.add_option("--version", request.point.version,
                                            "The last commit to include; by default the latest");
  command.add_option("--time", options->time, "Such as 2030-01-31T23:59:00Z")
      ->type_name("RFC3339")
      ->excludes(version);
}

}  // namespace cirrus::cli
