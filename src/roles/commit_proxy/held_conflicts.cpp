#include "roles/commit_proxy/held_conflicts.h"

#include "base/probe.h"

namespace cirrus::commit_proxy {

constexpr double kDecayFactor = 0.98;

void HeldConflicts::add_batch(Version version, const BatchDecision& decision) {
  accepted_count_ = accepted_count_ * kDecayFactor + static_cast<double>(decision.accepted_count);
  conflict_count_ = conflict_count_ * kDecayFactor + static_cast<double>(decision.conflicts.size());
  for (const Conflict& conflict : decision.conflicts) {
    if (get_held_count() < max_held_count_) {
      unreleased_.emplace(std::pair(version, conflict.batch_index), conflict);
    } else {
      CIRRUS_PROBE("too many replies are held");
      answer_conflict(conflict);
    }
  }
}

void HeldConflicts::apply_release(const RetryRelease& release, Version committed_version) {
  const auto entry = unreleased_.extract({release.batch_version, release.batch_index});
  if (entry.empty()) return;
  Conflict& conflict = entry.mapped();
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
  while (!released_.empty() && released_.begin()->first <= committed_version) {
    answer_conflict(released_.extract(released_.begin()).mapped());
  }
}

void HeldConflicts::answer_all() {
  for (const auto& [key, conflict] : std::exchange(unreleased_, {})) answer_conflict(conflict);
  answer_through(INT64_MAX);
}

}  // namespace cirrus::commit_proxy
