#include "roles/backup/chain_audit.h"

#include "backup/chain_rules.h"
#include "backup/lost_spans.h"
#include "base/probe.h"

namespace cirrus::backup {
namespace {

constexpr size_t kRecentManifestCount = 32;
constexpr int kRequestsPerManifestInterval = 8;  // Of each of the two tasks.

// Whether `successor` has versions, which do not follow those of `manifest`.
bool has_forked(const Manifest& manifest, const Manifest& successor) {
  return successor.sequence == manifest.sequence + 1 &&
         successor.begin_version != successor.end_version &&
         !check_succession(manifest, successor).is_ok();
}

}  // namespace

ChainAudit::ChainAudit(ManagerContext& context, const Repository& repository)
    : context_(context), repository_(repository), tasks_(context.role.runtime.get_scheduler()) {
  // A failover loses recent objects, which a round over all manifests reaches only after hours.
  tasks_.spawn(run_rounds(kRecentManifestCount, 5 * context.options.manifest_interval));
  tasks_.spawn(run_rounds(SIZE_MAX, context.options.retention_interval));
}

Task<> ChainAudit::run_rounds(size_t max_manifest_count, Duration interval) {
  // A manager that moves often must audit too, so the first round does not wait for `interval`.
  for (Duration delay = context_.options.manifest_interval;; delay = interval) {
    co_await sleep_for(delay);
    if (!context_.manifest.has_value() || !context_.check_ownership().is_ok()) continue;
    // The writer reports the failures of the whole store.
    static_cast<void>(co_await check_oldest_manifests());
    co_await check_newest_manifests(max_manifest_count);
  }
}

SequenceNumber ChainAudit::find_first_audited_sequence() const {
  return find_first_needed_sequence(context_.get_manifest().sequence, context_.compute_state());
}

Task<Status> ChainAudit::check_oldest_manifests() {
  while (context_.manifest.has_value()) {
    const std::vector<Window> windows = list_restorable_windows(context_.compute_state());
    if (windows.empty()) break;
    const SequenceNumber sequence = windows.front().first_pass.first_sequence;
    const Result<Inspection> inspection = co_await inspect_manifest(sequence);
    CIRRUS_CO_RETURN_IF_ERROR(inspection);
    if (!inspection->loss.has_value()) break;
    co_await record_loss({sequence, sequence, {}, inspection->loss->message});
  }
  co_return Status();
}

Task<> ChainAudit::check_newest_manifests(size_t max_count) {
  const Duration request_interval =
      context_.options.manifest_interval / kRequestsPerManifestInterval;
  // It is recorded with the next readable manifest, whose end limits the window before it.
  std::optional<LostSpan> span;
  std::optional<Manifest> successor;
  SequenceNumber end_sequence = context_.get_manifest().sequence + 1;
  for (size_t count = 0; end_sequence > find_first_audited_sequence(); ++count) {
    if (!span.has_value() && count >= max_count) break;
    const SequenceNumber sequence = --end_sequence;
    const std::vector<LostSpan> known_spans = context_.compute_state().lost_spans;
    const auto known = std::ranges::find_if(known_spans, [sequence](const LostSpan& candidate) {
      return candidate.first_sequence <= sequence && sequence <= candidate.last_sequence;
    });
    if (!span.has_value() && known != known_spans.end()) {
      end_sequence = known->first_sequence;
      continue;
    }

    Inspection inspection = co_await inspect_with_retries(sequence);
    auto& [manifest, loss] = inspection;
    if (manifest.has_value() && span.has_value()) {
      span->previous_end = manifest->time_samples.back();
      span->previous_end.version = manifest->end_version;
      co_await record_loss(*std::exchange(span, std::nullopt));
    }
    if (manifest.has_value() && successor.has_value() && has_forked(*manifest, *successor)) {
      loss = check_succession(*manifest, *successor).get_error();
    }
    if (loss.has_value()) {
      if (!span.has_value()) span = {.last_sequence = sequence, .cause = loss->message};
      span->first_sequence = sequence;
    }
    if (!manifest.has_value()) continue;
    co_await sleep_for(request_interval * (1 + std::ssize(list_data_objects(*manifest))));
    successor = std::move(manifest);
  }
  if (span.has_value()) co_await record_loss(*std::move(span));
}

// A round takes too long to begin again after each failure of the store. An object that keeps
// failing while the identity is readable cannot be restored, so it counts as lost.
Task<ChainAudit::Inspection> ChainAudit::inspect_with_retries(SequenceNumber sequence) {
  constexpr int kMaxFailureCount = 30;
  for (int failure_count = 0;; co_await sleep_for(context_.options.manifest_interval)) {
    Result<Inspection> inspection = co_await inspect_manifest(sequence);
    if (inspection.is_ok()) co_return *std::move(inspection);
    const Status identity = co_await repository_.check_identity();
    failure_count = identity.is_ok() ? failure_count + 1 : 0;
    if (failure_count == kMaxFailureCount) co_return Inspection{.loss = inspection.get_error()};
  }
}

// A loss counts only if it repeats, and if the store has its identity after each attempt.
Task<Result<ChainAudit::Inspection>> ChainAudit::inspect_manifest(SequenceNumber sequence) {
  for (bool is_repetition = false;; is_repetition = true) {
    Inspection inspection;
    Result<Manifest> manifest = co_await repository_.read_manifest(sequence);
    Status status = manifest.to_status();
    if (status.is_ok()) {
      status = co_await repository_.check_objects(*manifest);
      inspection.manifest = *std::move(manifest);
    }
    if (status.is_ok()) co_return inspection;
    if (!is_damage(status.get_error())) co_return status.get_error();
    inspection.loss = status.get_error();
    status = co_await repository_.check_identity();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    if (is_repetition) co_return inspection;
  }
}

// Finds the first pass that needs none of the span's manifests, or a later one if those in between
// are unreadable.
Task<> ChainAudit::record_loss(LostSpan span) {
  const std::vector<Window> windows = context_.get_manifest().state.windows;
  SequenceNumber low = span.last_sequence + 1;
  SequenceNumber high = low;  // Exclusive.
  for (const Window& window : windows) {
    if (window.first_pass.first_sequence > span.last_sequence) {
      span.next_pass = window.first_pass;
      break;
    }
    high = window.last_sequence + 1;
  }
  while (low < high) {
    const SequenceNumber middle = low + (high - low) / 2;
    const Result<Manifest> manifest = co_await repository_.read_manifest(middle);
    const std::optional<CompletedPass> pass =
        manifest.is_ok() ? manifest->state.completed_pass : std::nullopt;
    if (pass.has_value() && pass->first_sequence > span.last_sequence) {
      span.next_pass = pass;
      high = middle;
    } else {
      low = middle + 1;
    }
  }
  // Retention may have deleted the objects meanwhile.
  if (span.last_sequence < find_first_audited_sequence()) co_return;
  CIRRUS_PROBE("a backup finds that its store has lost an object");
  context_.role.runtime.log(Severity::error, "backup_object_lost", "{}", span.cause);
  context_.pending_changes.lost_spans.push_back(std::move(span));
}

}  // namespace cirrus::backup
