// The calls on one transaction take effect in order, even if the application awaits none of them.

#include "runtime/real/real_runtime.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class CallOrder : public TransactionFixture {
 protected:
  void delay_read_versions() {
    for (const Process* proxy : cluster_.find_roles(RoleKind::read_version_proxy)) {
      network_.delay_traffic(cluster_.get_client(), *proxy, 100ms);
    }
  }
};

TEST_F(CallOrder, BlindWriteWaitsForAnEarlierReadVersionRequest) {
  delay_read_versions();
  const auto version = start_task(transaction_.get_read_version());
  transaction_.set("key", "new");
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  ASSERT_TRUE(version.is_ready());
  EXPECT_LT(*version.get_value(), transaction_.get_commit_position()->version);
}

TEST_F(CallOrder, ReadOnlyCommitWaitsForAnEarlierReadVersionRequest) {
  const auto version = start_task(transaction_.get_read_version());
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  EXPECT_TRUE(version.is_ready());
}

TEST_F(CallOrder, BlindWriteWaitsForACancelledReadVersionRequest) {
  delay_read_versions();
  ASSERT_FALSE(cluster_.run(run_with_timeout(transaction_.get_read_version(), 1us)).has_value());
  transaction_.set("key", "new");
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  ASSERT_TRUE(transaction_.find_read_version().has_value());
  EXPECT_LT(*transaction_.find_read_version(), transaction_.get_commit_position()->version);
}

TEST_F(CallOrder, ReadVersionRequestedAfterABlindWriteExcludesIt) {
  transaction_.set("key", "new");
  const auto commit = start_task(transaction_.commit());
  const Version version = *cluster_.run(transaction_.get_read_version());
  ASSERT_EQ(wait_for_outcome(commit), "ok");
  EXPECT_EQ(*cluster_.run(transaction_.get_read_version()), version);
  EXPECT_LT(version, transaction_.get_commit_position()->version);

  transaction_.reset();
  transaction_.set("key", "newest");
  ASSERT_EQ(run_to_outcome(transaction_.commit()), "ok");
  Transaction reader(database_);
  reader.set_read_version(*cluster_.run(transaction_.get_read_version()));
  EXPECT_EQ(*cluster_.run(reader.get("key")), "new");
}

TEST_F(CallOrder, SetReadVersionFailsAfterAReadThatAwaitsItsTenant) {
  const Version old_version = *cluster_.run(transaction_.get_read_version());
  ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "new")), "ok");
  Process& process = world_.add_process("reader");
  Transaction reader(cluster_.open_database(process));
  const auto value = world_.start(process, reader.get("key"));
  world_.run_for(100us);
  ASSERT_FALSE(reader.find_tenant_id().has_value());
  reader.set_read_version(old_version);
  ASSERT_EQ(wait_for_outcome(value), "ok");
  EXPECT_EQ(*value.get_value(), "new");
  EXPECT_EQ(get_outcome_name(world_.run(process, reader.commit())), "read_version_already_set");
}

TEST_F(CallOrder, SetReadVersionFailsAfterAWatch) {
  const Watch watch = transaction_.watch("key");
  transaction_.set_read_version(1);
  EXPECT_EQ(run_to_outcome(transaction_.commit()), "read_version_already_set");
}

TEST_F(CallOrder, WatchConflictsUnlessTheTransactionHasSetItsKey) {
  for (const auto& [key, outcome] : {std::pair{"other", "not_committed"}, {"key", "ok"}}) {
    transaction_.reset();
    ASSERT_EQ(run_to_outcome(transaction_.get_read_version()), "ok");
    transaction_.set(key, "own");
    const Watch watch = transaction_.watch("key");
    ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "concurrent")), "ok");
    EXPECT_EQ(run_to_outcome(transaction_.commit()), outcome);
  }
}

TEST_F(CallOrder, TimeoutExcludesTheEarlierIdleTimeOfARealRuntime) {
  RealRuntime runtime;  // It never runs, so the database opens no connection.
  Database database(runtime, cluster_.get_cluster_file());
  database.get_options().transaction.timeout = 10s;
  const Instant creation_time = std::chrono::steady_clock::now();
  Transaction transaction(database);
  EXPECT_GE(transaction.find_local_commit_deadline(), creation_time + 10s);
  const Instant reset_time = std::chrono::steady_clock::now();
  transaction.reset();
  EXPECT_GE(transaction.find_local_commit_deadline(), reset_time + 10s);
}

}  // namespace
}  // namespace cirrus::simulator
