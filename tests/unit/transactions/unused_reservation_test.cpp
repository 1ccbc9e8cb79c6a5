// A reservation whose holder never commits must not fail a transaction that overlaps no writer.

#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class UnusedReservation : public TransactionFixture {
 protected:
  // Leaves `transaction_` in an attempt that has read "key".
  void cause_conflicts(int conflict_count, Duration attempt_duration = 600ms) {
    transaction_.reset();
    for (int index = 0; index < conflict_count; ++index) {
      ASSERT_EQ(run_to_outcome(transaction_.get("key")), "ok");
      ASSERT_TRUE(cluster_.set_value("key", "concurrent").is_ok());
      world_.run_for(attempt_duration);
      transaction_.set("key", "first");
      ASSERT_EQ(run_to_outcome(transaction_.commit()), "not_committed");
      ASSERT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::not_committed, {}})), "ok");
    }
    ASSERT_EQ(run_to_outcome(transaction_.get("key")), "ok");
  }

  Future<Status> start_second_commit() {
    second_.reset();
    EXPECT_EQ(run_to_outcome(second_.get("key")), "ok");
    second_.set("key", "second");
    return start_task(second_.commit());
  }

  // Above the 250 ms of a resolver's lock, and below the 1.2 s of a read reservation.
  static constexpr Duration kMaxDelay = 400ms;
  Transaction second_{database_};
};

TEST_F(UnusedReservation, EndsWithACommitThatOnlyReads) {
  for (const int conflict_count : {2, 4, 5, 6}) {
    ASSERT_NO_FATAL_FAILURE(cause_conflicts(conflict_count));
    ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
    ASSERT_EQ(wait_for_outcome(start_second_commit(), kMaxDelay), "ok") << conflict_count;
  }
}

TEST_F(UnusedReservation, EndsWithACancellationOrAReset) {
  for (const auto end_transaction : {&Transaction::cancel, &Transaction::reset}) {
    ASSERT_NO_FATAL_FAILURE(cause_conflicts(5));
    (transaction_.*end_transaction)();
    ASSERT_EQ(wait_for_outcome(start_second_commit(), kMaxDelay), "ok");
  }
}

TEST_F(UnusedReservation, OfASilentHolderOnlyDelaysAWriter) {
  ASSERT_NO_FATAL_FAILURE(cause_conflicts(5));
  const Future<Status> commit = start_second_commit();
  EXPECT_EQ(wait_for_outcome(commit, kMaxDelay), "pending");
  EXPECT_EQ(wait_for_outcome(commit), "ok");
}

TEST_F(UnusedReservation, AWriterWaitsThreeSecondsInAllItsTransmissions) {
  ASSERT_NO_FATAL_FAILURE(cause_conflicts(5, 2300ms));
  const Future<Status> commit = start_second_commit();
  EXPECT_EQ(wait_for_outcome(commit, 2900ms), "pending");
  EXPECT_EQ(wait_for_outcome(commit, 200ms), "not_committed");
  transaction_.set("key", "first");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "ok");
}

TEST_F(UnusedReservation, DelayedWriterConflictsIfTheHolderCommits) {
  ASSERT_NO_FATAL_FAILURE(cause_conflicts(5));
  const Future<Status> commit = start_second_commit();
  ASSERT_EQ(wait_for_outcome(commit, kMaxDelay), "pending");
  transaction_.set("key", "first");
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "ok");
  EXPECT_EQ(wait_for_outcome(commit), "not_committed");
}

}  // namespace
}  // namespace cirrus::simulator
