// The success of `backup start` and `backup stop` means that their own effect holds.

#include "cluster/status/cluster_status.h"
#include "restore/backup_outcomes.h"
#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

class BackupCommands : public BackupFixture {
 protected:
  void SetUp() override { start_cluster(); }

  BackupClient make_client() { return BackupClient(get_database()); }
  std::string run_stop() {
    return describe(cluster->run(finish_backup(make_client(), 10s)).to_status());
  }
  std::string try_start(const backup::StoreAccess& destination,
                        std::optional<Duration> retention = {}) {
    return describe(cluster->run(make_client().start_backup(destination, retention, &start)));
  }
  std::string confirm_start(const BackupStart& confirmed) {
    BackupProgress current;
    return describe(cluster->run(confirm_backup_start(make_client(), confirmed, current)));
  }

  std::vector<std::string> list_problems() {
    return cluster->run(fetch_cluster_status(cluster->get_transport(), cluster->get_cluster_file()))
        .problems;
  }

  BackupStart start;
};

TEST_F(BackupCommands, AStartNeitherConfirmsNorStopsTheBackupThatHasReplacedIt) {
  for (const char* url : {"file:///other", kUrl}) {
    ASSERT_EQ(try_start(store), "ok");
    const BackupStart replaced = start;
    ASSERT_EQ(describe(cluster->run(make_client().stop_backup())), "ok");
    ASSERT_EQ(try_start({{url}}), "ok");
    EXPECT_EQ(confirm_start(replaced), "operation_cancelled");
    EXPECT_EQ(describe(cluster->run(make_client().stop_backup(replaced.configuration))), "ok");
    EXPECT_EQ(confirm_start(start), "ok");
    EXPECT_EQ(run_stop(), "ok");
  }
}

TEST_F(BackupCommands, AStartWithoutTheMountLeavesTheRunningBackupUnchanged) {
  start_backup();
  get_store().get_faults().is_unmounted = true;
  EXPECT_EQ(try_start(store, 2h), "backup_not_found");
  EXPECT_FALSE(get_store().get_objects_below_mount().contains("identity"));
  get_store().get_faults() = {};
  EXPECT_EQ(get_status().configuration.value().retention, 1h);
  check_window(wait_for_current_window(), 1);
}

TEST_F(BackupCommands, AStopFailsIfTheBackupLacksEarlierCommits) {
  start_backup();
  get_store().get_faults().is_unresponsive = true;
  run_for(1s);
  EXPECT_EQ(run_stop(), "not_restorable");
  EXPECT_FALSE(get_status().configuration.has_value());
}

TEST_F(BackupCommands, AStopWaitsForAShortSnapshotPass) {
  ASSERT_EQ(try_start(store), "ok");
  run_for(200ms);
  const Version version = get_status().committed_version;
  EXPECT_EQ(run_stop(), "ok");
  ASSERT_EQ(describe(restore_copy({})), "ok");
  EXPECT_GE(progress.version, version);
}

TEST_F(BackupCommands, AStopEndsTheWindowAndKeepsTheRetention) {
  start_backup(90 * 24h);
  EXPECT_EQ(run_stop(), "ok");
  ASSERT_EQ(try_start(store), "ok");
  EXPECT_EQ(confirm_start(start), "ok");
  EXPECT_EQ(get_status().configuration.value().retention, 90 * 24h);
  EXPECT_EQ(get_status().progress.windows.size(), 2);

  ASSERT_EQ(try_start(store, 2h), "ok");
  EXPECT_EQ(confirm_start(start), "ok");
  EXPECT_EQ(get_status().progress.windows.size(), 2);
}

TEST_F(BackupCommands, AStopKeepsARetentionThatNoManifestHas) {
  start_backup(10s);
  get_store().get_faults().capacity_bytes = 0;
  run_for(2s);
  ASSERT_EQ(try_start(store, 90 * 24h), "ok");
  ASSERT_EQ(describe(cluster->run(make_client().stop_backup())), "ok");
  run_for(2s);
  get_store().get_faults() = {};
  ASSERT_EQ(try_start(store), "ok");
  EXPECT_EQ(get_status().configuration.value().retention, 90 * 24h);
}

TEST_F(BackupCommands, ARaisedRetentionWithdrawsTheAnnouncedDeletion) {
  start_backup(1s);
  const Version version = get_status().progress.windows.front().earliest_version;
  while (get_status().progress.windows.front().earliest_version == version) run_for(1s);
  run_for(3s);
  start_backup(1h);
  run_for(120s);
  EXPECT_EQ(get_status().progress.windows.front().earliest_version, version);
  EXPECT_EQ(check_restore(version), "ok");
}

TEST_F(BackupCommands, TheClusterStatusNamesAFailingBackup) {
  start_backup();
  EXPECT_TRUE(list_problems().empty());
  get_store().get_faults().is_unresponsive = true;
  run_for(10s);
  EXPECT_TRUE(list_problems().at(0).starts_with("The backup is failing"));
}

}  // namespace
}  // namespace cirrus::simulator
