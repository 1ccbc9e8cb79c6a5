#include "roles/backup/retention.h"

#include "backup/chain_rules.h"
#include "base/probe.h"
#include "protocol/restore_leases.h"
#include "runtime/combinators.h"

namespace cirrus::backup {
namespace {

// It leaves threads or connections of the store for the manifests.
constexpr size_t kConcurrentDeletionCount = 4;
constexpr size_t kListedNameCount = 1000;

}  // namespace

Retention::Retention(ManagerContext& context, const Repository& repository)
    : context_(context), repository_(repository), tasks_(context.role.runtime.get_scheduler()) {
  tasks_.spawn(run_periodically());
}

void Retention::update_state(ChainState& state) const {
  if (chosen_pass_.has_value() &&
      chosen_pass_->last_sequence >
          state.announced_first_pass.value_or(CompletedPass()).last_sequence) {
    state.announced_first_pass = chosen_pass_;
  }
  // An interrupted restore must find its version in a window again.
  if (first_pass_.has_value() && !is_restore_running()) shorten_windows(state, *first_pass_);
  state.oldest_sequence = std::max(state.oldest_sequence, oldest_sequence_);
}

Task<> Retention::run_periodically() {
  oldest_sequence_ = context_.get_manifest().state.oldest_sequence;
  while (true) {
    const SequenceNumber end_sequence = find_first_needed_sequence(context_.get_manifest());
    const std::optional<CompletedPass> announced_pass =
        context_.get_manifest().state.announced_first_pass;
    const Status choice = co_await choose_first_pass();
    co_await sleep_for(context_.options.retention_interval);
    first_pass_ = announced_pass;
    const Status deletion = co_await delete_objects_before(end_sequence);
    const Status& status = choice.is_ok() ? deletion : choice;
    context_.retention_error.reset();
    if (!status.is_ok() && !status.has_error(ErrorCode::operation_cancelled)) {
      context_.retention_error = status.get_error();
    }
  }
}

// Finds the newest pass from which every moment within the retention can be restored.
Task<Status> Retention::choose_first_pass() {
  const std::vector<Window> windows = context_.get_manifest().state.windows;
  if (windows.empty()) co_return Status();
  const UnixTime time = windows.back().latest_time - context_.configuration.retention;
  const auto window = std::ranges::find_if(
      windows, [time](const Window& candidate) { return candidate.latest_time > time; });
  CIRRUS_ASSERT(window != windows.end(), "the retention is not positive");
  chosen_pass_ = window->first_pass;
  if (window->first_pass.end.time > time) co_return Status();

  Result<Manifest> manifest = co_await repository_.find_manifest(
      *window, [time](const Manifest& probed) { return probed.get_end_time() > time; });
  if (manifest.is_ok()) manifest = co_await repository_.read_manifest(manifest->sequence - 1);
  CIRRUS_CO_RETURN_IF_ERROR(manifest);
  chosen_pass_ = manifest->state.completed_pass;
  co_return Status();
}

// Data objects are found by a listing, which includes those of tasks that no manifest has used.
Task<Status> Retention::delete_objects_before(SequenceNumber end_sequence) {
  if (oldest_sequence_ >= end_sequence) co_return Status();
  CIRRUS_PROBE("retention deletes objects of a backup");
  const std::string end_name = make_data_name_prefix(end_sequence);
  while (true) {
    auto names =
        co_await repository_.get_store().list_objects(std::string(kDataPrefix), kListedNameCount);
    CIRRUS_CO_RETURN_IF_ERROR(names);
    std::erase_if(*names,
                  [&](const std::string& name) { return !is_data_name(name) || name >= end_name; });
    if (names->empty()) break;
    const Status status = co_await delete_objects(*std::move(names));
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  while (oldest_sequence_ < end_sequence) {
    std::vector<std::string> names;
    while (names.size() < std::min<size_t>(kListedNameCount, end_sequence - oldest_sequence_)) {
      names.push_back(make_manifest_name(oldest_sequence_ + names.size()));
    }
    const Status status = co_await delete_objects(names);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    oldest_sequence_ += names.size();
  }
  co_return Status();
}

// Fails with operation_cancelled once a restore is running.
Task<Status> Retention::delete_objects(std::vector<std::string> names) {
  while (!names.empty()) {
    if (is_restore_running()) co_return Error{ErrorCode::operation_cancelled, {}};
    std::vector<Task<Status>> deletions;
    for (; !names.empty() && deletions.size() < kConcurrentDeletionCount; names.pop_back()) {
      deletions.push_back(repository_.get_store().delete_object(names.back()));
    }
    const std::vector<Status> statuses = co_await run_all(std::move(deletions));
    for (const Status& status : statuses) CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return Status();
}

bool Retention::is_restore_running() const {
  const Metadata& metadata = context_.role.metadata.get_metadata();
  return is_store_leased(metadata, context_.configuration.destination.store_id);
}

}  // namespace cirrus::backup
