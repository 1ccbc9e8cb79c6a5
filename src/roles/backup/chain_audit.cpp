#include "roles/backup/chain_audit.h"

#include "backup/chain_rules.h"
#include "backup/lost_spans.h"
#include "base/probe.h"

namespace cirrus::backup {
namespace {

constexpr size_t kRecentManifestCount = 32;
constexpr int kRequestsPerManifestInterval = 8;  // Of each of the two rounds that read.
constexpr int kMaxFailureCount = 30;

// Whether `successor` has versions, which do not follow those of `manifest`.
bool has_forked(const Manifest& manifest, const Manifest& successor) {
  return successor.sequence == manifest.sequence + 1 &&
         successor.begin_version != successor.end_version &&
         !check_succession(manifest, successor).is_ok();
}

}  // namespace

ChainAudit::ChainAudit(ManagerContext& context, const Repository& repository)
    : context_(context), repository_(repository), tasks_(context.role.runtime.get_scheduler()) {
  // A failover loses recent objects, which a round over all manifests reaches only later.
  tasks_.spawn(
      run_rounds(&ChainAudit::read_recent_manifests, 5 * context.options.manifest_interval));
  tasks_.spawn(run_rounds(&ChainAudit::list_all_segments, context.options.retention_interval));
  tasks_.spawn(run_rounds(&ChainAudit::read_all_manifests, context.options.retention_interval));
}

Task<> ChainAudit::run_rounds(Round round, Duration interval) {
  // A manager that moves often must audit too, so the first round does not wait for `interval`.
  for (Duration delay = context_.options.manifest_interval;; delay = interval) {
    co_await sleep_for(delay);
    while (!context_.manifest.has_value() || !context_.check_ownership().is_ok()) {
      co_await sleep_for(context_.options.manifest_interval);
    }
    co_await (this->*round)();
  }
}

Task<> ChainAudit::read_recent_manifests() {
  // The writer reports the failures of the whole store.
  static_cast<void>(co_await check_oldest_manifests());
  SequenceNumber position = context_.get_manifest().sequence + 1;
  co_await read_manifests(position, kRecentManifestCount);
}

Task<> ChainAudit::read_all_manifests() {
  SequenceNumber& position = context_.get_audit_positions().read_end_sequence;
  if (position == 0) position = context_.get_manifest().sequence + 1;
  co_await read_manifests(position, SIZE_MAX);
  position = 0;
}

Task<> ChainAudit::list_all_segments() {
  const size_t segment_size = context_.options.audit_segment_manifest_count;
  SequenceNumber& position = context_.get_audit_positions().listing_end_sequence;
  if (position == 0) position = context_.get_manifest().sequence + 1;
  while (position > find_first_audited_sequence()) {
    TaskGroup checks(context_.role.runtime.get_scheduler());
    uint64_t segment_index = (position - 1) / segment_size + 1;
    while (segment_index > 0 && checks.size() < ListingCheck::kConcurrentSegmentCount) {
      checks.spawn(check_segment(--segment_index));
    }
    co_await checks.join();
    position = segment_index * segment_size;
  }
  position = 0;
}

Task<> ChainAudit::check_segment(uint64_t segment_index) {
  std::vector<SequenceNumber> suspects;
  // An outage of the store skips no segment, and a segment that cannot be listed blocks no other.
  for (int failure_count = 0; failure_count < kMaxFailureCount;
       co_await sleep_for(context_.options.manifest_interval)) {
    auto found = co_await listing_check_.find_suspect_manifests(segment_index);
    if (found.is_ok()) {
      suspects = *std::move(found);
      break;
    }
    if ((co_await repository_.check_identity()).is_ok()) ++failure_count;
  }
  if (suspects.empty()) co_return;
  // The spans of one pass merge, so the first and the last suspect cover most of the others.
  std::reverse(suspects.begin() + 1, suspects.end());
  for (const SequenceNumber sequence : suspects) {
    if (sequence < find_first_audited_sequence() ||
        find_lost_span(context_.compute_state(), sequence) != nullptr) {
      continue;
    }
    const Inspection inspection = co_await inspect_with_retries(sequence);
    if (inspection.loss.has_value())
      co_await record_lost_manifest(sequence, inspection.loss->message);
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

Task<> ChainAudit::read_manifests(SequenceNumber& position, size_t max_count) {
  const Duration request_interval =
      context_.options.manifest_interval / kRequestsPerManifestInterval;
  std::optional<Manifest> successor;
  SequenceNumber end_sequence = std::min(position, context_.get_manifest().sequence + 1);
  for (size_t count = 0; count < max_count && end_sequence > find_first_audited_sequence();
       ++count) {
    // The next manager repeats this manifest, so that it checks its predecessor's succession.
    position = end_sequence;
    const SequenceNumber sequence = --end_sequence;
    const ChainState state = context_.compute_state();
    if (const LostSpan* known = find_lost_span(state, sequence)) {
      end_sequence = known->first_sequence;
      continue;
    }

    Inspection inspection = co_await inspect_with_retries(sequence);
    auto& [manifest, loss] = inspection;
    if (manifest.has_value() && successor.has_value() && has_forked(*manifest, *successor)) {
      loss = check_succession(*manifest, *successor).get_error();
    }
    if (loss.has_value()) co_await record_lost_manifest(sequence, loss->message);
    if (!manifest.has_value()) continue;
    co_await sleep_for(request_interval * (1 + std::ssize(list_data_objects(*manifest))));
    successor = std::move(manifest);
  }
}

// The span begins after the last readable manifest, whose end limits the window before it.
Task<> ChainAudit::record_lost_manifest(SequenceNumber sequence, std::string cause) {
  LostSpan span{sequence, sequence, {}, std::move(cause)};
  while (span.first_sequence > find_first_audited_sequence()) {
    const Inspection previous = co_await inspect_with_retries(span.first_sequence - 1);
    if (previous.manifest.has_value()) {
      span.previous_end = previous.manifest->time_samples.back();
      span.previous_end.version = previous.manifest->end_version;
      break;
    }
    --span.first_sequence;
    // A listing skips the absent manifests. It may be that of another mount, so a read confirms it.
    const Result<SequenceNumber> listed =
        co_await repository_.find_first_absent_manifest(span.first_sequence);
    if (!listed.is_ok()) continue;
    const SequenceNumber first_absent = std::max(*listed, find_first_audited_sequence());
    if (first_absent >= span.first_sequence) continue;
    const Inspection first = co_await inspect_with_retries(first_absent);
    if (!first.manifest.has_value()) span.first_sequence = first_absent;
  }
  co_await record_loss(std::move(span));
}

// A round takes too long to begin again after each failure of the store. An object that keeps
// failing while the identity is readable cannot be restored, so it counts as lost.
Task<ChainAudit::Inspection> ChainAudit::inspect_with_retries(SequenceNumber sequence) {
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
