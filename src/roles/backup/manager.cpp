#include "roles/backup/manager.h"

#include "backup/chain_rules.h"
#include "backup/lost_spans.h"
#include "base/probe.h"
#include "roles/backup/chain_writer.h"
#include "runtime/combinators.h"

namespace cirrus::backup {
namespace {

constexpr Duration kSuspendedReadInterval = 5s;
constexpr Duration kOldestCheckTimeout = 2s;
// A progress request waits up to this long, which is half of the request timeout of `status`.
constexpr Duration kFirstReadTimeout = 500ms;

// Whether `newest` is `known`, or its successor from a write that has seemed to fail.
bool is_continuation(const std::optional<Manifest>& known, std::optional<Manifest> newest) {
  if (!known.has_value() || !newest.has_value()) return false;
  if (newest->sequence == known->sequence + 1) return check_succession(*known, *newest).is_ok();
  newest->store_id = known->store_id;
  return serialize(*newest) == serialize(*known);
}

}  // namespace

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
  if (!repository_.has_value()) {
    Result<Repository> opened = co_await Repository::open_destination(
        context_.role.runtime, context_.configuration.destination);
    CIRRUS_CO_RETURN_IF_ERROR(opened);
    repository_ = *std::move(opened);
  }
  const Repository& repository = *repository_;
  Status status = co_await read_chain_end(repository);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  has_read_store_ = true;
  status = co_await watch_other_history(repository);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  if (const Status ownership = context_.check_ownership(); !ownership.is_ok()) {
    co_await sleep_for(kSuspendedReadInterval);
    co_return ownership.get_error();
  }
  ChainWriter writer(context_, repository);
  co_return co_await writer.write_manifests();
}

// A copy of the disks without a mark looks like the cluster after a lossy recovery, except that the
// original keeps writing. So a chain with other versions is continued only once it is silent.
Task<Status> Manager::watch_other_history(const Repository& repository) {
  constexpr int kSilentIntervalCount = 20;
  // A replaced manager may still finish a manifest.
  constexpr int kMaxAdvanceCount = 3;
  const auto is_other_history = [this] {
    const History& history = context_.role.views.get()->state.history;
    // For any other manifest, `backup start` has watched the store.
    return context_.manifest.has_value() && is_own_manifest(history.lineage, *context_.manifest) &&
           has_other_history(history, *context_.manifest);
  };
  int silent_count = 0;
  int advance_count = 0;
  while (context_.check_ownership().is_ok() && is_other_history() &&
         silent_sequence_ != context_.next_sequence) {
    CIRRUS_PROBE("a backup manager waits for the silence of another history");
    const SequenceNumber next_sequence = context_.next_sequence;
    co_await sleep_for(context_.options.manifest_interval);
    const Status status = co_await read_chain_end(repository);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (context_.next_sequence != next_sequence) {
      silent_count = 0;
      context_.has_seen_other_writer = ++advance_count > kMaxAdvanceCount && is_other_history();
    } else if (++silent_count == kSilentIntervalCount) {
      silent_sequence_ = next_sequence;
    }
  }
  co_return Status();
}

Task<Status> Manager::read_chain_end(const Repository& repository) {
  Result<ChainEnd> end = co_await repository.find_chain_end();
  CIRRUS_CO_RETURN_IF_ERROR(end);
  const bool is_continued = is_continuation(context_.manifest, end->manifest);
  if (!is_continued) {
    retention_.reset();
    audit_.reset();
    context_.pending_changes = {};
  }
  context_.manifest = std::move(end->manifest);
  context_.next_sequence = end->next_sequence;
  if (!retention_.has_value()) retention_.emplace(context_, repository);
  if (!audit_.has_value()) audit_.emplace(context_, repository);
  // No failure of an old object may keep the writer from starting. The audit repeats this check.
  co_await race(discard_result(audit_->check_oldest_manifests()), run_timer(kOldestCheckTimeout));
  co_return Status();
}

BackupProgress Manager::get_progress() const {
  // A request to a store that hangs fails only after its retries, so the wait itself is reported.
  constexpr Duration kMaxManifestDelay = 5s;
  const Duration stall_duration = context_.role.runtime.get_time() - context_.progress_time;
  BackupProgress progress{.error = context_.chain_error};
  if (const Status ownership = context_.check_ownership(); !ownership.is_ok()) {
    progress.is_suspended = true;
    progress.error = ownership.get_error();
  }
  if (!progress.error.has_value()) progress.error = context_.snapshot_error;
  if (!progress.error.has_value()) progress.error = context_.retention_error;
  if (!progress.error.has_value() &&
      stall_duration > context_.options.manifest_interval + kMaxManifestDelay) {
    progress.error = make_error(ErrorCode::timed_out,
                                "no manifest has been written for {:.0f} s, because the store or "
                                "the cluster is slow or does not answer",
                                to_seconds(stall_duration));
  }
  if (has_read_store_) {
    if (context_.manifest.has_value()) add_windows(progress);
    return progress;
  }
  // The windows are unknown. The lag is at least the age of this manager, so its alert can fire.
  progress.lag = stall_duration;
  if (!progress.error.has_value() && stall_duration >= kFirstReadTimeout) {
    progress.error = make_error(ErrorCode::unavailable,
                                "the backup manager started {:.1f} s ago and is still reading the "
                                "store, so the restorable windows are unknown",
                                to_seconds(stall_duration));
  }
  return progress;
}

void Manager::add_windows(BackupProgress& progress) const {
  progress.copied_version = context_.manifest->end_version;
  ChainState state = context_.compute_state();
  if (state.announced_first_pass.has_value()) shorten_windows(state, *state.announced_first_pass);
  const std::vector<Window> windows = list_restorable_windows(state);
  for (const Window& window : windows) progress.windows.push_back(window.get_bounds());
  if (!windows.empty()) {
    // The cluster's time may be unknown, or may stand still after a backward step.
    const UnixTime time = context_.sampler.find_cluster_time().value_or(0s) + state.time_shift;
    progress.lag = std::max(time - windows.back().latest_time,
                            context_.role.runtime.get_time() - context_.progress_time);
  }
  const LostSpan* span = find_open_span(state);
  if (span != nullptr && !progress.error.has_value()) {
    progress.error =
        make_error(ErrorCode::not_restorable,
                   "{}; new commits are restorable after the next snapshot pass", span->cause);
  }
  progress.is_window_open = state.completed_pass.has_value() && span == nullptr &&
                            !windows.empty() && context_.has_written_manifest &&
                            context_.can_continue_chain() && !progress.is_suspended;
  if (state.running_pass.has_value() && !progress.is_suspended) {
    progress.snapshot_bytes = state.running_pass->byte_count;
  }
}

RoleHealth Manager::get_health() const {
  RoleHealth health{.kind = RoleKind::backup, .service = kBackupService};
  if (context_.manifest.has_value()) health.retained_version = context_.manifest->end_version;
  // A suspended backup resumes with a new pass, so it needs no logs.
  if (!context_.check_ownership().is_ok()) {
    health.retained_version = std::numeric_limits<Version>::max();
  }
  return health;
}

std::vector<Metric> Manager::get_metrics() const {
  const BackupProgress progress = get_progress();
  std::vector<Metric> metrics{
      make_metric("failing", progress.error.has_value() && !progress.is_suspended),
      make_metric("suspended", progress.is_suspended)};
  if (has_read_store_) {
    metrics.push_back(make_metric("window_open", progress.is_window_open));
    metrics.push_back(make_metric("snapshot_bytes", progress.snapshot_bytes.value_or(0)));
  }
  if (progress.lag.has_value()) metrics.push_back({"lag_seconds", to_seconds(*progress.lag)});
  return metrics;
}

}  // namespace cirrus::backup
