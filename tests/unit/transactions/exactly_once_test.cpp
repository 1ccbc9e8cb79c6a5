#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

ClusterOptions make_options() {
  ClusterOptions options;
  options.configuration.commit_proxy_count = 1;
  options.database.transport.silence_timeout = 300ms;
  options.database.commit_expiry = 2s;
  return options;
}

// A blind write has no conflict range, so only the outcome lookup keeps it from applying twice.
class ExactlyOnce : public TransactionFixture {
 protected:
  explicit ExactlyOnce(ClusterOptions options = make_options())
      : TransactionFixture(std::move(options)) {
    transaction_.apply_atomic(MutationType::append_if_fits, "log", "x");
    transaction_.apply_atomic(MutationType::set_versionstamped_value, "stamp", Bytes(14, '\0'));
  }

  void expect_one_application(const Future<Status>& commit) {
    ASSERT_EQ(wait_for_outcome(commit), "ok");
    world_.run_for(10s);
    EXPECT_EQ(*cluster_.get_value("log"), "x");
    EXPECT_EQ(*cluster_.get_value("stamp"), transaction_.get_commit_position()->get_versionstamp());
  }

  // Starts the commit, and delivers it only after `delay`, long after its connection has closed.
  Future<Status> start_delayed_commit(Duration delay) {
    network_.delay_traffic(client_, proxy_, delay);
    const Future<Status> commit = start_task(transaction_.commit());
    world_.run_for(10ms);
    network_.heal();
    return commit;
  }

  Future<Status> start_commit_without_reply() {
    network_.partition_one_way({&proxy_}, {&client_});
    const Future<Status> commit = start_task(transaction_.commit());
    world_.run_for(200ms);
    EXPECT_FALSE(commit.is_ready());
    return commit;
  }

  Process& client_ = cluster_.get_client();
  Process& proxy_ = cluster_.find_role(RoleKind::commit_proxy);
};

TEST_F(ExactlyOnce, AbsenceBeforeTheExpiryIsNotFinal) {
  expect_one_application(start_delayed_commit(1500ms));
}

TEST_F(ExactlyOnce, CommitThatArrivesAfterItsExpiryIsReplaced) {
  expect_one_application(start_delayed_commit(6s));
}

// Each of two lost requests costs one commit_expiry of 2 s. A doubled margin would take 2 + 4 s.
TEST_F(ExactlyOnce, LostRequestDoesNotLengthenTheNextExpiry) {
  ASSERT_TRUE(cluster_.set_value("opens the connection", "").is_ok());
  const Duration start_time = world_.get_time();
  network_.partition_one_way({&client_}, {&proxy_});
  const Future<Status> commit = start_task(transaction_.commit());
  world_.run_for(100ms);
  network_.reset_connections(client_, &proxy_);
  network_.heal();

  ASSERT_TRUE(cluster_.set_value("opens the connection", "").is_ok());
  network_.partition_one_way({&client_}, {&proxy_});
  world_.run_for(3s);
  network_.reset_connections(client_, &proxy_);
  network_.heal();
  ASSERT_EQ(wait_for_outcome(commit), "ok");
  EXPECT_GT(world_.get_time() - start_time, 4s);
  EXPECT_LT(world_.get_time() - start_time, 4800ms);
  expect_one_application(commit);
}

class ShortCommitExpiry : public TransactionFixture {
 protected:
  ShortCommitExpiry() : TransactionFixture({.database = {.commit_expiry = 1ms}}) {}
};

TEST_F(ShortCommitExpiry, LaterCommitsBeginWithTheMarginThatSucceeded) {
  network_.delay_traffic(cluster_.get_client(), cluster_.find_role(RoleKind::commit_proxy), 40ms);
  ASSERT_TRUE(cluster_.set_value("key", "first").is_ok());
  const Duration start_time = world_.get_time();
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(cluster_.set_value("key", "next").is_ok());
  EXPECT_LT((world_.get_time() - start_time) / 20, 2 * 40ms);
}

TEST_F(ExactlyOnce, LostReplyIsRecoveredFromTheOutcomeRecord) {
  const Future<Status> commit = start_commit_without_reply();
  network_.reset_connections(client_, &proxy_);
  network_.heal();
  expect_one_application(commit);
}

TEST_F(ExactlyOnce, OutcomeIsFoundInTheNextGeneration) {
  const Future<Status> commit = start_commit_without_reply();
  proxy_.lose_power();
  expect_one_application(commit);
}

TEST_F(ExactlyOnce, CommitToAFrozenProxyIsSentToTheNextGeneration) {
  proxy_.pause();
  const Future<Status> commit = start_task(transaction_.commit());
  ASSERT_EQ(wait_for_outcome(commit, 5s), "ok");
  proxy_.resume();
  expect_one_application(commit);
}

class ShortRetention : public ExactlyOnce {
 protected:
  ShortRetention() : ExactlyOnce(make_retention_options()) {}

  static ClusterOptions make_retention_options() {
    ClusterOptions options = make_options();
    options.limits.outcome_retention = 10 * kVersionsPerSecond;
    return options;
  }

  void isolate_client_past_the_retention() {
    network_.isolate({&client_});
    Process& other_client = world_.add_process("other-client");
    Transaction other(cluster_.open_database(other_client));
    for (int round = 0; round < 60; ++round) {
      other.set("key", "value");
      ASSERT_EQ(get_outcome_name(world_.run(other_client, other.commit())), "ok");
      other.reset();
      world_.run_for(1s);
    }
    network_.heal();
  }
};

TEST_F(ShortRetention, ForgottenOutcomeIsUnknownAndNotResent) {
  const Future<Status> commit = start_commit_without_reply();
  ASSERT_NO_FATAL_FAILURE(isolate_client_past_the_retention());
  EXPECT_EQ(wait_for_outcome(commit), "commit_unknown_result_fatal");
  EXPECT_EQ(*cluster_.get_value("log"), "x");
}

// The bindings' retry loops pass every error to on_error().
TEST_F(ShortRetention, OnErrorDoesNotRetryAForgottenCommit) {
  const Future<Status> commit = start_commit_without_reply();
  ASSERT_NO_FATAL_FAILURE(isolate_client_past_the_retention());
  ASSERT_NE(wait_for_outcome(commit), "ok");
  EXPECT_EQ(wait_for_outcome(start_task(transaction_.on_error(commit.get_value().get_error()))),
            "commit_unknown_result_fatal");
}

TEST_F(ShortRetention, PowerLossOfTheClusterDoesNotConsumeTheRetention) {
  const Future<Status> commit = start_commit_without_reply();
  network_.isolate({&client_});
  for (Process* node : cluster_.get_nodes()) node->lose_power();
  world_.run_for(120s);
  for (Process* node : cluster_.get_nodes()) node->restart();
  world_.run_for(7s);
  network_.heal();
  expect_one_application(commit);
}

TEST_F(ShortRetention, PauseOfTheClusterDoesNotConsumeTheRetention) {
  const Future<Status> commit = start_commit_without_reply();
  network_.isolate({&client_});
  for (Process* node : cluster_.get_nodes()) node->pause();
  world_.run_for(120s);
  for (Process* node : cluster_.get_nodes()) node->resume();
  world_.run_for(3s);
  network_.heal();
  expect_one_application(commit);
}

Task<Status> append_to_log(Transaction& transaction) {
  transaction.apply_atomic(MutationType::append_if_fits, "log", "y");
  co_return Status();
}

TEST_F(ShortRetention, RetryLoopDoesNotRepeatAForgottenCommit) {
  network_.partition_one_way({&proxy_}, {&client_});
  const Future<Status> loop = start_task(run_transaction(transaction_, append_to_log));
  world_.run_for(200ms);
  ASSERT_NO_FATAL_FAILURE(isolate_client_past_the_retention());
  EXPECT_EQ(wait_for_outcome(loop), "commit_unknown_result_fatal");
  EXPECT_EQ(*cluster_.get_value("log"), "xy");
}

}  // namespace
}  // namespace cirrus::simulator
