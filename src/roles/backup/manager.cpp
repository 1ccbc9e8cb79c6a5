#include "roles/backup/manager.h"

#include "backup/chain_rules.h"
#include "base/probe.h"
#include "roles/backup/chain_writer.h"

namespace cirrus::backup {

Manager::Manager(RoleContext context, const BackupOptions& options,
                 BackupConfiguration configuration)
    : context_{context, options, std::move(configuration)},
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(run_sessions());
}

Task<> Manager::run_sessions() {
  constexpr Duration kLogInterval = 60s;
  Runtime& runtime = context_.role.runtime;
  for (Instant next_log_time;; co_await sleep_for(context_.options.manifest_interval / 2)) {
    Error error = co_await run_session();
    if (error.code == ErrorCode::object_exists) {
      CIRRUS_PROBE("a backup manager finds that its manifest exists");
      continue;
    }
    if (runtime.get_time() >= next_log_time) {
      runtime.log(Severity::warning, "backup_delayed", "{}", error.to_string());
      next_log_time = runtime.get_time() + kLogInterval;
    }
    context_.chain_error = std::move(error);
  }
}

Task<Error> Manager::run_session() {
  const Result<Repository> repository = co_await Repository::open_destination(
      context_.role.runtime, context_.configuration.destination);
  CIRRUS_CO_RETURN_IF_ERROR(repository);
  Result<std::optional<Manifest>> manifest = co_await repository->read_newest_manifest();
  CIRRUS_CO_RETURN_IF_ERROR(manifest);
  context_.manifest = *std::move(manifest);
  has_read_store_ = true;
  ChainWriter writer(context_, *repository);
  co_return co_await writer.write_manifests();
}

BackupProgress Manager::get_progress() const {
  // A request to a store that hangs fails only after its retries, so the wait itself is reported.
  constexpr Duration kMaxManifestDelay = 5s;
  const Duration stall_duration = context_.role.runtime.get_time() - context_.progress_time;
  BackupProgress progress{.error = context_.chain_error};
  if (!progress.error.has_value()) progress.error = context_.snapshot_error;
  if (!progress.error.has_value()) progress.error = context_.retention_error;
  if (!progress.error.has_value() &&
      stall_duration > context_.options.manifest_interval + kMaxManifestDelay) {
    progress.error = make_error(ErrorCode::timed_out,
                                "no manifest has been written for {:.0f} s, because the store or "
                                "the cluster is slow or does not answer",
                                to_seconds(stall_duration));
  }
  // The windows are unknown. The lag is at least the age of this manager, so its alert can fire.
  if (!has_read_store_) progress.lag = stall_duration;
  if (!context_.manifest.has_value()) return progress;

  ChainState state = context_.manifest->state;
  if (state.announced_first_pass.has_value()) shorten_windows(state, *state.announced_first_pass);
  for (const Window& window : state.windows) progress.windows.push_back(window.get_bounds());
  if (!state.windows.empty()) {
    // The cluster's time may be unknown, or may stand still after a backward step.
    const UnixTime time = context_.sampler.find_cluster_time().value_or(0s) + state.time_shift;
    progress.lag = std::max(time - state.windows.back().latest_time, stall_duration);
  }
  progress.is_window_open = state.completed_pass.has_value();
  if (state.running_pass.has_value()) progress.snapshot_bytes = state.running_pass->byte_count;
  return progress;
}

RoleHealth Manager::get_health() const {
  return {.kind = RoleKind::backup,
          .service = kBackupService,
          .retained_version = context_.manifest.has_value() ? context_.manifest->end_version : 0};
}

std::vector<Metric> Manager::get_metrics() const {
  const BackupProgress progress = get_progress();
  std::vector<Metric> metrics{make_metric("window_open", progress.is_window_open),
                              make_metric("snapshot_bytes", progress.snapshot_bytes.value_or(0))};
  if (progress.lag.has_value()) metrics.push_back({"lag_seconds", to_seconds(*progress.lag)});
  return metrics;
}

}  // namespace cirrus::backup
