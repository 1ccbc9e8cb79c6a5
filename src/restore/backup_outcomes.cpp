#include "restore/backup_outcomes.h"

#include "backup/restore_plan.h"

namespace cirrus {
namespace {

constexpr Duration kPollInterval = 100ms;
// A start fails once the nodes have been unable to use the store for this long.
constexpr Duration kStoreErrorTimeout = 5s;

bool is_restorable(const BackupProgress& progress, Version version) {
  return progress.is_window_open && progress.windows.back().latest_version >= version;
}

Status check_run(const BackupStatus& status, const BackupConfiguration& expected) {
  if (status.configuration.has_value() && status.configuration->is_same_run(expected)) return {};
  return make_error(ErrorCode::operation_cancelled, "another command has stopped the backup to {}",
                    expected.get_url());
}

// The next snapshot pass ends the error about a lost object.
bool has_permanent_error(const BackupProgress& progress) {
  return progress.error.has_value() && progress.error->get_class() == ErrorClass::permanent &&
         progress.error->code != ErrorCode::not_restorable;
}

}  // namespace

Task<Status> confirm_backup_start(BackupClient client, BackupStart start,
                                  BackupProgress& progress) {
  const BackupConfiguration& expected = start.configuration;
  std::optional<Version> start_version;
  for (Duration error_duration{}; error_duration < kStoreErrorTimeout;
       co_await sleep_for(kPollInterval)) {
    const Result<BackupStatus> status = co_await client.get_status();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    CIRRUS_CO_RETURN_IF_ERROR(check_run(*status, expected));
    if (status->configuration.value_or(expected).retention != expected.retention) {
      co_return make_error(ErrorCode::operation_cancelled,
                           "another command has changed the retention of the backup to {}",
                           expected.get_url());
    }
    start_version = start_version.value_or(status->committed_version);
    progress = status->progress;
    if (is_restorable(progress, *start_version)) co_return Status();
    error_duration = has_permanent_error(progress) ? error_duration + kPollInterval : Duration();
  }

  const Error error = progress.error.value_or(Error());
  // Only a backup that keeps running can free the space of its earlier windows.
  if (start.was_running || (error.code == ErrorCode::disk_full && !progress.windows.empty())) {
    co_return make_error(error.code,
                         "the backup keeps running with a retention of {} s, but new commits are "
                         "not restorable yet: {}",
                         expected.retention / 1s, error.message);
  }
  const Status stopped = co_await client.stop_backup(expected);
  CIRRUS_CO_RETURN_IF_ERROR(stopped);
  co_return error;
}

Task<Result<BackupStatus>> finish_backup(BackupClient client, Duration timeout) {
  const Result<BackupStatus> first = co_await client.get_status();
  CIRRUS_CO_RETURN_IF_ERROR(first);
  const std::optional<BackupConfiguration>& configuration = first->configuration;
  if (!configuration.has_value()) co_return first;
  const Result<BackupStatus> last = co_await client.wait_until_current(timeout);
  CIRRUS_CO_RETURN_IF_ERROR(last);
  CIRRUS_CO_RETURN_IF_ERROR(check_run(*last, *configuration));
  const Status stopped = co_await client.stop_backup(configuration);
  CIRRUS_CO_RETURN_IF_ERROR(stopped);

  const BackupProgress& progress = last->progress;
  if (is_restorable(progress, first->committed_version)) co_return last;
  co_return make_error(
      ErrorCode::not_restorable,
      "the backup to {} has stopped without the commits up to version {}: {}; {}",
      configuration->get_url(), first->committed_version,
      progress.error.has_value()            ? progress.error->message
      : progress.snapshot_bytes.has_value() ? "its snapshot pass was not complete"
                                            : "it had not caught up",
      progress.windows.empty()
          ? "no window is known"
          : "its last window has " + backup::describe_window(progress.windows.back()));
}

}  // namespace cirrus
