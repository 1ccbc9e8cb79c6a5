#pragma once

// The state of a storage node's one replica, and the choice of its next action. There is no I/O.
//
// Invariants, which each transition asserts:
// - The phase is `absent` exactly if the manifest names no engine.
// - A description of the closed copy exists exactly in the stale phases. It is that of the stored
//   engine, which does not change while it is described.
// - The phases of a member (open, trimmed, diverged, damaged, bootstrap_failed) have a membership.
// - A node without a membership retains no log entries.

#include <optional>

#include "protocol/salvage_messages.h"
#include "roles/storage/persistence/disk_format.h"

namespace cirrus::storage {

inline constexpr Duration kMinRebuildDelay = 200ms;
inline constexpr Duration kMaxRebuildDelay = 2s;
// The longest delay between two verifications or scans of a damaged copy, unless they take longer.
inline constexpr Duration kMaxVerificationDelay = 30s;

// A stale copy is intact and durable, but does not follow a stream.
enum class ReplicaPhase : uint8_t {
  absent,
  closed,  // No fault is known: the copy is about to be opened, or other nodes have confirmed
           // theirs.
  open,
  trimmed,   // Stale: a log has trimmed the copy's position.
  diverged,  // Stale: the history lacks the copy's position, or a lossy recovery has stopped it.
  damaged,
  bootstrap_failed,  // The copy of an earlier team is too damaged to start the current team.
  // The next two are copies of an ended membership. The node may have joined another team since.
  former,          // Stale.
  former_damaged,  // Until a scan finds its ranges, every team must confirm a copy.
  quarantining,
};

enum class ReplicaAction : uint8_t {
  // The actions of a member. The end of its membership cancels them.
  serve,
  scan_until_metadata_is_current,
  // One round of repair runs the next five in this order, and may omit the middle three.
  rebuild,
  retry_logs,
  verify,
  scan_until_teammate_follows,
  back_off,
  // The actions of a node without a membership.
  join_team,
  dispose,
  // The actions of any node.
  wait_for_metadata,
  scan_until_redundant,
  retry_logs_for_recovery,
  extract_readable_rows,
  continue_moved_rows,
};

// What the choice of an action needs to know about the cluster.
struct ReplicaFacts {
  Instant now;
  bool is_metadata_current = false;  // See MetadataGate.
  bool is_lossy_recovery_pending = false;
  Version forced_version = 0;      // The start version of the last lossy recovery.
  Membership assigned_membership;  // The node's membership in the metadata.
  bool must_quarantine_copy = false;
  bool is_stale_copy_in_history = false;
  bool is_extraction_accepted = false;  // See ReplicaHost.
  bool has_continuation = false;        // See ReplicaHost.
};

class ReplicaLifecycle {
 public:
  ReplicaAction choose_next_action(const ReplicaFacts& facts) const;
  // Requires: `action` has ended without a cancellation.
  void record_action(ReplicaAction action, const ReplicaFacts& facts);

  void join_team(Membership membership);
  // Requires: the copy is not open.
  void leave_team();
  // Makes the node follow the membership of its stored copy, as after a restart, until the metadata
  // is current.
  void resume_membership(Membership stored_membership);
  // Takes the engine that the manifest names. A change discards all that is known about the copy.
  void record_stored_engine(std::optional<uint64_t> engine_id);
  void record_open();
  void record_close(HistoryPoint committed_point);
  // Requires: the phase is `closed`, and `reason` is stream_trimmed or history_diverged.
  void record_stale_copy(ErrorCode reason, CopyDescription description);
  // Requires: the copy is stale.
  void record_stale_ranges(std::vector<HeldRange> ranges);
  // Requires: the copy is stale, and has failed to open for another reason than damage.
  void record_failed_reopening();
  void record_damage();
  void record_failed_bootstrap();
  // Other nodes have confirmed their copies of all ranges.
  void record_redundancy();
  void begin_quarantine();

  // The logs must keep the stream after `version` until the next replica opens.
  void retain_logs_after(Version version);
  // No checkpoint that the running rebuild may receive is older than `version`.
  void release_logs_through(Version version);
  void record_failed_verification(Instant start_time, Instant now);
  void record_scan(bool has_succeeded, Instant start_time, Instant now);

  ReplicaPhase get_phase() const { return phase_; }
  const Membership& get_membership() const { return membership_; }
  bool is_member() const { return membership_.team != kNoTeam; }
  bool is_stale() const;
  // Whether the damaged copy is the one that the node's current team needs.
  bool is_damaged_member() const;
  bool is_damaged() const { return is_damaged_member() || phase_ == ReplicaPhase::former_damaged; }
  // Its state is `absent` unless is_stale().
  const CopyDescription& get_stale_copy() const { return stale_copy_; }
  // Unset if the process has never had the stored engine open.
  const std::optional<HistoryPoint>& get_closed_point() const { return closed_point_; }
  Version get_retained_version() const { return retained_version_; }
  // The logs may be trimmed to this version of a failed copy, which a checkpoint may precede.
  Version get_min_durable_version() const { return min_durable_version_; }

  Duration get_rebuild_delay() const;
  bool is_verification_due(Instant now) const { return now >= checks_.verification_due_time; }
  bool is_first_scan_pending() const { return is_damaged() && !checks_.scan_due_time.has_value(); }
  // Whether the stale copy tries the logs once after each lossy recovery.
  bool retries_logs() const;
  // Whether the copy has yet to try the logs after the lossy recovery at `forced_version`.
  bool is_log_retry_due(Version forced_version) const;

 private:
  // The verifications and scans since the last failure of the copy.
  struct CheckSchedule {
    uint32_t failed_verification_count = 0;
    Instant verification_due_time;
    std::optional<Instant> scan_due_time;  // Unset until a scan ends; the maximum after a success.
  };

  ReplicaAction choose_spare_action(const ReplicaFacts& facts) const;
  std::optional<ReplicaAction> continue_repair_round(const ReplicaFacts& facts) const;
  bool should_verify(const ReplicaFacts& facts) const;
  bool is_scan_due(Instant now) const { return is_damaged() && now >= checks_.scan_due_time; }
  void enter_phase(ReplicaPhase phase);
  void enter_failed_phase(ReplicaPhase phase);

  ReplicaPhase phase_ = ReplicaPhase::absent;
  Membership membership_;
  std::optional<uint64_t> engine_id_;
  CopyDescription stale_copy_;
  std::optional<HistoryPoint> closed_point_;
  Version retained_version_ = 0;
  Version min_durable_version_ = 0;

  ReplicaAction last_action_ = ReplicaAction::join_team;
  uint32_t failed_round_count_ = 0;
  CheckSchedule checks_;
  Version retried_forced_version_ = 0;
};

}  // namespace cirrus::storage
