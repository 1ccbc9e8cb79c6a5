#include "roles/commit_proxy/held_conflicts.h"

#include "base/probe.h"

namespace cirrus::commit_proxy {

constexpr double kDecayFactor = 0.98;
// The sequencer and the resolvers limit the wait of one transmission to 3 s. This limits that of
// all together, because the first one has followed the read version.
constexpr Version kMaxResentCommitAge = 3 * kVersionsPerSecond;

void HeldConflicts::add_batch(Version version, const BatchDecision& decision) {
  accepted_count_ = accepted_count_ * kDecayFactor + static_cast<double>(decision.accepted_count);
  conflict_count_ = conflict_count_ * kDecayFactor + static_cast<double>(decision.conflicts.size());
  for (const Conflict& conflict : decision.conflicts) {
    if (get_held_count() < max_held_count_) {
      const Position position{version, conflict.batch_index};
      unreleased_.emplace(position, conflict);
      if (conflict.resent_read_version.has_value()) {
        deadlines_.emplace(*conflict.resent_read_version + kMaxResentCommitAge, position);
      }
    } else {
      CIRRUS_PROBE("too many replies are held");
      answer_conflict(conflict);
    }
  }
}

std::optional<Conflict> HeldConflicts::take_unreleased(Position position) {
  const auto entry = unreleased_.extract(position);
  if (entry.empty()) return std::nullopt;
  if (const std::optional<Version>& read_version = entry.mapped().resent_read_version) {
    deadlines_.erase({*read_version + kMaxResentCommitAge, position});
  }
  return entry.mapped();
}

void HeldConflicts::apply_release(const RetryRelease& release, Version committed_version) {
  std::optional<Conflict> held = take_unreleased({release.batch_version, release.batch_index});
  if (!held.has_value()) return;
  Conflict& conflict = *held;
  conflict.can_resend |= release.can_resend;
  if (conflict.can_resend || release.min_read_version <= committed_version) {
    return answer_conflict(conflict);
  }
  if (!conflict.accepts_early_reply || !is_contended()) {
    released_.emplace(release.min_read_version, conflict);
    return;
  }
  CIRRUS_PROBE("a conflict is answered before the conflicting commit");
  answers_.push_back(
      {conflict.id, CommitReply{.version = release.min_read_version, .is_early_conflict = true}});
}

void HeldConflicts::answer_conflict(const Conflict& conflict) {
  answers_.push_back(
      {conflict.id,
       conflict.can_resend
           ? make_resend_error("another transaction had reserved or changed a written key")
           : Error{ErrorCode::not_committed, {}}});
}

void HeldConflicts::answer_through(Version committed_version) {
  while (!deadlines_.empty() && deadlines_.begin()->first <= committed_version) {
    const std::optional<Conflict> conflict = take_unreleased(deadlines_.begin()->second);
    CIRRUS_ASSERT(conflict.has_value() && !conflict->can_resend);
    answer_conflict(*conflict);
  }
  while (!released_.empty() && released_.begin()->first <= committed_version) {
    answer_conflict(released_.extract(released_.begin()).mapped());
  }
}

void HeldConflicts::answer_all() {
  for (const auto& [key, conflict] : std::exchange(unreleased_, {})) answer_conflict(conflict);
  deadlines_.clear();
  answer_through(INT64_MAX);
}

}  // namespace cirrus::commit_proxy
