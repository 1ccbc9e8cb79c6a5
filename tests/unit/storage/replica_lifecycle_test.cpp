#include "roles/storage/lifecycle/replica_lifecycle.h"

#include <gtest/gtest.h>

namespace cirrus::storage {
namespace {

using enum ReplicaAction;
using Actions = std::vector<ReplicaAction>;

class ReplicaLifecycleTest : public testing::Test {
 protected:
  static constexpr Membership kMembership{kFirstTeamId, 10};
  static constexpr Membership kNextMembership{kFirstTeamId + 1, 200};
  static constexpr HistoryPoint kPoint{1, 100};

  ReplicaLifecycleTest() {
    lifecycle.record_stored_engine(1);
    lifecycle.join_team(kMembership);
    lifecycle.record_open();
  }

  void close_as_stale(ErrorCode reason) {
    lifecycle.retain_logs_after(kPoint.version);
    lifecycle.record_close(kPoint);
    lifecycle.record_stale_copy(reason, {.team = kMembership.team, .point = kPoint});
  }

  void close_as_damaged() {
    lifecycle.record_close(kPoint);
    lifecycle.record_damage();
  }

  void leave_team() {
    facts.assigned_membership = {};
    lifecycle.leave_team();
  }

  // No action opens the copy: verifications fail, and scans end with `is_scan_successful`.
  ReplicaAction run_action() {
    const ReplicaAction action = lifecycle.choose_next_action(facts);
    if (action == verify) lifecycle.record_failed_verification(facts.now, facts.now);
    if (action == scan_until_teammate_follows || action == scan_until_metadata_is_current ||
        action == scan_until_redundant)
      lifecycle.record_scan(is_scan_successful, facts.now, facts.now);
    if (action == back_off) facts.now += lifecycle.get_rebuild_delay();
    lifecycle.record_action(action, facts);
    return action;
  }

  Actions run_actions(size_t action_count) {
    Actions actions;
    while (actions.size() < action_count) actions.push_back(run_action());
    return actions;
  }

  void expect_rebuilds_until_max_delay() {
    while (lifecycle.get_rebuild_delay() < kMaxRebuildDelay)
      ASSERT_EQ(run_actions(2), (Actions{rebuild, back_off}));
  }

  ReplicaLifecycle lifecycle;
  ReplicaFacts facts{.is_metadata_current = true, .assigned_membership = kMembership};
  bool is_scan_successful = true;
};

TEST_F(ReplicaLifecycleTest, OpenReplicaServesWithoutCurrentMetadata) {
  facts = {.is_lossy_recovery_pending = true, .forced_version = 500};
  EXPECT_EQ(run_action(), serve);
}

TEST_F(ReplicaLifecycleTest, NoRebuildStartsWithoutCurrentMetadata) {
  close_as_stale(ErrorCode::history_diverged);
  facts.is_metadata_current = false;
  EXPECT_EQ(run_actions(2), (Actions{wait_for_metadata, wait_for_metadata}));
  facts.is_metadata_current = true;
  EXPECT_EQ(run_action(), rebuild);
}

TEST_F(ReplicaLifecycleTest, DamagedCopyIsVerifiedWithBackoffAndScannedOnce) {
  close_as_damaged();
  expect_rebuilds_until_max_delay();
  EXPECT_TRUE(lifecycle.is_first_scan_pending());
  EXPECT_EQ(run_actions(4), (Actions{rebuild, verify, scan_until_teammate_follows, back_off}));
  EXPECT_FALSE(lifecycle.is_first_scan_pending());
  EXPECT_EQ(run_actions(7),
            (Actions{rebuild, verify, back_off, rebuild, back_off, rebuild, verify}));
  EXPECT_EQ(std::ranges::count(run_actions(200), scan_until_teammate_follows), 0);
}

TEST_F(ReplicaLifecycleTest, FailedScanIsRepeatedAfterADelay) {
  close_as_damaged();
  facts.is_metadata_current = false;
  is_scan_successful = false;
  EXPECT_EQ(run_actions(2), (Actions{scan_until_metadata_is_current, wait_for_metadata}));
  facts.now += kMaxVerificationDelay;
  EXPECT_EQ(run_action(), scan_until_metadata_is_current);
}

TEST_F(ReplicaLifecycleTest, DivergedCopyIsVerifiedOnceIfTheHistoryContainsIt) {
  close_as_stale(ErrorCode::history_diverged);
  EXPECT_EQ(std::ranges::count(run_actions(100), verify), 0);
  facts.is_stale_copy_in_history = true;
  EXPECT_EQ(std::ranges::count(run_actions(100), verify), 1);
}

TEST_F(ReplicaLifecycleTest, TrimmedCopyRetriesTheLogsUnlessItMustBeQuarantined) {
  close_as_stale(ErrorCode::stream_trimmed);
  expect_rebuilds_until_max_delay();
  EXPECT_EQ(run_actions(3), (Actions{rebuild, retry_logs, back_off}));
  facts.must_quarantine_copy = true;
  EXPECT_EQ(run_actions(2), (Actions{rebuild, back_off}));
}

TEST_F(ReplicaLifecycleTest, TrimmedCopyRetriesTheLogsOnceForEachLossyRecovery) {
  close_as_stale(ErrorCode::stream_trimmed);
  for (const Version version : {500, 600}) {
    facts = {.is_lossy_recovery_pending = true, .forced_version = version};
    EXPECT_EQ(run_actions(2), (Actions{retry_logs_for_recovery, wait_for_metadata}));
  }
}

TEST_F(ReplicaLifecycleTest, FormerMemberKeepsItsDescriptionButRetainsNoLogs) {
  close_as_stale(ErrorCode::stream_trimmed);
  EXPECT_EQ(lifecycle.get_retained_version(), kPoint.version);
  leave_team();
  EXPECT_EQ(lifecycle.get_phase(), ReplicaPhase::former);
  EXPECT_EQ(lifecycle.get_stale_copy().point.version, kPoint.version);
  EXPECT_EQ(lifecycle.get_retained_version(), 0);
  EXPECT_EQ(run_actions(2), (Actions{dispose, dispose}));
}

TEST_F(ReplicaLifecycleTest, FormerMemberRetriesTheLogs) {
  close_as_stale(ErrorCode::stream_trimmed);
  leave_team();
  facts.forced_version = 500;
  EXPECT_EQ(run_actions(2), (Actions{retry_logs_for_recovery, dispose}));
}

TEST_F(ReplicaLifecycleTest, FormerMemberScansADamagedCopyThatItCannotDelete) {
  close_as_damaged();
  leave_team();
  EXPECT_EQ(run_actions(4), (Actions{dispose, scan_until_redundant, dispose, dispose}));
}

TEST_F(ReplicaLifecycleTest, OneDisposalAttemptPrecedesTheNextMembership) {
  close_as_damaged();
  leave_team();
  facts.assigned_membership = kNextMembership;
  EXPECT_EQ(run_actions(2), (Actions{dispose, join_team}));
  lifecycle.join_team(kNextMembership);
  EXPECT_EQ(lifecycle.get_phase(), ReplicaPhase::former_damaged);
  EXPECT_EQ(std::ranges::count(run_actions(100), verify), 0);
}

TEST_F(ReplicaLifecycleTest, AcceptedExtractionReturnsToTheStoredMembership) {
  close_as_damaged();
  leave_team();
  lifecycle.join_team(kNextMembership);
  EXPECT_EQ(std::ranges::count(run_actions(100), extract_readable_rows), 0);
  facts.is_extraction_accepted = true;
  EXPECT_EQ(run_action(), extract_readable_rows);
  lifecycle.record_stored_engine(2);
  lifecycle.resume_membership(kMembership);
  EXPECT_EQ(lifecycle.get_membership(), kMembership);
  EXPECT_EQ(lifecycle.get_phase(), ReplicaPhase::closed);
}

TEST_F(ReplicaLifecycleTest, ReplacedEngineLosesTheDescriptionOfItsPredecessor) {
  close_as_stale(ErrorCode::stream_trimmed);
  lifecycle.record_stored_engine(1);
  EXPECT_TRUE(lifecycle.is_stale());
  lifecycle.record_stored_engine(2);
  EXPECT_EQ(lifecycle.get_phase(), ReplicaPhase::closed);
  EXPECT_EQ(lifecycle.get_stale_copy().state, CopyDescription::State::absent);
  EXPECT_FALSE(lifecycle.get_closed_point().has_value());
}

TEST_F(ReplicaLifecycleTest, InvalidTransitionsAbort) {
  EXPECT_DEATH(lifecycle.leave_team(), "has no membership");
  EXPECT_DEATH(lifecycle.record_stored_engine(2), "engine of an open replica");
  EXPECT_DEATH(lifecycle.record_damage(), "must be closed first");
  EXPECT_DEATH(lifecycle.join_team(kNextMembership), "joins team");
}

}  // namespace
}  // namespace cirrus::storage
