#include "roles/storage/lifecycle/replica_lifecycle.h"

#include "base/assert.h"
#include "base/backoff.h"

namespace cirrus::storage {

using enum ReplicaPhase;

ReplicaAction ReplicaLifecycle::choose_next_action(const ReplicaFacts& facts) const {
  if (facts.is_extraction_accepted) return ReplicaAction::extract_readable_rows;
  if (facts.has_continuation) return ReplicaAction::continue_moved_rows;
  if (!is_member()) return choose_spare_action(facts);
  if (phase_ == open) return ReplicaAction::serve;
  if (const std::optional<ReplicaAction> action = continue_repair_round(facts)) return *action;
  if (is_log_retry_due(facts.forced_version)) return ReplicaAction::retry_logs_for_recovery;
  if (facts.is_metadata_current) return ReplicaAction::rebuild;
  // A pending lossy recovery waits for the scan.
  return is_scan_due(facts.now) ? ReplicaAction::scan_until_metadata_is_current
                                : ReplicaAction::wait_for_metadata;
}

ReplicaAction ReplicaLifecycle::choose_spare_action(const ReplicaFacts& facts) const {
  if (phase_ == absent) return ReplicaAction::join_team;
  if (is_log_retry_due(facts.forced_version)) return ReplicaAction::retry_logs_for_recovery;
  // One attempt at the disposal precedes a membership, whose rebuild then replaces the copy.
  if (last_action_ != ReplicaAction::dispose) return ReplicaAction::dispose;
  if (facts.is_metadata_current && facts.assigned_membership.team != kNoTeam)
    return ReplicaAction::join_team;
  if (is_scan_due(facts.now)) return ReplicaAction::scan_until_redundant;
  return facts.is_metadata_current ? ReplicaAction::dispose : ReplicaAction::wait_for_metadata;
}

// A read error may have been transient, and a view outdated. So if no teammate has helped for
// several rounds, the node examines its own copy again.
std::optional<ReplicaAction> ReplicaLifecycle::continue_repair_round(
    const ReplicaFacts& facts) const {
  using enum ReplicaAction;
  switch (last_action_) {
    case rebuild:
      if (get_rebuild_delay() < kMaxRebuildDelay) return back_off;
      if (phase_ == trimmed && facts.assigned_membership == membership_ &&
          !facts.must_quarantine_copy && !facts.is_lossy_recovery_pending) {
        return retry_logs;
      }
      if (should_verify(facts)) return verify;
      [[fallthrough]];
    case verify:
      if (!is_scan_due(facts.now)) return back_off;
      return phase_ == former_damaged ? scan_until_redundant : scan_until_teammate_follows;
    case retry_logs:
    case scan_until_teammate_follows:
      return back_off;
    default:
      return std::nullopt;
  }
}

bool ReplicaLifecycle::should_verify(const ReplicaFacts& facts) const {
  if (phase_ == damaged) return is_verification_due(facts.now);
  return phase_ == diverged && facts.is_stale_copy_in_history &&
         checks_.failed_verification_count == 0;
}

void ReplicaLifecycle::record_action(ReplicaAction action, const ReplicaFacts& facts) {
  last_action_ = action;
  if (action == ReplicaAction::back_off) ++failed_round_count_;
  // After one retry, the copy must stay as the lossy recovery has found it.
  if (action == ReplicaAction::retry_logs_for_recovery)
    retried_forced_version_ = facts.forced_version;
}

void ReplicaLifecycle::join_team(Membership membership) {
  CIRRUS_ASSERT(!is_member() && membership.team != kNoTeam, "a member of team {} joins team {}",
                membership_.team, membership.team);
  membership_ = membership;
}

void ReplicaLifecycle::leave_team() {
  CIRRUS_ASSERT(is_member());
  membership_ = {};
  retained_version_ = 0;
  min_durable_version_ = 0;
  failed_round_count_ = 0;
  last_action_ = ReplicaAction::serve;
  if (is_stale()) return enter_phase(former);
  enter_phase(is_damaged() ? former_damaged : phase_);
}

void ReplicaLifecycle::resume_membership(Membership stored_membership) {
  if (membership_ == stored_membership) return;
  if (is_member()) leave_team();
  join_team(stored_membership);
}

void ReplicaLifecycle::record_stored_engine(std::optional<uint64_t> engine_id) {
  if (engine_id == engine_id_) return;
  CIRRUS_ASSERT(phase_ != open, "the engine of an open replica has been replaced");
  engine_id_ = engine_id;
  closed_point_.reset();
  enter_phase(engine_id.has_value() ? closed : absent);
}

void ReplicaLifecycle::record_open() {
  CIRRUS_ASSERT(phase_ != open && phase_ != quarantining);
  failed_round_count_ = 0;
  enter_phase(open);
}

void ReplicaLifecycle::record_close(HistoryPoint committed_point) {
  CIRRUS_ASSERT(phase_ == open);
  closed_point_ = committed_point;
  enter_phase(closed);
}

void ReplicaLifecycle::record_stale_copy(ErrorCode reason, CopyDescription description) {
  CIRRUS_ASSERT(phase_ == closed);
  CIRRUS_ASSERT(reason == ErrorCode::stream_trimmed || reason == ErrorCode::history_diverged);
  stale_copy_ = std::move(description);
  stale_copy_.state = CopyDescription::State::stranded;
  enter_failed_phase(reason == ErrorCode::stream_trimmed ? trimmed : diverged);
}

void ReplicaLifecycle::record_stale_ranges(std::vector<HeldRange> ranges) {
  CIRRUS_ASSERT(is_stale());
  stale_copy_.ranges = std::move(ranges);
}

void ReplicaLifecycle::record_failed_reopening() { enter_failed_phase(diverged); }

void ReplicaLifecycle::record_damage() { enter_failed_phase(damaged); }

void ReplicaLifecycle::record_failed_bootstrap() {
  if (phase_ != bootstrap_failed) enter_failed_phase(bootstrap_failed);
}

void ReplicaLifecycle::record_redundancy() {
  CIRRUS_ASSERT(phase_ != open);
  enter_phase(closed);
}

void ReplicaLifecycle::begin_quarantine() {
  CIRRUS_ASSERT(!is_member());
  enter_phase(quarantining);
}

void ReplicaLifecycle::retain_logs_after(Version version) {
  CIRRUS_ASSERT(is_member());
  retained_version_ = version;
  min_durable_version_ = std::max(min_durable_version_, version);
}

void ReplicaLifecycle::release_logs_through(Version version) {
  retain_logs_after(std::max(retained_version_, version));
}

void ReplicaLifecycle::record_failed_verification(Instant start_time, Instant now) {
  const Duration delay =
      apply_backoff(kMaxRebuildDelay, checks_.failed_verification_count++, kMaxVerificationDelay);
  checks_.verification_due_time = now + std::max<Duration>(delay, now - start_time);
}

void ReplicaLifecycle::record_scan(bool has_succeeded, Instant start_time, Instant now) {
  checks_.scan_due_time = has_succeeded
                              ? Instant::max()
                              : now + std::max<Duration>(kMaxVerificationDelay, now - start_time);
}

bool ReplicaLifecycle::is_stale() const {
  return phase_ == trimmed || phase_ == diverged || phase_ == former;
}

bool ReplicaLifecycle::is_damaged_member() const {
  return phase_ == damaged || phase_ == bootstrap_failed;
}

Duration ReplicaLifecycle::get_rebuild_delay() const {
  return apply_backoff(kMinRebuildDelay, failed_round_count_, kMaxRebuildDelay);
}

bool ReplicaLifecycle::retries_logs() const { return phase_ == trimmed || phase_ == former; }

bool ReplicaLifecycle::is_log_retry_due(Version forced_version) const {
  return retries_logs() && retried_forced_version_ < forced_version;
}

void ReplicaLifecycle::enter_failed_phase(ReplicaPhase phase) {
  CIRRUS_ASSERT(phase_ != open, "a failed replica must be closed first");
  checks_ = {};
  enter_phase(phase);
}

void ReplicaLifecycle::enter_phase(ReplicaPhase phase) {
  phase_ = phase;
  if (!is_stale()) stale_copy_ = {};

  const auto phase_number = static_cast<int>(phase);
  CIRRUS_ASSERT((phase == absent) != engine_id_.has_value(), "phase {}", phase_number);
  CIRRUS_ASSERT(is_stale() == (stale_copy_.state == CopyDescription::State::stranded), "phase {}",
                phase_number);
  const bool is_member_phase =
      phase == open || phase == trimmed || phase == diverged || is_damaged_member();
  CIRRUS_ASSERT(is_member() || (!is_member_phase && retained_version_ == 0),
                "phase {} with retained_version {} has no membership", phase_number,
                retained_version_);
}

}  // namespace cirrus::storage
