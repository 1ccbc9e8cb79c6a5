#include "client/reads/reads.h"
#include "simulator/cluster/message_tap.h"
#include "unit/transactions/hop_count_fixture.h"

namespace cirrus::simulator {
namespace {

// A base class, because the tap must outlive the cluster.
struct ReadCounter {
  ReadCounter() {
    tap.subscribe<GetValueRequest>(TapPoint::request_received, [this](const auto& call) {
      ++(call.decode_request().context.max_version != 0 ? speculative_count : exact_count);
    });
  }

  MessageTap tap;
  int speculative_count = 0;
  int exact_count = 0;
};

ClusterOptions add_tap(ClusterOptions options, MessageTap& tap) {
  options.tap = &tap;
  return options;
}

// Another client commits `write_`, so the reading client does not know that version.
class FirstReads : protected ReadCounter, public TransactionFixture {
 protected:
  FirstReads() : FirstReads(ClusterOptions{.configuration = {.resolver_count = 2}}) {}
  explicit FirstReads(ClusterOptions options)
      : TransactionFixture(add_tap(std::move(options), tap)) {
    write_.set("other", "value");
    commit_write();
    world_.run_for(2s);
    speculative_count = exact_count = 0;
  }

  Version commit_write() {
    EXPECT_EQ(get_outcome_name(world_.run(writer_, write_.commit())), "ok");
    const Version version = write_.get_commit_position()->version;
    write_.reset();
    return version;
  }

  // A first read then runs at a version before the latest commits.
  void delay_streams() {
    for (const Process* log : cluster_.find_roles(RoleKind::log)) {
      for (const Process* node : storage_nodes_) network_.delay_traffic(*log, *node, 60ms);
    }
  }

  // Returns the value, or the name of the error.
  std::string read_key() {
    transaction_.reset();
    const auto value = cluster_.run(transaction_.get("key"));
    return value.is_ok() ? value->value_or("absent") : get_outcome_name(value);
  }

  std::vector<Bytes> list_keys(RangeOptions options = {}) {
    const Result<RangeResult> result = cluster_.run(transaction_.get_range({"a", "z"}, options));
    std::vector<Bytes> keys;
    for (const KeyValueView& row : result->rows) keys.emplace_back(row.key);
    return keys;
  }

  ProcessList storage_nodes_ = cluster_.find_roles(RoleKind::storage);
  Process& writer_ = world_.add_process("writer");
  Database& writer_database_ = cluster_.open_database(writer_);
  Transaction write_{writer_database_};
};

TEST_F(FirstReads, UnwrittenKeysDoNotWaitForTheStream) {
  delay_streams();
  write_.set("zebra", "value");
  write_.clear_range("0", "9");
  commit_write();
  const Duration start_time = world_.get_time();
  EXPECT_EQ(list_keys(), (std::vector<Bytes>{"key", "other"}));
  EXPECT_EQ(read_key(), "old");
  EXPECT_LT(world_.get_time() - start_time, 20ms);
  EXPECT_EQ(speculative_count, 1);
  EXPECT_EQ(exact_count, 0);
}

TEST_F(FirstReads, SeeARecentSet) {
  delay_streams();
  write_.set("key", "new");
  commit_write();
  EXPECT_EQ(read_key(), "new");
  EXPECT_EQ(speculative_count, 1);
}

TEST_F(FirstReads, SeeARecentRangeClear) {
  delay_streams();
  write_.clear_range("k", "l");
  commit_write();
  EXPECT_EQ(read_key(), "absent");
}

TEST_F(FirstReads, SeeARecentWriteWithoutAConflictRange) {
  delay_streams();
  write_.skip_next_write_conflict();
  write_.set("key", "new");
  commit_write();
  EXPECT_EQ(read_key(), "new");
}

TEST_F(FirstReads, SeeARecentInsertionAmongTheirOwnWrites) {
  delay_streams();
  write_.set("inserted", "value");
  commit_write();
  transaction_.set("b", "value");
  transaction_.clear("key");
  EXPECT_EQ(list_keys({.row_limit = 3}), (std::vector<Bytes>{"b", "inserted", "other"}));
}

TEST_F(FirstReads, DoNotSeeAWriteAfterTheResolversAnswer) {
  for (const Process* node : storage_nodes_) {
    network_.delay_traffic(cluster_.get_client(), *node, 150ms);
  }
  const auto value = start_task(transaction_.get("key"));
  world_.run_for(20ms);
  write_.set("key", "new");
  const Version commit_version = commit_write();
  ASSERT_EQ(wait_for_outcome(value), "ok");
  ASSERT_LT(transaction_.find_read_version(), commit_version);
  EXPECT_EQ(*value.get_value(), "old");
}

TEST_F(FirstReads, RefuseAVersionBeforeTheResolversHistory) {
  network_.partition_one_way(cluster_.find_roles(RoleKind::log), storage_nodes_);
  write_.set("key", "new");
  commit_write();
  world_.run_for(8s);
  EXPECT_NE(read_key(), "old");
  EXPECT_GE(speculative_count, 1);
}

TEST_F(FirstReads, RefuseAVersionOfAnEarlierGeneration) {
  network_.partition_one_way(cluster_.get_nodes(), storage_nodes_);
  write_.set("key", "new");
  commit_write();
  cluster_.find_role(RoleKind::sequencer).crash();
  EXPECT_NE(read_key(), "old");
  EXPECT_GE(speculative_count, 1);
}

TEST_F(FirstReads, SeeTheCreationAndTheDeletionOfTheirTenant) {
  delay_streams();
  ASSERT_TRUE(world_.run(writer_, writer_database_.create_tenant("tenant")).is_ok());
  Transaction transaction(database_, database_.open_tenant("tenant"));
  EXPECT_EQ(run_to_outcome(transaction.get("key")), "ok");
  ASSERT_TRUE(world_.run(writer_, writer_database_.delete_tenant("tenant")).is_ok());
  transaction.reset();
  EXPECT_EQ(run_to_outcome(transaction.get("key")), "tenant_not_found");
}

TEST_F(FirstReads, HoldAtAReadVersionThatAConflictHasRaised) {
  Process& process = cluster_.get_client();
  auto& context = process.emplace<client::DatabaseContext>(
      process.get_runtime(), cluster_.get_cluster_file(), database_.get_options());
  auto& attempt = process.emplace<client::Attempt>(context, context.default_tenant, false);
  ASSERT_EQ(run_to_outcome(attempt.bind_tenant()), "ok");
  // The first read runs at `conflicting_version`, and must succeed to reach the validation.
  write_.set("other", "conflict");
  attempt.get_tenant()->conflicting_version = commit_write();
  const Future<Version> conflicting_commit = attempt.get_tenant()->conflicting_commit.emplace();
  const auto value =
      start_task(client::read_value(attempt, "key", client::KeyWrite{}, Isolation::serializable));
  world_.run_for(20ms);
  write_.set("key", "new");
  const auto publish = [](Future<Version> future, Version version) -> Task<Status> {
    future.set_value(version);
    co_return Status();
  };
  ASSERT_EQ(run_to_outcome(publish(conflicting_commit, commit_write())), "ok");
  ASSERT_EQ(wait_for_outcome(value), "ok");
  EXPECT_EQ(*value.get_value(), "new");
}

TEST_F(FirstReads, AreExactAtAVersionOfTheApplicationAndAfterAConflict) {
  write_.set("key", "new");
  transaction_.set_read_version(commit_write() - 1);
  EXPECT_EQ(*cluster_.run(transaction_.get("key")), "old");
  ASSERT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::not_committed, {}})), "ok");
  EXPECT_EQ(*cluster_.run(transaction_.get("key")), "new");
  EXPECT_EQ(speculative_count, 0);
}

TEST_F(FirstReads, LeaveTogetherWithTheirDelayedReadVersionBatch) {
  constexpr int kTransactionCount = 40;
  constexpr int kUndelayedCount = 6;
  network_.delay_traffic(cluster_.get_client(), cluster_.find_role(RoleKind::read_version_proxy),
                         20ms);
  std::deque<Transaction> transactions;
  std::deque<Bytes> keys;
  std::vector<Future<Result<std::optional<Bytes>>>> values;
  for (int index = 0; index < kTransactionCount; ++index) {
    const Bytes& key = keys.emplace_back(std::to_string(index));
    values.push_back(start_task(transactions.emplace_back(database_).get(key)));
    world_.run_for(400us);
  }
  EXPECT_EQ(speculative_count, kUndelayedCount);
  // The delayed batch leaves after 20 ms, and is answered after 40.
  world_.run_for(20ms);
  EXPECT_EQ(speculative_count, kTransactionCount);
  EXPECT_FALSE(values.back().is_ready());
  for (const auto& value : values) EXPECT_EQ(wait_for_outcome(value), "ok");
  EXPECT_EQ(exact_count, 0);
}

TEST_F(FirstReads, BecomeRareWhileTheyMiss) {
  delay_streams();
  for (int index = 0; index < 200; ++index) {
    write_.set("key", std::to_string(index));
    commit_write();
    ASSERT_EQ(read_key(), std::to_string(index));
  }
  EXPECT_LT(speculative_count, 50);
}

TEST_F(FirstReads, StopWhileEveryTransactionConflicts) {
  for (int count = 0; count < 100; ++count) {
    transaction_.reset();
    ASSERT_EQ(run_to_outcome(transaction_.get(std::to_string(count))), "ok");
    for (int retry_count = 0; retry_count < 2; ++retry_count) {
      ASSERT_EQ(run_to_outcome(transaction_.on_error({ErrorCode::not_committed, {}})), "ok");
      ASSERT_EQ(run_to_outcome(transaction_.get("key")), "ok");
    }
  }
  EXPECT_LT(speculative_count, 20);
}

TEST_F(FirstReads, OfAHotKeyReachNoStorageNodeUntilItChanges) {
  for (int count = 0; count < 500; ++count) {
    ASSERT_EQ(read_key(), "old");
    world_.run_for(20ms);
  }
  EXPECT_LE(speculative_count + exact_count, 8);
  write_.set("key", "new");
  commit_write();
  EXPECT_EQ(read_key(), "new");
}

TEST_F(FirstReads, OfAHotKeyCountAgainstTheReadQuota) {
  for (int count = 0; count < 20; ++count) ASSERT_EQ(read_key(), "old");
  ASSERT_EQ(run_to_outcome(database_.set_tenant_quota("default", {.reads_per_second = 10'000})),
            "ok");
  world_.run_for(100ms);
  speculative_count = exact_count = 0;
  for (int count = 0; count < 50; ++count) ASSERT_EQ(read_key(), "old");
  EXPECT_EQ(speculative_count + exact_count, 50);
}

TEST_F(FirstReads, OfAHotKeySeeTheDeletionOfItsTenant) {
  ASSERT_EQ(run_to_outcome(database_.create_tenant("tenant")), "ok");
  Transaction transaction(database_, database_.open_tenant("tenant"));
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(run_to_outcome(transaction.get("key")), "ok");
    transaction.reset();
  }
  ASSERT_LT(speculative_count, 15);
  ASSERT_TRUE(world_.run(writer_, writer_database_.delete_tenant("tenant")).is_ok());
  EXPECT_EQ(run_to_outcome(transaction.get("key")), "tenant_not_found");
}

class FirstReadsWithTwoLogGroups : public FirstReads {
 protected:
  FirstReadsWithTwoLogGroups() : FirstReads(make_options()) {}

  static ClusterOptions make_options() {
    ClusterOptions options{.configuration = {.log_group_count = 2}};
    options.machines.assign(3, {kStatelessOnly});
    options.machines.insert(options.machines.end(), 6, {kLogOnly});
    options.machines.insert(options.machines.end(), 3, {kStorageOnly});
    return options;
  }
};

// The batches alternate between the groups, so each second one is answered by its successor.
TEST_F(FirstReadsWithTwoLogGroups, HoldIfALaterBatchOvertakesTheirs) {
  constexpr int kTransactionCount = 20;
  network_.delay_traffic(cluster_.find_role(RoleKind::log),
                         cluster_.find_role(RoleKind::read_version_proxy), 40ms);
  std::deque<Transaction> transactions;
  std::deque<Bytes> keys;
  std::vector<Future<Result<std::optional<Bytes>>>> values;
  for (int index = 0; index < kTransactionCount; ++index) {
    const Bytes& key = keys.emplace_back(std::to_string(index));
    values.push_back(start_task(transactions.emplace_back(database_).get(key)));
    world_.run_for(10ms);
  }
  for (const auto& value : values) EXPECT_EQ(wait_for_outcome(value), "ok");
  EXPECT_EQ(speculative_count, kTransactionCount);
  // An empty version that commits between two batches lies above the resolver's earlier answer.
  EXPECT_LE(exact_count, 2);
}

using ReadHopCount = HopCountFixture;

TEST_F(ReadHopCount, IsFourHoweverLongTheClientWasIdle) {
  for (const Duration pause : {0ms, 300ms, 1100ms}) {
    EXPECT_LE(measure_hop_count(Access::read, pause), 4 + kTolerance);
  }
}

TEST_F(ReadHopCount, IsFourBehindAFewOtherTransactions) {
  measure_hop_count(Access::read);
  std::deque<Transaction> others;
  for (int count = 0; count < 4; ++count) {
    start_task(others.emplace_back(database_).get_read_version());
    world_.run_for(2ms);
  }
  const Duration start_time = world_.get_time();
  EXPECT_EQ(run_to_outcome(transaction_.get("key")), "ok");
  EXPECT_LE(to_seconds(world_.get_time() - start_time) / to_seconds(kHopDuration), 4 + kTolerance);
}

TEST_F(ReadHopCount, IsFourForAReadThatStartsAfterTheVersionRequest) {
  measure_hop_count(Access::read);
  const auto first_read = start_task(transaction_.get("key"));
  world_.run_for(1ms);
  const Duration start_time = world_.get_time();
  EXPECT_EQ(run_to_outcome(transaction_.get_range({"a", "z"})), "ok");
  EXPECT_LE(to_seconds(world_.get_time() - start_time) / to_seconds(kHopDuration), 4 + kTolerance);
  EXPECT_EQ(wait_for_outcome(first_read), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
