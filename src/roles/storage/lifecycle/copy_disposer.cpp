#include "roles/storage/lifecycle/copy_disposer.h"

#include <set>

#include "protocol/zone_label.h"

namespace cirrus::storage {
namespace {

// Returns as complete each range of which a damaged copy may have rows. `scanned_copy` may be null.
CopyDescription describe_possible_ranges(const CopyDescription* scanned_copy) {
  CopyDescription copy =
      scanned_copy != nullptr
          ? *scanned_copy
          : CopyDescription{.ranges = {{.range = {Bytes(), Bytes(kAbsoluteKeyEnd)}}}};
  for (HeldRange& held : copy.ranges) held.is_complete = true;
  return copy;
}

}  // namespace

Task<> CopyDisposer::dispose_unused_copy() {
  const bool is_redundant =
      co_await check_redundancy(lifecycle_.get_stale_copy(), DeletionPurpose::free_space);
  if (is_redundant) co_return co_await delete_copy();
  const bool should_quarantine = co_await check_drained_copy();
  if (!host_.is_membership_current()) co_return;
  if (should_quarantine) {
    lifecycle_.begin_quarantine();
    co_await store_.quarantine_copy("the drained node's copy may hold lost commits");
    lifecycle_.record_stored_engine(std::nullopt);
  } else {
    co_await sleep_for(kConfirmationInterval);
  }
}

Task<bool> CopyDisposer::try_to_delete_trimmed_copy() {
  if (lifecycle_.get_phase() != ReplicaPhase::trimmed ||
      lifecycle_.get_stale_copy().ranges.empty() || !has_majority_of_teammates()) {
    co_return false;
  }
  const bool is_redundant =
      co_await check_redundancy(lifecycle_.get_stale_copy(), DeletionPurpose::free_space);
  if (!is_redundant) co_return false;
  context_.runtime.log(Severity::warning, "storage_trimmed_copy_deleted",
                       "the disk has no space for a second copy of team {}",
                       lifecycle_.get_membership().team);
  co_await delete_copy();
  co_return true;
}

Task<bool> CopyDisposer::check_majority_of_copies(Version version) {
  if (!has_majority_of_teammates()) co_return false;
  CopyDescription copy{.point = {.version = version}};
  for (const auto shard : context_.metadata.get_metadata().get_shards()) {
    if (shard.value.owner == lifecycle_.get_membership().team)
      copy.ranges.push_back({.range = shard.get_range(), .is_complete = true});
  }
  co_return co_await check_redundancy(std::move(copy), DeletionPurpose::free_space);
}

Task<> CopyDisposer::delete_copy() {
  CIRRUS_ASSERT(!must_preserve_copy() && !host_.is_lossy_recovery_pending());
  lifecycle_.record_redundancy();
  co_await store_.delete_copy();
  lifecycle_.record_stored_engine(std::nullopt);
}

Task<> CopyDisposer::wait_until_redundant(CopyDescription copy) {
  while (true) {
    const bool is_redundant = co_await check_redundancy(copy, DeletionPurpose::free_space);
    if (is_redundant) co_return;
    co_await sleep_for(kConfirmationInterval);
  }
}

Task<bool> CopyDisposer::check_replaceability(CopyDescription copy) {
  const bool is_redundant =
      co_await check_redundancy(std::move(copy), DeletionPurpose::replace_copy);
  co_return host_.is_membership_current() && (is_redundant || must_preserve_copy());
}

Task<bool> CopyDisposer::wait_until_replaceable(const StoredReplica& replacement) {
  bool may_be_last_copy = false;
  if (store_.get_membership()->team != replacement.marker.team)
    may_be_last_copy = co_await wait_for_other_copies(replacement);
  if (lifecycle_.is_stale() && (may_be_last_copy || must_preserve_copy()))
    co_await store_.record_former_copy(lifecycle_.get_stale_copy());
  co_return may_be_last_copy;
}

// The other copies of the former team may have been lost during the rebuild. The new copy counts
// for the ranges that it has received from that team. A restart or a lossy recovery would discard
// it, so it waits only while it has another copy itself; otherwise the former copy is quarantined.
Task<bool> CopyDisposer::wait_for_other_copies(const StoredReplica& replacement) {
  const ShardMap new_shards(replacement.shards);
  CopyDescription copy = lifecycle_.get_stale_copy();
  copy.ranges = subtract_complete_ranges(copy.ranges, new_shards);
  while (true) {
    const bool is_replaceable = co_await check_replaceability(copy);
    if (is_replaceable) co_return false;
    const bool can_wait =
        co_await confirm_other_copies(context_, list_held_ranges(new_shards),
                                      replacement.marker.version, DeletionPurpose::replace_copy);
    if (!can_wait && host_.is_membership_current()) co_return true;
    host_.track_rebuild().record_failure(context_.runtime.get_time());
    co_await sleep_for(kConfirmationInterval);
  }
}

bool CopyDisposer::must_preserve_copy() const {
  const ReplicaPhase phase = lifecycle_.get_phase();
  // A copy with readable rows waits for its confirmation instead, because no plan would find it in
  // the quarantine.
  const bool is_unreadable = phase == ReplicaPhase::former_damaged &&
                             !lifecycle_.is_first_scan_pending() &&
                             store_.find_scanned_copy() == nullptr;
  return host_.must_quarantine_copy() || is_unreadable || phase == ReplicaPhase::bootstrap_failed;
}

Task<bool> CopyDisposer::check_redundancy(CopyDescription copy, DeletionPurpose purpose) {
  if (host_.must_quarantine_copy() || lifecycle_.get_phase() == ReplicaPhase::bootstrap_failed)
    co_return false;
  const bool is_damaged = lifecycle_.get_phase() == ReplicaPhase::former_damaged;
  if (is_damaged) {
    copy = describe_possible_ranges(store_.find_scanned_copy());
    purpose = DeletionPurpose::replace_copy;
  }
  const bool is_confirmed =
      co_await confirm_other_copies(context_, std::move(copy.ranges), copy.point.version, purpose);
  // A lossy recovery may have chosen the copy meanwhile.
  if (!is_confirmed || host_.must_quarantine_copy() || host_.is_lossy_recovery_pending())
    co_return false;
  if (is_damaged) lifecycle_.record_redundancy();
  co_return true;
}

// Returns whether to quarantine the copy now: a drained node joins no team that would do so. The
// copy stays available to a lossy recovery until the owners of its ranges have copies, however old.
Task<bool> CopyDisposer::check_drained_copy() {
  const bool is_drained = context_.views.get()->state.configuration.is_drained(context_.node.id);
  if (!is_drained || !host_.must_quarantine_copy()) co_return false;
  const bool has_other_copies = co_await confirm_other_copies(
      context_, lifecycle_.get_stale_copy().ranges, 0, DeletionPurpose::free_space);
  co_return has_other_copies && !host_.is_lossy_recovery_pending();
}

// Counts the members that must confirm their copies for DeletionPurpose::free_space.
bool CopyDisposer::has_majority_of_teammates() const {
  if (!host_.is_membership_current()) return false;
  const Team* team = context_.metadata.get_metadata().find_team(lifecycle_.get_membership().team);
  ZoneViewSet zones;
  for (const TeamMember& member : team->members) {
    if (member.node.id != context_.node.id && !member.is_released()) zones.insert(member.node.zone);
  }
  return zones.size() > context_.views.get()->state.configuration.replica_count / 2;
}

}  // namespace cirrus::storage
