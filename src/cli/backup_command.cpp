#include <nlohmann/json.hpp>

#include "backup/restore_plan.h"
#include "backup/time_format.h"
#include "backup/verification.h"
#include "cli/command.h"
#include "cli/database_session.h"
#include "cli/duration_option.h"
#include "cli/progress_output.h"
#include "cli/store_options.h"
#include "object_stores/threaded_object_store.h"
#include "restore/backup_outcomes.h"
#include "runtime/real/real_runtime.h"

namespace cirrus::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr Duration kCatchUpTimeout = 10s;

struct BackupCommandOptions {
  ConnectionOptions connection;
  StoreOptions store;
  int64_t retention_seconds = 0;
  bool is_json = false;
};

using BackupAction = Task<Status> (*)(BackupClient, const BackupCommandOptions&);

Json convert_window(const RestorableWindow& window) {
  return {{"earliest_version", window.earliest_version},
          {"latest_version", window.latest_version},
          {"earliest_time", backup::format_time(window.earliest_time)},
          {"latest_time", backup::format_time(window.latest_time)}};
}

// The bounds at the top level are those of the last window.
Json convert_windows(const std::vector<RestorableWindow>& windows, std::optional<Duration> lag) {
  Json result = convert_window(windows.empty() ? RestorableWindow{} : windows.back());
  for (Json& value : result) {
    if (windows.empty()) value = nullptr;
  }
  result["lag_seconds"] = lag.has_value() ? Json(to_seconds(*lag)) : Json();
  result["windows"] = Json::array();
  for (const RestorableWindow& window : windows)
    result["windows"].push_back(convert_window(window));
  return result;
}

// A path need not be valid UTF-8.
void print_json(const Json& value) {
  fmt::print("{}\n", value.dump(2, ' ', false, Json::error_handler_t::replace));
}

void print_windows(const std::vector<RestorableWindow>& windows) {
  if (windows.empty()) fmt::print("Restorable: nothing yet\n");
  for (const RestorableWindow& window : windows) {
    fmt::print("Restorable: {}\n", backup::describe_window(window));
  }
}

// A manager that has not read the store reports no window, and a lower bound of the lag.
bool are_windows_unknown(const BackupProgress& progress) {
  return progress.windows.empty() && progress.lag.has_value();
}

void print_windows(const BackupProgress& progress) {
  if (!are_windows_unknown(progress)) return print_windows(progress.windows);
  fmt::print("Restorable: unknown, because the backup manager has not read the store yet\n");
}

void print_retention(const BackupConfiguration& configuration) {
  fmt::print("Retention: {}\n", describe_duration(configuration.retention / 1s));
}

std::string describe_snapshot(const BackupProgress& progress) {
  return fmt::format("Snapshot pass: {} copied{}",
                     format_megabytes(progress.snapshot_bytes.value_or(0)),
                     progress.error.has_value() ? "; " + progress.error->to_string() : "");
}

Task<Status> start_backup(BackupClient client, const BackupCommandOptions& options) {
  const Result<backup::StoreAccess> store = load_store_access(options.store);
  CIRRUS_CO_RETURN_IF_ERROR(store);
  std::optional<Duration> retention;
  if (options.retention_seconds != 0) retention = std::chrono::seconds(options.retention_seconds);
  BackupStart start;
  Status status = co_await run_with_command_timeout(client.start_backup(*store, retention, &start));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  print_retention(start.configuration);
  std::fflush(stdout);

  BackupProgress progress;
  status = co_await run_with_progress(confirm_backup_start(client, start, progress),
                                      [&progress] { return describe_snapshot(progress); });
  CIRRUS_CO_RETURN_IF_ERROR(status);
  fmt::print("The backup to {} is running.\n", options.store.url);
  print_windows(progress.windows);
  co_return Status();
}

Task<Status> stop_backup(BackupClient client, const BackupCommandOptions& /*options*/) {
  const Result<BackupStatus> status =
      co_await run_with_command_timeout(finish_backup(client, kCatchUpTimeout));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const std::optional<BackupConfiguration>& configuration = status->configuration;
  if (!configuration.has_value()) {
    fmt::print("No backup is running.\n");
    co_return Status();
  }
  fmt::print("The backup to {} has stopped.\n", configuration->get_url());
  print_windows(status->progress);
  co_return Status();
}

Json convert_status(const BackupStatus& status) {
  const std::optional<BackupConfiguration>& configuration = status.configuration;
  const BackupProgress& progress = status.progress;
  Json result = convert_windows(progress.windows, progress.lag);
  result["windows_known"] = !are_windows_unknown(progress);
  result["running"] = configuration.has_value() && !progress.is_suspended;
  result["suspended"] = progress.is_suspended;
  result["url"] = configuration ? Json(configuration->get_url()) : Json();
  result["encrypted"] =
      configuration ? Json(!configuration->destination.backup_key.empty()) : Json();
  result["retention_seconds"] = configuration ? Json(configuration->retention / 1s) : Json();
  result["committed_version"] = status.committed_version;
  result["snapshot_bytes"] = progress.snapshot_bytes ? Json(*progress.snapshot_bytes) : Json();
  result["error"] = progress.error ? Json(progress.error->to_string()) : Json();
  return result;
}

Task<Status> print_status(BackupClient client, const BackupCommandOptions& options) {
  const Result<BackupStatus> status = co_await run_with_command_timeout(client.get_status());
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const BackupProgress& progress = status->progress;
  if (options.is_json) {
    print_json(convert_status(*status));
  } else if (const std::optional<BackupConfiguration>& configuration = status->configuration) {
    fmt::print("Destination: {}{}\n", configuration->get_url(),
               progress.is_suspended ? " (suspended)" : "");
    print_retention(*configuration);
    print_windows(progress);
    if (progress.lag.has_value()) {
      fmt::print("Lag: {}{:.1f} s\n", are_windows_unknown(progress) ? "at least " : "",
                 to_seconds(*progress.lag));
    }
    if (progress.snapshot_bytes.has_value()) {
      fmt::print("{}\n", describe_snapshot(progress));
    } else if (progress.error.has_value()) {
      fmt::print("Error: {}\n", progress.error->to_string());
    }
  } else {
    fmt::print("No backup is running.\n");
  }
  co_return Status();
}

Task<Status> verify_backup(Runtime& runtime, const BackupCommandOptions& options) {
  const Result<backup::StoreAccess> store = load_store_access(options.store);
  CIRRUS_CO_RETURN_IF_ERROR(store);
  const auto repository = co_await backup::Repository::open_existing(runtime, *store);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  const UnixTime start_time = runtime.read_wall_clock();
  backup::VerificationReport report;
  const auto describe_progress = [&report] {
    return fmt::format("Checked {} objects, {}", report.object_count,
                       format_megabytes(report.byte_count));
  };
  const auto print_problem = [](const Error& error) {
    std::fputs((error.message + "\n").c_str(), stderr);
  };
  const Status status = co_await run_with_progress(
      backup::verify_backup(*repository, report, print_problem), describe_progress);
  CIRRUS_CO_RETURN_IF_ERROR(status);

  const std::vector<RestorableWindow>& windows = report.windows;
  if (options.is_json) {
    std::optional<Duration> lag;
    if (!windows.empty()) lag = std::max<Duration>(start_time - windows.back().latest_time, 0s);
    Json result = convert_windows(windows, lag);
    result["object_count"] = report.object_count;
    result["data_bytes"] = report.byte_count;
    result["problem_count"] = report.problem_count;
    print_json(result);
  } else {
    fmt::print("{}.\n", describe_progress());
    if (report.problem_count == 0) print_windows(windows);
  }
  if (report.problem_count > 0) {
    co_return make_error(ErrorCode::data_corrupt, "{} of {} objects are missing or damaged",
                         report.problem_count, report.object_count);
  }
  if (!windows.empty()) co_return Status();
  co_return make_error(ErrorCode::not_restorable, "{} has no complete snapshot pass",
                       options.store.url);
}

}  // namespace

void add_backup_command(CommandSet& commands) {
  CommandSet group = commands.add_group("backup", "Back up all tenants continuously");
  const auto options = std::make_shared<BackupCommandOptions>();
  const auto add = [&](const char* name, const char* description, BackupAction action) -> auto& {
    CLI::App& command = group.add(name, description, [options, action] {
      return run_with_cluster(options->connection, [&](ClusterSession& session) {
        return run_with_database(
            session, [&](Database& database) { return action(BackupClient(database), *options); });
      });
    });
    add_connection_options(command, options->connection);
    return command;
  };

  CLI::App& start = add("start", "Start the backup, and wait until it is restorable", start_backup);
  add_store_options(start, options->store);
  add_duration_option(
      start, "--retention", options->retention_seconds,
      "How long a moment stays restorable, such as 12h; by default the previous value, or 7d");
  add("stop", "Stop the backup, and keep its objects", stop_backup);
  add("status", "Show what can be restored", print_status)
      .add_flag("--json", options->is_json, "Print JSON");

  CLI::App& verify = group.add("verify", "Check every object, without a cluster", [options] {
    RealRuntime runtime;
    runtime.set_object_store_factory(open_threaded_object_store);
    return runtime.run(verify_backup(runtime, *options));
  });
  add_store_options(verify, options->store);
  verify.add_flag("--json", options->is_json, "Print JSON");
}

}  // namespace cirrus::cli
