#include <ranges>

#include "roles/controller/recovery/recovery_version.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr const char* kRecoverCommand = "cirruskv recover --accept-data-loss";

// Longer than every timeout of a recovery.
constexpr Duration kOutageDuration = 90s;

// The snapshots in `old_disks` lack the last commits.
class RestartedLogs : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster();
    logs = cluster->find_roles(RoleKind::log);
    generation = fetch_status().get_generation();
    for (Process* node : cluster->get_nodes()) old_disks.emplace(node, node->snapshot_disk());
    for (const Machine& machine : cluster->get_machines()) {
      stateless_nodes.push_back(machine.nodes[0]);
      if (std::ranges::count(logs, machine.nodes[1]) == 0) spare_logs.push_back(machine.nodes[1]);
      storage_nodes.push_back(machine.nodes[2]);
    }
    run_transactions(200ms);
  }

  // No storage node then knows that the last commits exist.
  void cut_cluster_power() {
    for (Process* node : cluster->get_nodes()) node->lose_power();
    restore_old_disks(storage_nodes);
  }

  void restore_old_disks(const ProcessList& nodes) {
    for (Process* node : nodes) node->restore_disk(old_disks.at(node));
  }

  static void restart_nodes(const ProcessList& nodes) {
    for (Process* node : nodes) node->restart();
  }

  static void damage_manifests(Process& log) {
    DiskImage& image = log.get_device().image;
    for (const std::string& path : image.list_files()) {
      if (!path.starts_with("logs/") || !path.ends_with("/manifest")) continue;
      image.find(path)->content.flip_bit(0, 0);
    }
  }

  // Removes the later half of its frames. If `keeps_file_size`, zeros replace them, so that the log
  // ends early and reports no damage.
  static void truncate_last_segment(Process& log, bool keeps_file_size) {
    DiskImage& image = log.get_device().image;
    for (const std::string& path : image.list_files() | std::views::reverse) {
      if (path.find("/segment") == std::string::npos) continue;
      FileContent& content = image.find(path)->content;
      const Bytes bytes = content.get_bytes().read(0, content.get_bytes().size());
      const size_t last_offset = bytes.find_last_not_of('\0');
      if (last_offset == Bytes::npos) continue;
      content.resize(last_offset / 2);
      if (keeps_file_size) content.resize(bytes.size());
      return;
    }
    FAIL() << log.get_name() << " has no segment with a frame";
  }

  void expect_blocked_recovery(std::string_view problem, Duration duration = kOutageDuration) {
    get_world().run_for(duration);
    EXPECT_EQ(recovery_count, 0);
    // A blocked controller resigns periodically, so one status may fall into an election.
    if (!has_problem(problem)) get_world().run_for(2s);
    EXPECT_TRUE(has_problem(problem)) << testing::PrintToString(fetch_status().problems);
  }

  Status force_recovery() {
    const Result<RecoveryPlan> plan = cluster->run(fetch_recovery_plan(*cluster, false));
    CIRRUS_RETURN_IF_ERROR(plan);
    return cluster->run(accept_plan(*cluster, *plan, plan->losses, false));
  }

  ProcessList logs;
  ProcessList spare_logs;
  ProcessList stateless_nodes;
  ProcessList storage_nodes;
  GenerationId generation = 0;
  std::map<const Process*, DiskImage> old_disks;
};

TEST_F(RestartedLogs, TwoOldDisksWaitForAnAbsentLog) {
  cut_cluster_power();
  restore_old_disks({logs[0], logs[1]});
  restart_nodes(get_other_nodes({logs[2]}));
  expect_blocked_recovery(kRecoverCommand);
  logs[2]->restart();
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, TwoLogsWithZeroedFramesWaitForAnAbsentLog) {
  cut_cluster_power();
  for (Process* log : {logs[0], logs[1]}) truncate_last_segment(*log, /*keeps_file_size=*/true);
  restart_nodes(get_other_nodes({logs[2]}));
  expect_blocked_recovery(kRecoverCommand);
  ASSERT_FALSE(has_problem("is damaged") || has_problem("is unreadable"));
  logs[2]->restart();
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, TwoTruncatedLogsWaitForAnAbsentLogAndTheOperator) {
  cut_cluster_power();
  for (Process* log : {logs[0], logs[1]}) truncate_last_segment(*log, /*keeps_file_size=*/false);
  restart_nodes(get_other_nodes({logs[2]}));
  expect_blocked_recovery(kRecoverCommand);
  logs[2]->restart();
  expect_blocked_recovery(kRecoverCommand);
  ASSERT_TRUE(force_recovery().is_ok());
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, TruncatedLogsDecideNothingBesideOldStorageDisks) {
  cut_cluster_power();
  for (Process* log : logs) truncate_last_segment(*log, /*keeps_file_size=*/false);
  restart_nodes(get_other_nodes({}));
  expect_blocked_recovery(kRecoverCommand);
  EXPECT_TRUE(has_problem("is damaged") || has_problem("is unreadable"));
}

// Its machine may have resumed from a snapshot of its memory.
TEST_F(RestartedLogs, OnlyProcessThatHasNotRestartedDecidesNothing) {
  for (Process* node : get_other_nodes({logs[0]})) node->lose_power();
  restart_nodes(get_other_nodes(logs));
  expect_blocked_recovery(kRecoverCommand);
  restart_nodes({logs[1], logs[2]});
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, ViewFromAPeerDoesNotHideARestart) {
  const ProcessList resumed_nodes = cluster->get_machine(*logs[0]).nodes;
  for (Process* node : get_other_nodes(resumed_nodes)) node->lose_power();
  get_world().run_for(3s);
  for (Process* node : storage_nodes) {
    if (!node->is_running()) node->restart();
  }
  get_world().run_for(8s);
  for (Process* node : get_other_nodes(logs)) {
    if (!node->is_running()) node->restart();
  }
  expect_blocked_recovery(kRecoverCommand);
  restart_nodes({logs[1], logs[2]});
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, OneRunningLogSufficesWhileOtherZonesRun) {
  for (Process* node : {logs[1], logs[2]}) node->lose_power();
  restart_nodes(stateless_nodes);
  EXPECT_LT(run_transactions(1s), 5s);
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, EmptyDiskIsNoVote) {
  cut_cluster_power();
  restore_old_disks({logs[0], logs[1]});
  const DiskImage current_disk = logs[2]->snapshot_disk();
  logs[2]->wipe_disk();
  restart_nodes(cluster->get_nodes());
  expect_blocked_recovery("does not have the log");
  logs[2]->crash();
  logs[2]->restore_disk(current_disk);
  logs[2]->restart();
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, OperatorEndsTheWaitAndCurrentDisksLoseNothing) {
  cut_cluster_power();
  restart_nodes(get_other_nodes({logs[2]}));
  expect_blocked_recovery(kRecoverCommand);
  ASSERT_TRUE(force_recovery().is_ok());
  EXPECT_LT(run_transactions(1s), 5s);
  check_acknowledged_commits();
  EXPECT_TRUE(cluster->wait_until_fully_replicated().is_ok());
}

TEST_F(RestartedLogs, TwoOldDisksDoNotOutvoteADamagedLog) {
  cut_cluster_power();
  const DiskImage current_disk = logs[0]->snapshot_disk();
  restore_old_disks({logs[0], logs[1]});
  damage_manifests(*logs[2]);
  restart_nodes(cluster->get_nodes());
  expect_blocked_recovery("is damaged and has seen version");
  logs[0]->crash();
  logs[0]->restore_disk(current_disk);
  logs[0]->restart();
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, OneUndamagedLogNeedsTheOperator) {
  cut_cluster_power();
  for (Process* log : {logs[0], logs[1]}) damage_manifests(*log);
  restart_nodes(cluster->get_nodes());
  expect_blocked_recovery("undamaged majority");
  ASSERT_TRUE(force_recovery().is_ok());
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, ThreeOldDisksWaitForWhatALateStorageNodeKnows) {
  for (Process* node : storage_nodes) node->pause();
  for (Process* node : get_other_nodes(storage_nodes)) node->crash();
  const DiskImage current_disk = logs[0]->snapshot_disk();
  restore_old_disks(logs);
  restart_nodes(get_other_nodes(storage_nodes));
  expect_blocked_recovery("a member of team", 20s);
  for (Process* node : storage_nodes) node->resume();
  expect_blocked_recovery("has the committed version");
  logs[0]->crash();
  logs[0]->restore_disk(current_disk);
  logs[0]->restart();
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, ThreeOldDisksWaitForWhatARestartedStorageNodeHasStored) {
  run_transactions(15s);
  get_world().run_for(40s);
  for (Process* node : cluster->get_nodes()) node->lose_power();
  restore_old_disks(logs);
  for (Process* node : storage_nodes) node->get_device().slowdown = 1000;
  restart_nodes(cluster->get_nodes());
  expect_blocked_recovery("has the committed version");
}

TEST_F(RestartedLogs, AbsentTeamBlocksTheRecoveryUntilAMemberReturns) {
  cut_cluster_power();
  restart_nodes(get_other_nodes(storage_nodes));
  expect_blocked_recovery("a member of team");
  EXPECT_TRUE(has_problem(kRecoverCommand));
  restart_nodes(storage_nodes);
  EXPECT_TRUE(get_world().run_until([&] { return recovery_count > 0; }, 3s));
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, UnansweredPingsDoNotRestartTheWaitForAnAbsentTeam) {
  Process& controller = cluster->find_role(RoleKind::controller);
  for (Process* node : get_other_nodes(stateless_nodes)) node->crash();
  restart_nodes(logs);
  expect_blocked_recovery("a member of team", 24s);
  get_network().block_connections({&controller}, logs);
  get_world().run_for(650ms);
  get_network().heal();
  restart_nodes(storage_nodes);
  EXPECT_TRUE(get_world().run_until([&] { return recovery_count > 0; }, 3s));
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, BlockedPortEndsNoTermThatHasWaitedForAnAbsentTeam) {
  Process& predecessor = cluster->find_role(RoleKind::controller);
  for (Process* node : get_other_nodes(stateless_nodes)) node->crash();
  Process* controller = nullptr;
  call_on_event("controller_elected", "", [&](Process& node) { controller = &node; });
  predecessor.crash();
  predecessor.restart();
  restart_nodes(logs);
  expect_blocked_recovery("a member of team", 15s);
  ASSERT_NE(controller, nullptr);
  bool has_resigned = false;
  call_on_event("controller_resigned", "", [&](Process& /*node*/) { has_resigned = true; });
  get_network().block_connections(get_other_nodes({controller}), {controller});
  get_world().run_for(20s);
  EXPECT_FALSE(has_resigned);
  get_network().heal();
  restart_nodes(storage_nodes);
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, ForcedRecoveryKeepsTheVersionsOfAStalledLog) {
  cut_cluster_power();
  restore_old_disks({logs[0]});
  restart_nodes(get_other_nodes({logs[2]}));
  get_world().run_for(3s);
  const NodeId stalled_node = get_node_id(*logs[1]);
  logs[1]->stall_disk(60s);
  for (int count = 0; cluster->inspect().reports.at(stalled_node).disk_stall < 1s; ++count) {
    ASSERT_LT(count, 100) << "the node does not report the stall";
    get_world().run_for(100ms);
  }
  logs[1]->stall_disk(10s);  // The plan needs the metadata in this log.
  ASSERT_TRUE(
      cluster->run(run_recover_command(*cluster, {.is_data_loss_accepted = true})).is_applied);
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, ForcedRecoverySurvivesTheController) {
  cut_cluster_power();
  restart_nodes(get_other_nodes({logs[0], logs[1], spare_logs[0], spare_logs[1]}));
  get_world().run_for(3s);
  ASSERT_TRUE(force_recovery().is_ok());
  for (Process* node : stateless_nodes) node->lose_power();
  restart_nodes(stateless_nodes);
  expect_blocked_recovery("live nodes that accept logs");
  restart_nodes(spare_logs);
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, ForcedRecoveryLosesNoMoreThanTheOperatorAccepted) {
  cut_cluster_power();
  restore_old_disks({logs[0]});
  restart_nodes(get_other_nodes({logs[2], spare_logs[0], spare_logs[1]}));
  get_world().run_for(3s);
  ASSERT_TRUE(force_recovery().is_ok());
  logs[1]->crash();
  restart_nodes(spare_logs);
  expect_blocked_recovery("when the recovery was forced");
  logs[1]->restart();
  check_acknowledged_commits();
}

// Its node provides the third zone, and so ends the wait for recruits.
TEST_F(RestartedLogs, ForcedRecoveryUsesANewerLogThatReturnsDuringTheRecruitment) {
  cut_cluster_power();
  restore_old_disks({logs[0]});
  restart_nodes(get_other_nodes({logs[1], logs[2], spare_logs[0], spare_logs[1]}));
  get_world().run_for(3s);
  ASSERT_TRUE(force_recovery().is_ok());
  logs[1]->restart();
  check_acknowledged_commits();
}

TEST_F(RestartedLogs, SecondCommandAcceptsAFurtherLoss) {
  cut_cluster_power();
  restore_old_disks({logs[0]});
  restart_nodes(get_other_nodes({logs[2], spare_logs[0], spare_logs[1]}));
  get_world().run_for(3s);
  ASSERT_TRUE(force_recovery().is_ok());
  logs[1]->crash();
  restart_nodes(spare_logs);
  expect_blocked_recovery(kRecoverCommand);
  ASSERT_TRUE(force_recovery().is_ok());
  EXPECT_LT(run_transactions(1s), 5s);
}

TEST_F(RestartedLogs, FailedCommandForcesNothingLater) {
  cut_cluster_power();
  restore_old_disks({logs[0]});
  restart_nodes(get_other_nodes(logs));
  get_world().run_for(3s);
  EXPECT_FALSE(force_recovery().is_ok());
  logs[0]->restart();
  expect_blocked_recovery(kRecoverCommand);
  restart_nodes(logs);
  check_acknowledged_commits();
}

TEST(ResumedLog, IsNotContinuousIfItLacksACommittedVersion) {
  for (const bool has_restarted : {false, true}) {
    const controller::FencedReplica current{.reply = FenceReply{50, 40, has_restarted}};
    const controller::FencedReplica resumed{.reply = FenceReply{20, 10, false}};
    const auto point = controller::choose_recovery_point({{resumed, current, current}}, {});
    ASSERT_TRUE(point.is_ok()) << point.get_error().to_string();
    EXPECT_EQ(point->recovery_version, 50);
  }
}

}  // namespace
}  // namespace cirrus::simulator
