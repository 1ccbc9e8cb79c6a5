#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

class RestoredCluster : public TransactionFixture {
 protected:
  // Two restarts skip more versions than the restore does.
  void write_after_snapshots(int restart_count) {
    for (Process* node : cluster_.get_nodes()) snapshots_.push_back(node->snapshot_disk());
    for (int index = 0; index <= restart_count; ++index) {
      for (Process* node : index == 0 ? ProcessList() : cluster_.get_nodes()) node->restart();
      ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "new")), "ok");
    }
  }

  void restore_snapshots() {
    const ProcessList nodes = cluster_.get_nodes();
    for (Process* node : nodes) node->lose_power();
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->restore_disk(snapshots_[index]);
      nodes[index]->restart();
    }
  }

  void expect_error_until_reopened() {
    transaction_.reset();
    EXPECT_EQ(get_outcome_name(cluster_.run(transaction_.get("key"))), "history_diverged");
    transaction_.reset();
    transaction_.set("key", "stale");
    EXPECT_EQ(get_outcome_name(cluster_.run(transaction_.commit())), "history_diverged");
    cluster_.reopen_database();
    const Result<std::optional<Bytes>> value = cluster_.get_value("key");
    ASSERT_EQ(get_outcome_name(value), "ok");
    EXPECT_EQ(*value, "old");
    EXPECT_EQ(get_outcome_name(cluster_.set_value("key", "new")), "ok");
  }

  std::vector<DiskImage> snapshots_;
};

TEST_F(RestoredCluster, FailsAClientThatHasSeenASkippedVersion) {
  write_after_snapshots(0);
  restore_snapshots();
  expect_error_until_reopened();
}

TEST_F(RestoredCluster, FailsAClientThatHasSeenAHigherVersion) {
  write_after_snapshots(2);
  restore_snapshots();
  expect_error_until_reopened();
}

// Each restart advances the ballot by a few claims at most, so one cannot overtake twenty.
TEST_F(RestoredCluster, FailsAClientThatHasSeenAHigherViewId) {
  write_after_snapshots(20);
  const ViewId lost_view_id = cluster_.inspect().view->id;
  restore_snapshots();
  ASSERT_EQ(get_outcome_name(cluster_.wait_until_fully_replicated()), "ok");
  expect_error_until_reopened();
  EXPECT_LT(cluster_.inspect().view->id, lost_view_id);
}

// Each restore repeats the view ids, and draws a start version that may be below the last one.
TEST_F(RestoredCluster, ServesAfterRepeatedRestores) {
  for (Process* node : cluster_.get_nodes()) {
    node->lose_power();
    snapshots_.push_back(node->snapshot_disk());
  }
  std::vector<Version> versions;
  while (std::ranges::is_sorted(versions)) {
    restore_snapshots();
    if (!versions.empty()) {
      Transaction stale_transaction(cluster_.get_database());
      ASSERT_EQ(run_to_outcome(stale_transaction.get("key"), 15s), "history_diverged");
      cluster_.reopen_database();
    }
    const Result<std::optional<Bytes>> value = cluster_.get_value("key", 15s);
    ASSERT_EQ(get_outcome_name(value), "ok");
    EXPECT_EQ(*value, "old");
    cluster_.find_role(RoleKind::sequencer).restart();
    ASSERT_EQ(get_outcome_name(cluster_.set_value("key", "new", 15s)), "ok");
    Transaction transaction(cluster_.get_database());
    versions.push_back(*cluster_.run(transaction.get_read_version()));
  }
}

TEST_F(RestoredCluster, FailsTheDatabaseOfEveryNetworkThread) {
  const DatabaseOptions options{.seen_versions = std::make_shared<client::SeenVersions>()};
  Process& client = cluster_.get_client();
  const auto open_database = [&] {
    return &client.emplace<Database>(client.get_runtime(), cluster_.get_cluster_file(), options);
  };
  const auto read_key = [&](Database* database) {
    Transaction transaction(*database);
    return run_to_outcome(transaction.get("key"));
  };
  Database* active_database = open_database();
  Database* idle_database = open_database();
  write_after_snapshots(0);
  ASSERT_EQ(read_key(active_database), "ok");
  restore_snapshots();
  EXPECT_EQ(read_key(idle_database), "history_diverged");
  EXPECT_EQ(read_key(active_database), "history_diverged");
}

TEST_F(RestoredCluster, RefusesALostReadVersion) {
  write_after_snapshots(0);
  transaction_.reset();
  ASSERT_TRUE(cluster_.run(transaction_.get_read_version()).is_ok());
  restore_snapshots();
  ASSERT_EQ(*cluster_.get_value("key"), "old");
  EXPECT_EQ(get_outcome_name(cluster_.run(transaction_.get("key"))), "transaction_too_old");
}

TEST_F(RestoredCluster, EndsACommitInFlight) {
  write_after_snapshots(2);
  for (Process* node : cluster_.get_nodes()) node->lose_power();
  transaction_.reset();
  transaction_.set("key", "in_flight");
  World& world = cluster_.get_world();
  const Future<Status> commit = world.start(cluster_.get_client(), transaction_.commit());
  world.run_for(10ms);
  restore_snapshots();
  ASSERT_TRUE(world.run_until([&] { return commit.is_ready(); }, 60s));
  EXPECT_EQ(get_outcome_name(commit.get_value()), "commit_unknown_result_fatal");
}

TEST_F(RestoredCluster, FailsTenantOperations) {
  ASSERT_EQ(run_to_outcome(database_.create_tenant("kept")), "ok");
  write_after_snapshots(0);
  restore_snapshots();
  EXPECT_EQ(run_to_outcome(database_.create_tenant("created")), "history_diverged");
  EXPECT_EQ(run_to_outcome(database_.delete_tenant("kept")), "history_diverged");
  EXPECT_EQ(run_to_outcome(database_.delete_tenant("absent")), "history_diverged");
  EXPECT_EQ(run_to_outcome(database_.set_tenant_quota("kept", {})), "history_diverged");
  EXPECT_EQ(run_to_outcome(database_.set_default_quota({})), "history_diverged");
  EXPECT_EQ(run_to_outcome(database_.get_default_quota()), "history_diverged");
  EXPECT_EQ(run_to_outcome(database_.list_tenants()), "history_diverged");
  EXPECT_EQ(run_to_outcome(transaction_.estimate_range_size({"a", "z"})), "history_diverged");
  EXPECT_EQ(run_to_outcome(transaction_.get_shard_boundaries()), "history_diverged");
  cluster_.reopen_database();
  Database& reopened = cluster_.get_database();
  EXPECT_EQ(run_to_outcome(reopened.find_tenant_id("created")), "tenant_not_found");
  EXPECT_EQ(run_to_outcome(reopened.delete_tenant("kept")), "ok");
}

TEST_F(RestoredCluster, FailsAClientWhoseOnlyLostCommitCreatedATenant) {
  for (Process* node : cluster_.get_nodes()) snapshots_.push_back(node->snapshot_disk());
  ASSERT_EQ(run_to_outcome(database_.create_tenant("lost")), "ok");
  restore_snapshots();
  EXPECT_EQ(run_to_outcome(database_.delete_tenant("lost")), "history_diverged");
}

}  // namespace
}  // namespace cirrus::simulator
