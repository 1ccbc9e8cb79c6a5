// A URL has one writer.

#include "backup/chain_ownership.h"
#include "cluster/status/cluster_status.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

class BackupOwnership : public BackupFixture {
 protected:
  void SetUp() override {
    options.roles.backup->retention_interval = 2s;
    start_cluster();
    tenant->request_stop();
    start_backup(5s);
    for (Process* node : cluster->get_nodes()) snapshots.push_back(node->snapshot_disk());
  }

  void restore_snapshots(IncarnationId restore_id) {
    const ProcessList nodes = cluster->get_nodes();
    for (Process* node : nodes) node->crash();
    run_for(1s);
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->restore_disk(snapshots[index]);
      ASSERT_EQ(describe(cluster->mark_restored(*nodes[index], restore_id)), "ok");
      nodes[index]->restart();
    }
    run_for(15s);
    ASSERT_EQ(
        describe(
            cluster->run(run_recover_command(*cluster, {.is_data_loss_accepted = true})).status),
        "ok");
    cluster->reopen_database();
  }

  Status try_start(const backup::StoreAccess& destination) {
    return cluster->run(BackupClient(get_database()).start_backup(destination));
  }

  void check_latest_state() {
    ASSERT_EQ(describe(cluster->run(write_key(get_database(), "shop", "history", "current"))),
              "ok");
    wait_for_current_window();
    ASSERT_EQ(describe(restore_copy({})), "ok");
    EXPECT_EQ(*cluster->run(read_key(get_database(), copy_name, "history")), "current");
  }

  std::vector<DiskImage> snapshots;
};

TEST_F(BackupOwnership, ARestoredClusterChangesNoObjectUntilItsBackupIsStartedAgain) {
  run_for(7s);
  for (Process* node : cluster->get_nodes()) node->crash();
  const std::map<std::string, Bytes> objects = get_store().get_objects();
  restore_snapshots(1001);
  run_for(60s);
  EXPECT_TRUE(get_store().get_objects() == objects);
  EXPECT_TRUE(get_status().progress.is_suspended);
  EXPECT_FALSE(get_status().progress.is_window_open);
  const ClusterStatus status =
      cluster->run(fetch_cluster_status(cluster->get_transport(), cluster->get_cluster_file()));
  EXPECT_TRUE(std::ranges::any_of(status.problems, [](const std::string& problem) {
    return problem.find("cirruskv backup start") != std::string::npos;
  }));

  ASSERT_EQ(describe(try_start(store)), "ok");
  check_latest_state();
}

TEST_F(BackupOwnership, AStartTakesOverTheChainOfAnAbandonedHistory) {
  restore_snapshots(1001);
  ASSERT_EQ(describe(cluster->run(BackupClient(get_database()).advance_version(Version{1} << 55))),
            "ok");
  start_backup();
  restore_snapshots(1002);
  ASSERT_EQ(describe(try_start(store)), "ok");
  EXPECT_EQ(get_status().configuration.value().retention, 1h);
  check_latest_state();
}

// The manifests of the original appear in the store as if it still ran.
TEST_F(BackupOwnership, AStartRefusesTheUrlOfAWriterThatStillRuns) {
  start_backup();
  const std::map<std::string, Bytes> earlier_objects = get_store().get_objects();
  run_for(5s);
  for (Process* node : cluster->get_nodes()) node->crash();
  const std::map<std::string, Bytes> later_objects =
      std::exchange(get_store().get_objects(), earlier_objects);
  restore_snapshots(1001);
  cluster->get_world().call_after(10s, [&] { get_store().get_objects() = later_objects; });
  EXPECT_EQ(describe(try_start(store)), "wrong_cluster");
  run_for(10s);
  EXPECT_TRUE(get_store().get_objects() == later_objects);

  store = {{"file:///drill"}};
  ASSERT_EQ(describe(try_start(store)), "ok");
  check_latest_state();
}

TEST_F(BackupOwnership, TheSilenceOfAFullStorePermitsNoTakeover) {
  run_for(5s);
  restore_snapshots(1001);
  get_store().get_faults().capacity_bytes = get_store().count_stored_bytes();
  EXPECT_EQ(describe(try_start(store)), "disk_full");
  get_store().get_faults() = {};
  run_for(30s);
  EXPECT_TRUE(get_status().progress.is_suspended);
  ASSERT_EQ(describe(try_start(store)), "ok");
  check_latest_state();
}

TEST_F(BackupOwnership, ACopyWithoutAMarkLeavesTheChainToTheOriginal) {
  start_backup();
  // A chain that ends at the version of the snapshots belongs to the copy as well.
  run_for(2s);
  std::vector<std::map<std::string, Bytes>> stores_of_original;
  for (int second = 0; second < 60; ++second, run_for(1s)) {
    stores_of_original.push_back(get_store().get_objects());
  }
  const ProcessList nodes = cluster->get_nodes();
  for (Process* node : nodes) node->crash();
  run_for(1s);
  for (size_t index = 0; index < nodes.size(); ++index) {
    nodes[index]->restore_disk(snapshots[index]);
    nodes[index]->restart();
  }
  for (const std::map<std::string, Bytes>& objects : stores_of_original) {
    get_store().get_objects() = objects;
    run_for(1s);
    ASSERT_TRUE(get_store().get_objects() == objects);
  }
  run_for(60s);
  EXPECT_TRUE(get_store().get_objects() == stores_of_original.back());

  Database& database = cluster->open_database(cluster->get_client());
  EXPECT_TRUE(cluster->run(BackupClient(database).get_status())->progress.is_suspended);
}

TEST(BackupOwnershipRule, ATakeoverEndsOnceThePreviousWriterContinues) {
  Lineage original;
  original.begin_incarnation(1, IncarnationCause::creation);
  Lineage copy = original;
  copy.begin_incarnation(2, IncarnationCause::restore);
  copy.begin_incarnation(3, IncarnationCause::lossy_recovery);
  const auto check = [](const Lineage& lineage, const BackupConfiguration& configuration,
                        backup::SequenceNumber sequence, IncarnationId incarnation) {
    return describe(backup::check_chain_ownership(
        lineage, configuration, backup::Manifest{.sequence = sequence, .history = {incarnation}}));
  };
  const BackupConfiguration takeover{.restore_id = 2, .takeover = BackupTakeover{1, 10}};
  EXPECT_EQ(check(copy, takeover, 10, 1), "ok");
  EXPECT_EQ(check(copy, takeover, 11, 1), "wrong_cluster");
  EXPECT_EQ(check(copy, takeover, 11, 2), "ok");
  EXPECT_EQ(check(original, {.restore_id = 0}, 11, 2), "wrong_cluster");
  // A configuration of version 0.4.0 has no restore id.
  EXPECT_EQ(check(copy, {}, 10, 1), "wrong_cluster");
  EXPECT_EQ(check(copy, {}, 11, 2), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
