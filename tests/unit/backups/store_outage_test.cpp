// A backup that cannot proceed never harms the cluster, and recovers by itself.

#include "cluster/status/backup_problem.h"
#include "protocol/node_messages.h"
#include "roles/controller/controller.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/backups/backup_fixture.h"

namespace cirrus::simulator {
namespace {

class BackupOutage : public BackupFixture {
 protected:
  // Checks the windows on both sides of one gap.
  void check_gap() {
    wait_for_current_window();
    const std::vector<RestorableWindow> windows = get_status().progress.windows;
    ASSERT_EQ(windows.size(), 2);
    for (const RestorableWindow& window : windows) check_window(window, 1);
    EXPECT_EQ(describe(restore_copy({windows[0].latest_version + 1})), "not_restorable");
  }

  bool has_backup_metric(std::string_view name) {
    for (Process* node : cluster->get_nodes()) {
      if (!node->is_running()) continue;
      const Result<DescribeNodeReply> reply =
          cluster->run(make_task<Result<DescribeNodeReply>>(cluster->get_transport().call(
              {node->get_address(), kNodeService}, DescribeNodeRequest{})));
      for (const RoleMetrics& role : reply->metrics) {
        if (role.kind == RoleKind::backup &&
            std::ranges::count(role.metrics, name, &Metric::name) > 0) {
          return true;
        }
      }
    }
    return false;
  }
};

TEST_F(BackupOutage, TheLogsRetainTheCommitsOfAnOutageWithinTheLimit) {
  options.roles.log->cache_bytes = 16 * kKibibyte;
  start_cluster();
  start_backup();
  get_store().get_faults().is_unresponsive = true;
  run_for(120s);
  const BackupProgress stalled = get_status().progress;
  EXPECT_GT(stalled.lag.value(), 115s);
  EXPECT_EQ(describe(stalled.error.value()), "timed_out");

  get_store().get_faults() = {};
  const RestorableWindow window = wait_for_current_window();
  EXPECT_EQ(get_status().progress.windows.size(), 1);
  EXPECT_FALSE(get_status().progress.error.has_value());
  check_window(window);
}

TEST_F(BackupOutage, AStalledBackupReportsAnErrorBeforeItsRequestFails) {
  start_cluster();
  start_backup();
  // An unresponsive simulated store fails each request after 5 s, but a slow one fails none.
  get_store().get_faults().max_latency = 200s;
  run_for(3s);
  EXPECT_FALSE(get_status().progress.error.has_value());
  run_for(4s);
  EXPECT_TRUE(get_status().progress.error.value().message.starts_with("no manifest"));

  get_store().get_faults() = {};
  run_for(200s);
  wait_for_current_window();
  EXPECT_FALSE(get_status().progress.error.has_value());
}

TEST_F(BackupOutage, AManagerThatCannotReadTheStoreReportsALowerBoundOfTheLag) {
  start_cluster();
  start_backup();
  get_store().get_faults().is_unresponsive = true;
  cluster->find_role(RoleKind::backup).crash();
  run_for(30s);
  const BackupProgress stalled = get_status().progress;
  EXPECT_TRUE(stalled.windows.empty());
  EXPECT_GT(stalled.lag.value(), 20s);
  EXPECT_LT(stalled.lag.value(), 31s);
  EXPECT_TRUE(stalled.error.has_value());

  get_store().get_faults() = {};
  wait_for_current_window();
  EXPECT_LT(get_status().progress.lag.value(), 5s);
}

TEST_F(BackupOutage, TheStatusWaitsForANewManagerToReadTheStore) {
  start_cluster();
  start_backup();
  get_store().get_faults().min_latency = get_store().get_faults().max_latency = 10ms;
  cluster->find_role(RoleKind::backup).crash();
  for (int index = 0; index < 200; ++index, run_for(10ms)) {
    const BackupStatus status = get_status();
    ASSERT_EQ(status.progress.windows.size(), 1) << index;
    ASSERT_EQ(describe_backup_problem(status), std::nullopt) << index;
  }
}

TEST_F(BackupOutage, ANewManagerWithASlowStoreReportsThatTheWindowsAreUnknown) {
  start_cluster();
  start_backup();
  EXPECT_TRUE(has_backup_metric("window_open"));
  get_store().get_faults().min_latency = get_store().get_faults().max_latency = 2s;
  cluster->find_role(RoleKind::backup).crash();
  const BackupStatus status = get_status();
  ASSERT_TRUE(status.progress.windows.empty());
  EXPECT_TRUE(status.progress.error.value_or(Error()).message.ends_with("windows are unknown"));
  EXPECT_TRUE(describe_backup_problem(status).value_or("").starts_with(
      "The state of the backup is unknown"));
  EXPECT_TRUE(has_backup_metric("failing"));
  EXPECT_FALSE(has_backup_metric("window_open"));

  get_store().get_faults() = {};
  wait_for_current_window();
  EXPECT_FALSE(get_status().progress.error.has_value());
}

TEST(BackupProblem, ASnapshotPassIsAProblemOnlyIfNoWindowReachesTheLastManifest) {
  BackupStatus status{
      .progress = {.windows = {{.latest_version = 7}}, .snapshot_bytes = 1, .copied_version = 7}};
  EXPECT_EQ(describe_backup_problem(status), std::nullopt);
  status.progress.copied_version = 8;
  EXPECT_TRUE(describe_backup_problem(status).has_value());
}

TEST_F(BackupOutage, ADeadStoreNeitherFillsALogNorSlowsACommit) {
  options.roles.log->cache_bytes = 256 * kKibibyte;
  start_cluster();
  for (Process* log : cluster->find_roles(RoleKind::log)) {
    DiskDevice& device = log->get_device();
    device.capacity_bytes = device.image.get_used_bytes() + 100'000'000;
  }
  start_backup();
  get_store().get_faults().is_unresponsive = true;
  // The commits are 1.5 times the free space of a log.
  for (int count = 0; count < 1500; ++count, run_for(200ms)) {
    ASSERT_EQ(describe(cluster->set_value("filler", Bytes(100'000, 'v'), 100ms)), "ok") << count;
  }
  get_store().get_faults() = {};
  check_gap();
}

TEST_F(BackupOutage, ADeadStoreDelaysTheRepairOfALostLogOnlyByTheHoldTimeout) {
  start_cluster();
  start_backup();
  get_store().get_faults().is_unresponsive = true;
  run_for(10s);
  cluster->find_role(RoleKind::log).crash();
  const Duration timeout = options.roles.controller->backup_generation_hold_timeout + 10s;
  ASSERT_EQ(describe(cluster->wait_until_fully_replicated(timeout)), "ok");
  get_store().get_faults() = {};
  check_gap();
}

TEST_F(BackupOutage, ALossyRecoveryEndsTheWindowAndItsCommitsStayRestorable) {
  options.machines.insert(options.machines.end(), 4, {kLogOnly});
  start_cluster();
  start_backup();
  run_for(2s);
  const RestorableWindow old_window = wait_for_current_window();
  tenant->request_stop();
  run_for(50ms);
  for (Process* log : cluster->find_roles(RoleKind::log)) log->crash();
  run_for(10s);
  ASSERT_EQ(describe(cluster->run(force_recovery(*cluster, false, true))), "ok");
  run_for(40s);
  accept_reported_losses(*cluster);
  cluster->reopen_database();

  const RestorableWindow new_window = wait_for_current_window();
  EXPECT_GT(new_window.earliest_version, old_window.latest_version);
  const std::vector<backup::Manifest> manifests = read_manifests();
  EXPECT_NE(manifests.front().history.incarnation, manifests.back().history.incarnation);
  check_window(old_window, 1);
  EXPECT_EQ(describe(restore_copy({})), "ok");
}

TEST_F(BackupOutage, TheBackupSurvivesTheLossOfAllLogsAndARestartOfAllNodes) {
  options.machines.insert(options.machines.end(), 4, {kLogOnly});
  start_cluster();
  start_backup();
  tenant->request_stop();
  run_for(20s);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  for (Process* node : cluster->get_nodes()) node->crash();
  for (Process* node : cluster->get_nodes()) {
    if (std::ranges::count(logs, node) == 0) node->restart();
  }
  run_for(10s);
  ASSERT_EQ(describe(cluster->run(force_recovery(*cluster, false, true))), "ok");
  run_for(40s);
  accept_reported_losses(*cluster);
  cluster->reopen_database();

  ASSERT_TRUE(get_status().configuration.has_value());
  wait_for_current_window();
  EXPECT_EQ(get_status().progress.windows.size(), 2);
}

TEST_F(BackupOutage, ASecondClusterWritesNothingToTheStore) {
  start_cluster();
  start_backup();
  SimulatedCluster other_cluster(2, options);
  auto& other_objects = other_cluster.get_world().get_object_store(kUrl)->get_objects();
  other_objects = get_store().get_objects();
  EXPECT_EQ(
      describe(other_cluster.run(BackupClient(other_cluster.get_database()).start_backup(store))),
      "wrong_cluster");
  other_cluster.get_world().run_for(5s);
  EXPECT_TRUE(other_objects == get_store().get_objects());
}

}  // namespace
}  // namespace cirrus::simulator
