// Some nodes are restored from snapshots, while others keep a later generation.

#include "cluster/register/register_client.h"
#include "runtime/disk_space.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"
#include "unit/controller/restore_plan.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

// Leaves fewer free bytes than compute_disk_reserve() demands.
void exhaust_disk_reserve(Process& node) {
  DiskDevice& device = node.get_device();
  device.capacity_bytes = device.image.get_used_bytes() * 21 / 20;
}

void fill_disk_without_ballast(Process& node) {
  DiskDevice& device = node.get_device();
  device.image.remove(kBallastFileName);
  device.capacity_bytes = device.image.get_used_bytes();
}

class PartialRestore : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
         .coordinator_count = 3});
    coordinators = cluster->find_roles(RoleKind::coordinator);
    for (const Machine& machine : cluster->get_machines()) logs.push_back(machine.nodes[1]);
    run_transactions(2s);
  }

  GenerationId get_generation() { return cluster->inspect().view->get_generation().id; }

  GenerationId get_recovering_generation() {
    return fetch_status().controller.value().recovery.previous_generation;
  }

  // Returns `nodes` to their present disks after one more generation and `downtime`.
  // `wiped_nodes` restart with empty disks at the same time.
  void restore_after_recovery(const ProcessList& nodes, Duration downtime,
                              const ProcessList& wiped_nodes = {}) {
    const GenerationId snapshot_generation = get_generation();
    for (Process* node : nodes) restored_disks.push_back(node->snapshot_disk());
    logs.front()->restart();
    get_world().run_for(3s);
    later_generation = get_generation();
    EXPECT_GT(later_generation, snapshot_generation);
    for (Process* node : nodes) node->crash();
    for (Process* node : wiped_nodes) node->crash();
    get_world().run_for(downtime);
    for (Process* node : wiped_nodes) {
      node->wipe_disk();
      node->restart();
    }
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->restore_disk(restored_disks[index]);
      nodes[index]->restart();
    }
    get_world().run_for(60s);
    EXPECT_FALSE(fetch_status().is_available);
  }

  // Returns `nodes` to their present disks after new nodes have taken over all logs. Returns the
  // new nodes, of which the last `running_count` keep running.
  ProcessList restore_after_log_replacement(const ProcessList& nodes, size_t running_count) {
    for (Process* node : nodes) restored_disks.push_back(node->snapshot_disk());
    ProcessList new_logs;
    for (Process* node : logs) {
      new_logs.push_back(cluster->add_machine({kLogOnly}).nodes[0]);
      node->crash();
      get_world().run_for(30s);
    }
    for (size_t index = 0; index + running_count < new_logs.size(); ++index) {
      new_logs[index]->crash();
    }
    for (Process* node : nodes) node->crash();
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->restore_disk(restored_disks[index]);
      nodes[index]->restart();
    }
    get_world().run_for(60s);
    return new_logs;
  }

  void force_same_coordinators() {
    std::vector<Address> addresses;
    for (const Process* node : coordinators) addresses.push_back(node->get_address());
    const Status status =
        cluster->run(force_coordinators(cluster->get_transport(), addresses, addresses));
    ASSERT_TRUE(status.is_ok()) << status.get_error().message;
    get_world().run_for(30s);
  }

  // Repeats the last restore of `nodes`, now with a mark. A coordinator that has run without one
  // may have adopted the later state.
  void announce_restore(const ProcessList& nodes) {
    for (Process* node : nodes) node->crash();
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->restore_disk(restored_disks[index]);
      EXPECT_TRUE(cluster->mark_restored(*nodes[index], /*restore_id=*/1).is_ok());
      nodes[index]->restart();
    }
    get_world().run_for(10s);
  }

  void force_marked_coordinators(const ProcessList& nodes) {
    std::vector<Address> addresses;
    for (const Process* node : nodes) addresses.push_back(node->get_address());
    auto call = cluster->get_transport().call({addresses.front(), kCoordinatorService},
                                              ForceCoordinatorsRequest{addresses, addresses});
    const auto reply = cluster->run(make_task<Result<ClusterIncarnation>>(std::move(call)));
    ASSERT_TRUE(reply.is_ok()) << reply.get_error().message;
    ASSERT_TRUE(accept_restore_plan(*cluster, nodes).is_ok());
    get_world().run_for(30s);
    static_cast<void>(cluster->inspect());  // Updates get_cluster_file().
    cluster->reopen_database();
  }

  // Forces a recovery, accepts its losses, and reads `key` as a new client.
  std::optional<Bytes> recover_and_read_value(const Bytes& key) {
    EXPECT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
    get_world().run_for(60s);
    accept_reported_losses(*cluster);
    get_world().run_for(60s);
    cluster->reopen_database();
    const Result<std::optional<Bytes>> value = cluster->get_value(key);
    return value.is_ok() ? *value : std::nullopt;
  }

  GenerationId later_generation = 0;  // Of the last restore_after_recovery().
  ProcessList coordinators;
  ProcessList logs;
  std::vector<DiskImage> restored_disks;
};

TEST_F(PartialRestore, RecoveringControllerWithholdsItsViewFromRestoredNodes) {
  const GenerationId snapshot_generation = get_generation();
  restore_after_recovery(logs, 100ms);
  for (const Process* node : logs) {
    EXPECT_EQ(cluster->inspect().reports.at(get_node_id(*node)).newest_generation,
              snapshot_generation);
  }
}

// The view of the later generation would make them delete the logs of the snapshots.
TEST_F(PartialRestore, OneRunningLogGivesTheRestoredLogNodesNoView) {
  const GenerationId snapshot_generation = get_generation();
  restore_after_recovery(get_other_nodes({logs.back(), cluster->get_machines().back().nodes[0]}),
                         3s);
  for (const Process* node : {logs[0], logs[1]}) {
    EXPECT_EQ(cluster->inspect().reports.at(get_node_id(*node)).newest_generation,
              snapshot_generation);
  }
}

// One log node and one coordinator keep running. The other nodes return to snapshots whose logs
// have since been retired.
class RestoreWithRunningLog : public PartialRestore {
 protected:
  static constexpr BytesView kValue = "committed before the snapshots";

  void SetUp() override {
    PartialRestore::SetUp();
    ASSERT_TRUE(cluster->set_value("key", Bytes(kValue)).is_ok());
    snapshot_generation = get_generation();
    restored_logs = {logs[0], logs[1]};
    running_nodes = {cluster->get_machines()[running_coordinator_index].nodes[0], logs[2]};
    other_restored_nodes = get_other_nodes({running_nodes[0], logs[0], logs[1], logs[2]});
    const ProcessList nodes = get_other_nodes(running_nodes);
    std::vector<DiskImage> snapshots;
    for (Process* node : nodes) snapshots.push_back(node->snapshot_disk());
    logs.front()->restart();
    get_world().run_for(60s);
    ASSERT_EQ(cluster->inspect().view->state.generations.size(), 1U);
    for (Process* node : nodes) node->crash();
    get_world().run_for(3s);
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->restore_disk(snapshots[index]);
    }
  }

  void start_nodes(const ProcessList& nodes, Duration interval) {
    for (Process* node : nodes) {
      node->restart();
      get_world().run_for(interval);
    }
  }

  // New log nodes let the recovery complete first, so it reinstates no generation.
  void start_restored_logs_after_recovery() {
    for (size_t index = 0; index < restored_logs.size(); ++index) cluster->add_machine({kLogOnly});
    start_nodes(other_restored_nodes, 2s);
    get_world().run_for(30s);
    ASSERT_EQ(fetch_status().controller.value().recovery.phase, RecoveryPhase::complete);
    start_nodes(restored_logs, 2s);
    get_world().run_for(120s);
    ASSERT_GT(cluster->inspect().view->state.generations.front().id, snapshot_generation);
  }

  size_t running_coordinator_index = 2;
  GenerationId snapshot_generation = 0;
  ProcessList running_nodes;
  ProcessList restored_logs;
  ProcessList other_restored_nodes;
};

// The running coordinator is in another zone than the running log, which may therefore decide
// alone.
class RestoreWithWitness : public RestoreWithRunningLog {
 protected:
  RestoreWithWitness() { running_coordinator_index = 0; }
};

TEST_F(RestoreWithRunningLog, BlockedRecoveryGivesStaggeredLogNodesNoView) {
  // A restarted log needs an operator, so the recovery does not pass its fence.
  logs[2]->restart();
  start_nodes(other_restored_nodes, 0s);
  start_nodes(restored_logs, 10s);
  for (const Process* node : restored_logs) {
    EXPECT_EQ(cluster->inspect().reports.at(get_node_id(*node)).newest_generation,
              snapshot_generation);
  }
}

// The running log does not decide alone, and the restored storage copies cannot follow it.
TEST_F(RestoreWithRunningLog, ForcedRecoveryKeepsTheCommitsOfTheRestoredLogs) {
  start_nodes(get_other_nodes(running_nodes), 2s);
  get_world().run_for(120s);
  ASSERT_EQ(fetch_status().controller.value().recovery.phase, RecoveryPhase::fence);
  EXPECT_EQ(recover_and_read_value("key"), kValue);
}

TEST_F(RestoreWithRunningLog, OldDiskWithLowSpaceKeepsItsCommits) {
  exhaust_disk_reserve(*logs[0]);
  start_nodes(get_other_nodes(running_nodes), 2s);
  get_world().run_for(120s);
  EXPECT_EQ(recover_and_read_value("key"), kValue);
}

TEST_F(RestoreWithWitness, RecoverReadsTheLogsThatStartAfterTheRecovery) {
  ASSERT_NO_FATAL_FAILURE(start_restored_logs_after_recovery());
  EXPECT_EQ(recover_and_read_value("key"), kValue);
}

// The parameters are the index of the restored node that starts first, and the milliseconds between
// two starts. They decide which restored logs the running log's recovery finds.
class StartOrderWithWitness : public RestoreWithWitness,
                              public testing::WithParamInterface<std::tuple<size_t, int>> {};

TEST_P(StartOrderWithWitness, RecoverKeepsTheCommitsOfTheRestoredLogs) {
  const auto [first_index, interval_milliseconds] = GetParam();
  ProcessList nodes = get_other_nodes(running_nodes);
  std::ranges::rotate(nodes, nodes.begin() + static_cast<ptrdiff_t>(first_index));
  start_nodes(nodes, interval_milliseconds * 1ms);
  get_world().run_for(120s);
  EXPECT_EQ(recover_and_read_value("key"), kValue);
}

INSTANTIATE_TEST_SUITE_P(EachOrder, StartOrderWithWitness,
                         testing::Combine(testing::Range<size_t>(0, 7),
                                          testing::Values(0, 2000, 40'000)));

TEST_F(RestoreWithWitness, CompletedRecoveryDeletesNoRestoredLog) {
  ASSERT_NO_FATAL_FAILURE(start_restored_logs_after_recovery());
  ASSERT_EQ(fetch_status().controller.value().recovery.phase, RecoveryPhase::complete);
  for (Process* node : restored_logs) {
    EXPECT_TRUE(has_bytes_in_directory(*node, "logs", kValue)) << node->get_name();
  }
}

TEST_F(RestoreWithWitness, OldDiskWithLowSpaceKeepsItsLogs) {
  exhaust_disk_reserve(*logs[0]);
  ASSERT_NO_FATAL_FAILURE(start_restored_logs_after_recovery());
  EXPECT_TRUE(has_bytes_in_directory(*logs[0], "logs", kValue));
}

TEST_F(RestoreWithRunningLog, ForcedRecoveryQuarantinesTheRestoredLogs) {
  logs[2]->restart();
  start_nodes(other_restored_nodes, 0s);
  start_nodes({logs[1]}, 10s);
  // The forced recovery waits for a third zone, so the ended generation's view could arrive first.
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  get_world().run_for(10s);
  start_nodes({logs[0]}, 40s);
  accept_reported_losses(*cluster);
  get_world().run_for(120s);
  for (Process* node : restored_logs) {
    EXPECT_TRUE(has_quarantined_bytes(*node, kValue)) << node->get_name();
  }
}

TEST_F(PartialRestore, SingleOldDiskDeletesItsRetiredLogOnceStorageHasPassedTheMissingOne) {
  const DiskImage snapshot = logs[0]->snapshot_disk();
  logs[0]->restart();
  run_transactions(30s);
  logs[0]->crash();
  logs[0]->restore_disk(snapshot);
  logs[0]->restart();
  run_transactions(30s);
  const NodeReport report = cluster->inspect().reports.at(get_node_id(*logs[0]));
  EXPECT_EQ(std::ranges::count(report.roles, RoleKind::log, &RoleHealth::kind), 1);
  EXPECT_FALSE(has_quarantined_file(*logs[0]));
}

// The recovery needs the node, which has space for a new log only without the retired one.
TEST_F(PartialRestore, SingleOldDiskWithoutSpaceDeletesItsRetiredLog) {
  const DiskImage snapshot = logs[0]->snapshot_disk();
  logs[0]->restart();
  run_transactions(30s);
  logs[0]->crash();
  logs[0]->restore_disk(snapshot);
  fill_disk_without_ballast(*logs[0]);
  logs[0]->restart();
  get_world().run_for(10s);
  EXPECT_TRUE(fetch_status().is_available);
}

// The parameters are the index of the coordinator that keeps running while all other nodes are
// restored, and their downtime in milliseconds. A controller's term outlasts the shorter ones.
class RestoreWithRunningNode : public PartialRestore,
                               public testing::WithParamInterface<std::tuple<size_t, int>> {};

TEST_P(RestoreWithRunningNode, ForcedChangeKeepsTheCommitsOfTheSnapshots) {
  const auto [running_index, downtime_milliseconds] = GetParam();
  const GenerationId snapshot_generation = get_generation();
  const ProcessList restored_nodes = get_other_nodes({coordinators[running_index]});
  restore_after_recovery(restored_nodes, downtime_milliseconds * 1ms);
  for (const Process* node : logs) {
    EXPECT_EQ(cluster->inspect().reports.at(get_node_id(*node)).newest_generation,
              snapshot_generation);
  }
  announce_restore(restored_nodes);
  ASSERT_NO_FATAL_FAILURE(force_marked_coordinators({coordinators[(running_index + 1) % 3]}));
  EXPECT_TRUE(cluster->is_fenced(*coordinators[running_index]));
  ASSERT_TRUE(fetch_status().is_fully_replicated);
  for (const Process* node : restored_nodes) EXPECT_TRUE(node->is_running()) << node->get_name();
  check_acknowledged_commits();
}

INSTANTIATE_TEST_SUITE_P(EachCoordinator, RestoreWithRunningNode,
                         testing::Combine(testing::Values(0, 1, 2),
                                          testing::Values(10, 250, 3000)));

TEST_F(PartialRestore, RestoreWithoutTheStatelessNodesServesOnceTheirDisksAreEmpty) {
  restore_after_recovery(get_other_nodes(coordinators), 3s);
  announce_restore(get_other_nodes(coordinators));
  for (Process* node : coordinators) {
    node->crash();
    node->wipe_disk();
    node->restart();
  }
  get_world().run_for(1s);
  ASSERT_NO_FATAL_FAILURE(force_marked_coordinators({logs[0], coordinators[1], coordinators[2]}));
  ASSERT_TRUE(fetch_status().is_fully_replicated);
  check_acknowledged_commits();
}

TEST_F(PartialRestore, MarksReturnToTheSnapshotsIfTheLastLaterLogNodeWasWiped) {
  const GenerationId snapshot_generation = get_generation();
  const ProcessList restored_nodes =
      get_other_nodes({logs.back(), cluster->get_machines().back().nodes[0]});
  restore_after_recovery(restored_nodes, 3s);
  logs.back()->crash();
  logs.back()->wipe_disk();
  logs.back()->restart();
  announce_restore(restored_nodes);
  ASSERT_NO_FATAL_FAILURE(force_marked_coordinators({restored_nodes.front()}));
  // Two restarted logs need an operator's consent to serve.
  EXPECT_EQ(get_recovering_generation(), snapshot_generation);
}

TEST_F(PartialRestore, MarksReturnToTheSnapshotsIfTheNewLogNodesWereWiped) {
  const ProcessList restored_nodes = get_other_nodes({coordinators[2]});
  for (Process* node : restore_after_log_replacement(restored_nodes, 0)) {
    node->wipe_disk();
    node->restart();
  }
  announce_restore(restored_nodes);
  ASSERT_NO_FATAL_FAILURE(force_marked_coordinators({coordinators[0]}));
  EXPECT_TRUE(fetch_status().is_available);
  check_acknowledged_commits();
}

// Storage has the commits of the later generation, which the earlier state would abandon.
TEST_F(PartialRestore, ForcedChangeKeepsTheLaterStateBesideAWipedLogIfOnlyLogsWereRestored) {
  restore_after_recovery({logs[0], logs[1]}, 3s, {logs[2]});
  ASSERT_NO_FATAL_FAILURE(force_same_coordinators());
  EXPECT_EQ(get_recovering_generation(), later_generation);
  EXPECT_TRUE(has_problem("--without-logs"));
}

// Storage returns to snapshots that need a log which the cluster state calls retired.
class RestoreAfterRetirement : public PartialRestore {
 protected:
  static constexpr BytesView kValue = "committed before the snapshots";

  void SetUp() override {
    PartialRestore::SetUp();
    ASSERT_TRUE(cluster->set_value("key", Bytes(kValue)).is_ok());
  }

  // The snapshots of storage and of one log node precede the retirement, and the others follow it.
  // Leaves all nodes stopped.
  void restore_storage_and_first_log(bool should_replace_log = false) {
    ProcessList nodes = cluster->find_roles(RoleKind::storage);
    nodes.push_back(logs[0]);
    // A later commit keeps `kValue` out of the tail that the next generation copies.
    ASSERT_TRUE(cluster->set_value("later key", "value").is_ok());
    get_world().run_for(200ms);
    logs[1]->restart();
    get_world().run_for(1s);
    ASSERT_EQ(cluster->inspect().view->state.generations.size(), 2U);
    std::vector<DiskImage> snapshots;
    for (Process* node : nodes) snapshots.push_back(node->snapshot_disk());
    if (should_replace_log) {
      cluster->add_machine({kLogOnly});
      logs[0]->crash();
    }
    get_world().run_for(60s);
    ASSERT_EQ(cluster->inspect().view->state.generations.size(), 1U);
    for (Process* node : cluster->get_nodes()) node->crash();
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index]->restore_disk(snapshots[index]);
    }
  }

  bool has_value_on_any_node() {
    return std::ranges::any_of(cluster->get_nodes(), [](Process* node) {
      return has_bytes_in_directory(*node, "", kValue);
    });
  }
};

// The logs have moved since the snapshots, so no restored log node lacks a listed log.
TEST_F(RestoreAfterRetirement, ReplacedLogNodesKeepTheirLogsIfALaterLogKeepsRunning) {
  restore_after_log_replacement(get_other_nodes(coordinators), 1);
  EXPECT_TRUE(has_value_on_any_node());
}

TEST_F(RestoreAfterRetirement, LogThatStorageNeedsIsKeptUntilStorageHasReadIt) {
  ASSERT_NO_FATAL_FAILURE(restore_storage_and_first_log());
  for (Process* node : cluster->get_nodes()) node->restart();
  get_world().run_for(60s);
  EXPECT_EQ(recover_and_read_value("key"), kValue);
}

// The restored log node starts after the first recovery, which therefore reinstates no generation.
TEST_F(RestoreAfterRetirement, LogThatStorageNeedsIsKeptAndThenQuarantined) {
  ASSERT_NO_FATAL_FAILURE(restore_storage_and_first_log(/*should_replace_log=*/true));
  for (Process* node : get_other_nodes({logs[0]})) node->restart();
  get_world().run_for(60s);
  ASSERT_EQ(fetch_status().controller.value().recovery.phase, RecoveryPhase::complete);
  logs[0]->restart();
  get_world().run_for(60s);
  ASSERT_TRUE(has_bytes_in_directory(*logs[0], "logs", kValue));
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  get_world().run_for(60s);
  EXPECT_TRUE(has_quarantined_bytes(*logs[0], kValue));
}

TEST_F(RestoreAfterRetirement, ReplacedLogNodeDeletesItsLogOnceAMemberOfEachTeamAnswers) {
  const ProcessList members = cluster->find_roles(RoleKind::storage);
  logs[0]->crash();
  cluster->add_machine({kLogOnly});
  run_transactions(30s);
  for (Process* node : members) node->crash();
  logs[0]->restart();
  get_world().run_for(5s);
  EXPECT_TRUE(has_bytes_in_directory(*logs[0], "logs", kValue));
  members.back()->restart();
  get_world().run_for(5s);
  EXPECT_FALSE(has_bytes_in_directory(*logs[0], "", kValue));
}

using FullRestoredDisk = RestoreWithRunningLog;

// The recovery waits for the space of the retired logs, which the restored storage needs.
TEST_F(FullRestoredDisk, RecruitmentKeepsTheRestoredLogs) {
  for (Process* node : restored_logs) fill_disk_without_ballast(*node);
  start_nodes(get_other_nodes(running_nodes), 2s);
  get_world().run_for(120s);
  for (Process* node : restored_logs) {
    ASSERT_TRUE(has_bytes_in_directory(*node, "logs", kValue)) << node->get_name();
  }

  // All restored nodes have registered meanwhile, so the one running log no longer suffices.
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, true)).is_ok());
  get_world().run_for(10s);
  EXPECT_TRUE(has_problem("free space there, or add a log node"));
  EXPECT_TRUE(has_problem("keeps a retired log that team"));

  for (Process* node : restored_logs) {
    node->get_device().capacity_bytes = DiskDevice::kDefaultCapacityBytes;
  }
  get_world().run_for(30s);
  EXPECT_EQ(fetch_status().controller.value().recovery.phase, RecoveryPhase::complete);
  for (Process* node : restored_logs) {
    EXPECT_TRUE(has_quarantined_bytes(*node, kValue)) << node->get_name();
  }
}

using FullRestoredDiskWithWitness = RestoreWithWitness;

// The running log decides alone, so the recruitment waits for space without an operator.
TEST_F(FullRestoredDiskWithWitness, RecruitmentKeepsTheRestoredLogs) {
  for (Process* node : restored_logs) fill_disk_without_ballast(*node);
  start_nodes(get_other_nodes(running_nodes), 2s);
  get_world().run_for(120s);
  for (Process* node : restored_logs) {
    EXPECT_TRUE(has_bytes_in_directory(*node, "logs", kValue)) << node->get_name();
  }
}

using RelayedView = PartialRestore;

// The generation serves without a majority of the coordinators, but no controller confirms its
// view.
TEST_F(RelayedView, RestartedNodeTakesALaterGenerationThatServesWithoutAController) {
  Process& storage = *cluster->find_roles(RoleKind::storage).front();
  const GenerationId missed_generation = get_generation() + 1;
  storage.crash();
  for (size_t index = 0; index < 8; ++index) cluster->add_machine({kStatelessOnly});
  run_transactions(15s);
  ProcessList majority = cluster->find_roles(RoleKind::coordinator);
  majority.resize(majority.size() / 2 + 1);
  // The restarts move the transaction roles to other nodes.
  for (Process* node : majority) {
    node->restart();
    run_transactions(2s);
  }
  logs.front()->restart();
  run_transactions(2s);
  ASSERT_GE(get_generation(), missed_generation);
  for (Process* node : majority) node->crash();
  get_world().run_for(5s);
  storage.restart();
  get_world().run_for(5s);
  ASSERT_TRUE(cluster->set_value("key", "value").is_ok());
  EXPECT_GE(cluster->inspect().reports.at(get_node_id(storage)).newest_generation,
            missed_generation);
  for (Process* node : cluster->find_roles(RoleKind::storage)) {
    if (node != &storage) node->crash();
  }
  const Result<std::optional<Bytes>> value = cluster->get_value("key");
  EXPECT_TRUE(value.is_ok() && *value == "value");
}

}  // namespace
}  // namespace cirrus::simulator
