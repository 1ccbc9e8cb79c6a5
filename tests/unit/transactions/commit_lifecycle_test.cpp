// Operations that overlap or follow the commit of their transaction.

#include "runtime/combinators.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

using CommitLifecycle = TransactionFixture;

TEST_F(CommitLifecycle, CancelledCommitEndsItsWatchAndVersionstampAndIsNotRetried) {
  transaction_.set("key", "new");
  const Watch watch = transaction_.watch("key");
  const auto versionstamp = start_task(transaction_.get_versionstamp());
  network_.isolate({&cluster_.get_client()});
  const auto commit = start_task(run_with_timeout(transaction_.commit(), 100ms));
  EXPECT_EQ(wait_for_outcome(versionstamp, 1s), "transaction_cancelled");
  EXPECT_EQ(run_to_outcome(watch.wait_for_change(), 1s), "transaction_cancelled");
  EXPECT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::commit_unknown_result, {}})),
            "transaction_cancelled");
}

TEST_F(CommitLifecycle, ReadAfterAConflictDoesNotPreventTheRetry) {
  ASSERT_EQ(run_to_outcome(transaction_.get("key")), "ok");
  ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "first")), "ok");
  transaction_.set("key", "second");
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "not_committed");
  EXPECT_EQ(run_to_outcome(transaction_.get("key")), "used_during_commit");
  EXPECT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::not_committed, {}})), "ok");
}

TEST_F(CommitLifecycle, UseDuringTheCommitFailsItOnlyIfItIsProtected) {
  for (const bool is_protected : {false, true}) {
    transaction_.reset();
    transaction_.get_options().is_commit_protected = is_protected;
    transaction_.set("key", "new");
    const auto commit = start_task(transaction_.commit());
    const auto read = start_task(transaction_.get("key"));
    const auto second_commit = start_task(transaction_.commit());
    EXPECT_EQ(wait_for_outcome(read), "used_during_commit");
    EXPECT_EQ(wait_for_outcome(second_commit), "used_during_commit");
    EXPECT_EQ(wait_for_outcome(commit), is_protected ? "used_during_commit" : "ok");
  }
}

}  // namespace
}  // namespace cirrus::simulator
