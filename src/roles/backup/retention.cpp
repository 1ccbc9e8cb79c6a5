#include "roles/backup/retention.h"

#include "backup/chain_rules.h"
#include "backup/lost_spans.h"
#include "base/probe.h"
#include "runtime/combinators.h"

namespace cirrus::backup {
namespace {

// It leaves threads or connections of the store for the manifests.
constexpr size_t kConcurrentDeletionCount = 24;
constexpr size_t kListedNameCount = 1000;
// A delayed task may create an object after the deletion of its sequence number.
constexpr SequenceNumber kLateObjectSequenceCount = 1000;
constexpr Duration kConfirmationTimeout = 3s;

Task<> store_error(Task<Status> task, Status& status) {
  Status result = co_await std::move(task);
  if (!result.is_ok()) status = std::move(result);
}

}  // namespace

Retention::Retention(ManagerContext& context, const Repository& repository)
    : context_(context), repository_(repository), tasks_(context.role.runtime.get_scheduler()) {
  tasks_.spawn(run_periodically());
}

Task<> Retention::run_periodically() {
  PendingChanges& changes = context_.pending_changes;
  while (!context_.manifest.has_value() || !context_.check_ownership().is_ok()) {
    co_await sleep_for(context_.options.manifest_interval);
  }
  changes.oldest_sequence = context_.get_manifest().state.oldest_sequence;
  while (true) {
    const Manifest& manifest = context_.get_manifest();
    SequenceNumber end_sequence = find_first_needed_sequence(manifest.sequence, manifest.state);
    std::optional<CompletedPass> announced_pass = context_.find_announced_pass(manifest.state);
    const Status choice = co_await choose_first_pass();
    co_await sleep_for(context_.options.retention_interval);
    if (is_store_full()) announced_pass = context_.compute_state().announced_first_pass;
    if (announced_pass.value_or(CompletedPass()).last_sequence >
        changes.first_pass.value_or(CompletedPass()).last_sequence) {
      changes.first_pass = announced_pass;
    }
    if (const ChainState state = context_.compute_state();
        is_store_full() && !state.windows.empty()) {
      CIRRUS_PROBE("retention runs in a full store");
      end_sequence = state.windows.front().first_pass.first_sequence;
    }
    const Status deletion = co_await delete_objects_before(end_sequence);
    const Status& status = choice.is_ok() ? deletion : choice;
    context_.retention_error.reset();
    if (!status.is_ok() && !status.has_error(ErrorCode::operation_cancelled)) {
      context_.retention_error = status.get_error();
    }
  }
}

bool Retention::is_store_full() const {
  const auto is_full = [](const std::optional<Error>& error) {
    return error.has_value() && error->code == ErrorCode::disk_full;
  };
  return is_full(context_.chain_error) || is_full(context_.snapshot_error);
}

// Finds the newest pass from which every moment within the retention can be restored.
Task<Status> Retention::choose_first_pass() {
  const ChainState state = context_.compute_state();
  const std::vector<Window> restorable_windows = list_restorable_windows(state);
  if (restorable_windows.empty()) co_return Status();
  const Window& last_window = restorable_windows.back();
  UnixTime time = last_window.latest_time;
  if (is_store_full()) {
    // No window grows, so only this lower bound of the current time lets their versions age.
    const Duration stall_duration = context_.role.runtime.get_time() - context_.progress_time;
    time = context_.get_manifest().get_end_time() + stall_duration;
  }
  time = std::min<UnixTime>(time - context_.configuration.retention, last_window.latest_time - 1us);

  // A pass with a lost object is kept too, while the retention includes its versions.
  const auto window = std::ranges::find_if(
      state.windows, [time](const Window& candidate) { return candidate.latest_time > time; });
  CIRRUS_ASSERT(window != state.windows.end());
  std::optional<CompletedPass>& chosen_pass = context_.pending_changes.chosen_pass;
  if (window->first_pass.last_sequence > chosen_pass.value_or(CompletedPass()).last_sequence) {
    chosen_pass = window->first_pass;
  }
  if (window->first_pass.end.time > time) co_return Status();

  Result<Manifest> manifest = co_await repository_.find_manifest(
      *window, [time](const Manifest& probed) { return probed.get_end_time() > time; });
  if (manifest.is_ok()) manifest = co_await repository_.read_manifest(manifest->sequence - 1);
  // The audit reports a lost manifest, and a later round passes it.
  if (!manifest.is_ok() && is_damage(manifest.get_error())) co_return Status();
  CIRRUS_CO_RETURN_IF_ERROR(manifest);
  chosen_pass = manifest->state.completed_pass;
  co_return Status();
}

Task<Status> Retention::delete_objects_before(SequenceNumber end_sequence) {
  SequenceNumber& oldest_sequence = context_.pending_changes.oldest_sequence;
  while (oldest_sequence < end_sequence) {
    CIRRUS_PROBE("retention deletes objects of a backup");
    const SequenceNumber step_end = std::min(end_sequence, oldest_sequence + kListedNameCount);
    Status status = co_await delete_manifests(oldest_sequence, step_end);
    if (status.is_ok()) status = co_await delete_data_objects(oldest_sequence, step_end);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    oldest_sequence = step_end;
  }
  co_return Status();
}

bool Retention::has_listed_manifests(SequenceNumber end_sequence) const {
  const Manifest& newest = context_.get_manifest();
  return end_sequence > find_first_needed_sequence(newest.sequence, newest.state);
}

// The creation of a manifest fences every other deletion. A manager that is cut off from the
// cluster would otherwise miss a longer retention, a stop, a restore's lease and another writer.
Task<Status> Retention::confirm_manager() {
  RoleContext role = context_.role;
  const Instant start_time = role.runtime.get_time();
  if (start_time < confirmation_end_time_) co_return Status();
  const Error refusal{ErrorCode::operation_cancelled, {}};
  // The store comes first, because only the cluster's answers have a timeout.
  const Result<ChainEnd> end = co_await repository_.find_chain_end();
  CIRRUS_CO_RETURN_IF_ERROR(end);
  if (end->next_sequence != context_.next_sequence) co_return refusal;
  // A read version proves that the generation, and so the controller of the view, is current.
  const std::optional<TimeSample> sample =
      co_await run_with_timeout(context_.sampler.wait_for_next_sample(), kConfirmationTimeout);
  if (!sample.has_value()) co_return refusal;
  auto call = role.transport.call({role.views.get()->controller, kControllerService},
                                  ControllerStatusRequest{});
  const Result<ControllerStatus> controller = co_await call.get_result(kConfirmationTimeout);
  co_await role.metadata.wait_for_position(sample->version, kConfirmationTimeout);
  const std::optional<ClusterView> view = controller.is_ok() ? controller->view : std::nullopt;
  if (!view.has_value() || view->state.configuration.backup != context_.configuration ||
      role.metadata.get_position() < sample->version) {
    co_return refusal;
  }
  confirmation_end_time_ = start_time + kConfirmationTimeout;
  co_return Status();
}

// Another store at this URL would have manifests with the same names. Those that the newest
// manifest still lists are deleted in order.
Task<Status> Retention::delete_manifests(SequenceNumber first_sequence,
                                         SequenceNumber end_sequence) {
  for (SequenceNumber sequence = first_sequence; sequence < end_sequence;) {
    const bool is_listed = has_listed_manifests(end_sequence);
    std::vector<std::string> names;
    while (sequence < end_sequence &&
           names.size() < (is_listed ? 1 : 4 * kConcurrentDeletionCount)) {
      names.push_back(make_manifest_name(sequence++));
    }
    const Status status = co_await delete_objects(std::move(names), is_listed);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

// A listing includes the objects of tasks that no manifest has used. It skips most earlier names,
// which a versioned bucket keeps as deletion markers.
Task<Status> Retention::delete_data_objects(SequenceNumber first_sequence,
                                            SequenceNumber end_sequence) {
  const std::string end_name = make_data_name_prefix(end_sequence);
  std::string start_after =
      make_data_name_prefix(first_sequence - std::min(first_sequence, kLateObjectSequenceCount));
  while (start_after < end_name) {
    const auto objects = co_await repository_.get_store().list_objects(
        std::string(kDataPrefix), start_after, kListedNameCount);
    CIRRUS_CO_RETURN_IF_ERROR(objects);
    start_after = objects->size() < kListedNameCount ? end_name : objects->back().name;
    std::vector<std::string> names;
    for (const auto& [name, size] : *objects) {
      if (is_data_name(name) && name < end_name) names.push_back(name);
    }
    const Status status = co_await delete_objects(std::move(names));
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

// Fails with operation_cancelled once a restore is running, or the backup is suspended.
Task<Status> Retention::delete_objects(std::vector<std::string> names, bool needs_confirmation) {
  Status status = co_await repository_.check_identity();
  if (status.is_ok() && needs_confirmation) status = co_await confirm_manager();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  TaskGroup deletions(context_.role.runtime.get_scheduler());
  for (std::string& name : names) {
    co_await deletions.wait_until_at_most(kConcurrentDeletionCount - 1);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (context_.is_restore_running() || !context_.check_ownership().is_ok()) {
      co_return Error{ErrorCode::operation_cancelled, {}};
    }
    deletions.spawn(store_error(repository_.get_store().delete_object(std::move(name)), status));
  }
  co_await deletions.join();
  co_return status;
}

}  // namespace cirrus::backup
