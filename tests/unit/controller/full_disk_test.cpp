#include <fmt/ranges.h>

#include "runtime/disk_space.h"
#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"
#include "unit/quarantined_files.h"

namespace cirrus::simulator {
namespace {

Task<Status> clear_key(Database& database, Bytes key) {
  Transaction transaction(database);
  while (true) {
    transaction.clear(key);
    const Status status = co_await transaction.commit();
    if (status.is_ok()) co_return status;
    const Status retry = co_await transaction.on_error(status.get_error());
    CIRRUS_CO_RETURN_IF_ERROR(retry);
  }
}

Task<Status> commit_rows(Database& database, int row_count) {
  Transaction transaction(database);
  for (int index = 0; index < row_count; ++index) {
    transaction.set(fmt::format("row/{}", index), Bytes(90'000, 'v'));
  }
  co_return co_await transaction.commit();
}

// Commits new rows without a pause, whatever the errors, and counts those of disk_full.
Task<> write_rows(Database& database, uint64_t seed, size_t& refusal_count) {
  Random random(seed);
  while (true) {
    Transaction transaction(database);
    const Bytes key = random.draw_bytes(8);
    transaction.set(key, Bytes(90'000, 'v'));
    const Status status = co_await transaction.commit();
    if (status.has_error(ErrorCode::disk_full)) ++refusal_count;
    if (!status.is_ok()) co_await sleep_for(200ms);
  }
}

class FullDisk : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterOptions options{
        .machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
        .coordinator_count = 3};
    options.engine = engine;
    start_cluster(options);
    get_world().get_trace().add_observer([this](const TraceEvent& event) {
      EXPECT_NE(event.name, Process::kExitEvent) << event.message;
      if (event.name == "write_awaits_space") ++blocked_write_count;
    });
    run_transactions(2s);
  }

  void TearDown() override { cluster.reset(); }

  void fill_disks() {
    for (Process* node : cluster->get_nodes()) {
      node->get_device().capacity_bytes = node->get_device().image.get_used_bytes();
    }
  }

  void restart_nodes() {
    for (Process* node : cluster->get_nodes()) node->crash();
    for (Process* node : cluster->get_nodes()) node->restart();
  }

  void check_growth_resumes() {
    for (Process* node : cluster->get_nodes()) {
      node->get_device().capacity_bytes = DiskDevice::kDefaultCapacityBytes;
    }
    get_world().run_for(10s);
    EXPECT_TRUE(cluster->set_value("growth", "value").is_ok());
    check_acknowledged_commits();
  }

  EngineKind engine = EngineKind::model;
  size_t blocked_write_count = 0;
  size_t refusal_count = 0;
};

class FullEngineDisk : public FullDisk, public testing::WithParamInterface<EngineKind> {
 protected:
  FullEngineDisk() { engine = GetParam(); }
};

INSTANTIATE_TEST_SUITE_P(Engines, FullEngineDisk,
                         testing::Values(EngineKind::native, EngineKind::rocksdb));

TEST_F(FullDisk, ReadsClearsAndRecoveryWorkWithoutFreeBytes) {
  ASSERT_TRUE(cluster->set_value("cleared", "value").is_ok());
  fill_disks();
  restart_nodes();
  get_world().run_for(5s);
  check_acknowledged_commits();
  EXPECT_TRUE(cluster->run(clear_key(cluster->get_database(), "cleared")).is_ok());
  EXPECT_EQ(*cluster->get_value("cleared"), std::nullopt);
  EXPECT_TRUE(cluster->set_value("growth", "value").has_error(ErrorCode::disk_full));
  EXPECT_TRUE(has_problem("low on space"));
  EXPECT_EQ(blocked_write_count, 0);
  check_growth_resumes();
}

// The empty batches of this hour are larger than the ballast.
TEST_F(FullDisk, IdleClusterDoesNotExhaustItsBallast) {
  fill_disks();
  get_world().run_for(1h);
  check_acknowledged_commits();
  EXPECT_EQ(blocked_write_count, 0);
}

TEST_F(FullDisk, NodesWithoutBallastWaitForSpace) {
  for (Process* node : cluster->get_nodes()) node->get_device().image.remove(kBallastFileName);
  fill_disks();
  find_worker(RoleKind::log).restart();
  get_world().run_for(10s);
  restart_nodes();
  get_world().run_for(10s);
  EXPECT_GT(blocked_write_count, 0);
  check_growth_resumes();
  for (Process* node : cluster->get_nodes()) {
    EXPECT_NE(node->get_device().image.find(kBallastFileName), nullptr);
  }
}

// As without free inodes, the creation of a log fails although the disk reports free bytes.
TEST_F(FullDisk, DrainRetriesANodeThatCannotCreateALogWithBackoff) {
  Process& drained_node = find_worker(RoleKind::log);
  Process& added_node = *cluster->add_machine({kLogOnly}).nodes[0];
  run_transactions(20s);
  ASSERT_FALSE(has_role(added_node, RoleKind::log));
  added_node.get_device().is_full_at_directory_sync = [] { return true; };
  const size_t initial_recovery_count = recovery_count;
  ASSERT_TRUE(configure({.nodes_to_drain = {get_node_id(drained_node)}}).is_ok());
  run_transactions(60s);
  EXPECT_GT(blocked_write_count, 0);
  EXPECT_LE(recovery_count - initial_recovery_count, 2);
  added_node.get_device().is_full_at_directory_sync = {};
  EXPECT_TRUE(run_transactions_until([&] { return has_role(added_node, RoleKind::log); }, 60s));
}

// Without its ballast, a stopped log node has space for a new log only after it has deleted the
// retired one. The recovery needs that node.
class RetiredLogOnFullDisk : public FullDisk {
 protected:
  void SetUp() override {
    FullDisk::SetUp();
    const ProcessList logs = cluster->find_roles(RoleKind::log);
    full_node = logs[0];
    ASSERT_TRUE(cluster->run(commit_rows(cluster->get_database(), 50)).is_ok());
    full_node->crash();
    cluster->add_machine({kLogOnly});
    run_transactions(30s);
    ASSERT_TRUE(fetch_status().is_fully_replicated);

    DiskDevice& device = full_node->get_device();
    device.image.remove(kBallastFileName);
    device.capacity_bytes = device.image.get_used_bytes();
    logs[1]->crash();
    get_world().run_for(1s);
    ASSERT_FALSE(fetch_status().is_available);
  }

  void check_recovery(Duration timeout) {
    get_world().run_for(timeout);
    ASSERT_TRUE(fetch_status().is_available);
    check_growth_resumes();
  }

  // No node has a view afterwards. The failed log node stays down, so the recovery needs force.
  void restart_nodes_and_force_recovery() {
    ProcessList nodes = cluster->get_nodes();
    std::erase_if(nodes, [&](Process* node) { return node != full_node && !node->is_running(); });
    for (Process* node : nodes) node->crash();
    for (Process* node : nodes) node->restart();
    get_world().run_for(10s);
    ASSERT_EQ(fetch_status().controller.value().recovery.phase, RecoveryPhase::fence);
    ASSERT_TRUE(cluster->run(force_recovery(*cluster, false)).is_ok());
  }

  Process* full_node = nullptr;
};

TEST_F(RetiredLogOnFullDisk, IsDeletedForABlockedRecovery) {
  full_node->restart();
  check_recovery(2s);
}

TEST_F(RetiredLogOnFullDisk, IsDeletedForAForcedRecovery) {
  for (Process* node : cluster->find_roles(RoleKind::log)) {
    if (node->is_running()) node->restart();
  }
  get_world().run_for(10s);
  full_node->restart();
  get_world().run_for(5s);
  ASSERT_EQ(fetch_status().controller.value().recovery.phase, RecoveryPhase::fence);
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, false)).is_ok());
  check_recovery(30s);
}

// The recruitment request of a controller of an earlier build has no register state.
TEST_F(RetiredLogOnFullDisk, NodeGetsAViewFromAPeerDuringAForcedRecovery) {
  const ProcessList members = cluster->find_roles(RoleKind::storage);
  for (Process* node : cluster->find_roles(RoleKind::log)) {
    if (node->is_running()) node->restart();
  }
  get_world().run_for(10s);
  get_network().partition(members, {full_node});
  full_node->restart();
  get_world().run_for(5s);
  ASSERT_TRUE(cluster->run(force_recovery(*cluster, false)).is_ok());
  get_world().run_for(3s);
  ASSERT_EQ(fetch_status().controller.value().recovery.phase, RecoveryPhase::recruit);
  const NodeId id = get_node_id(*full_node);
  EXPECT_FALSE(fetch_status().find_node(id)->report.lacks_metadata);
}

// The first controller resigns after 3 s.
TEST_F(RetiredLogOnFullDisk, IsDeletedForTheRecoveryOfANewController) {
  get_world().run_for(10s);
  full_node->restart();
  check_recovery(2s);
}

// The node already reaches the controller when the logs of the last generation return.
TEST_F(RetiredLogOnFullDisk, IsDeletedWhenTheLastLogsReturn) {
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  for (Process* node : logs) node->crash();
  get_world().run_for(10s);
  full_node->restart();
  get_world().run_for(3s);
  for (Process* node : logs) node->restart();
  check_recovery(5s);
}

// The members confirm the retirement from their disks, while no generation runs.
TEST_F(RetiredLogOnFullDisk, IsDeletedAfterARestartOfStorage) {
  for (Process* node : cluster->find_roles(RoleKind::storage)) node->restart();
  full_node->restart();
  check_recovery(5s);
}

TEST_F(RetiredLogOnFullDisk, IsDeletedAfterARestartOfAllNodes) {
  ASSERT_NO_FATAL_FAILURE(restart_nodes_and_force_recovery());
  check_recovery(30s);
}

TEST_F(RetiredLogOnFullDisk, IsKeptAfterARestartOfAllNodesWhileStorageIsUnreachable) {
  const ProcessList members = cluster->find_roles(RoleKind::storage);
  call_on_event("recovery_forced", "",
                [&](Process& /*controller*/) { get_network().partition(members, {full_node}); });
  ASSERT_NO_FATAL_FAILURE(restart_nodes_and_force_recovery());
  get_world().run_for(30s);
  EXPECT_TRUE(has_bytes_in_directory(*full_node, "logs", "row/0"));
  EXPECT_TRUE(has_problem("keeps a retired log that team"));
  get_network().heal();
  check_recovery(30s);
}

// The node cannot tell storage that is down from storage that will return with restored disks.
class UnconfirmedLogOnFullDisk : public RetiredLogOnFullDisk {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(RetiredLogOnFullDisk::SetUp());
    members = cluster->find_roles(RoleKind::storage);
    for (Process* node : members) node->crash();
    full_node->restart();
    // The recruitment's timeout reaches its maximum in this time.
    for (int step = 0; step < 50; ++step) {
      get_world().run_for(3s);
      ASSERT_TRUE(has_retired_log());
      // Each new attempt passes the earlier phases in about 2 ms.
      ClusterStatus status = fetch_status();
      if (status.controller.value().recovery.phase != RecoveryPhase::recruit) {
        get_world().run_for(10ms);
        status = fetch_status();
      }
      ASSERT_EQ(status.controller.value().recovery.phase, RecoveryPhase::recruit);
      const std::string problems = fmt::format("{}", fmt::join(status.problems, "\n"));
      ASSERT_NE(problems.find(
                    fmt::format("disk space for the log on {}; free space there, or add a log node",
                                full_node->get_address().to_string())),
                std::string::npos);
      ASSERT_NE(problems.find("keeps a retired log that team"), std::string::npos);
    }
  }

  bool has_retired_log() const { return has_bytes_in_directory(*full_node, "logs", "row/0"); }

  RecoveryPhase get_recovery_phase() { return fetch_status().controller.value().recovery.phase; }

  void check_recovery_without_storage() {
    get_world().run_for(3s);
    ASSERT_EQ(get_recovery_phase(), RecoveryPhase::complete);
    const auto initial_recovery_count = recovery_count;
    get_world().run_for(20s);
    EXPECT_EQ(recovery_count, initial_recovery_count);
    EXPECT_TRUE(has_retired_log());
    for (Process* node : members) node->restart();
    check_recovery(5s);
    EXPECT_FALSE(has_retired_log());
  }

  ProcessList members;
};

TEST_F(UnconfirmedLogOnFullDisk, RecoveryEndsOnceAMemberStarts) {
  members.back()->restart();
  get_world().run_for(5s);
  EXPECT_EQ(get_recovery_phase(), RecoveryPhase::complete);
  EXPECT_FALSE(has_retired_log());
  for (Process* node : members) node->restart();
  check_recovery(5s);
}

TEST_F(UnconfirmedLogOnFullDisk, RecoveryEndsOnceAMemberStartsAtAnotherAddress) {
  cluster->copy_node(*members.back(), CopyKind::moved).restart();
  get_world().run_for(10s);
  EXPECT_EQ(get_recovery_phase(), RecoveryPhase::complete);
  EXPECT_FALSE(has_retired_log());
}

TEST_F(UnconfirmedLogOnFullDisk, RecoveryEndsOnceSpaceIsFreed) {
  full_node->get_device().capacity_bytes = DiskDevice::kDefaultCapacityBytes;
  check_recovery_without_storage();
}

TEST_F(UnconfirmedLogOnFullDisk, RecoveryEndsOnceALogNodeIsAdded) {
  cluster->add_machine({kLogOnly});
  check_recovery_without_storage();
}

// A slow disk is less fit than one that is low on space.
TEST_F(UnconfirmedLogOnFullDisk, LogOnASlowDiskDoesNotReturnToTheFullOne) {
  Process& added_node = *cluster->add_machine({kLogOnly}).nodes[0];
  get_world().run_for(3s);
  ASSERT_EQ(get_recovery_phase(), RecoveryPhase::complete);
  // The disk stays full after the deletion of the retired log.
  full_node->get_device().capacity_bytes = 100;
  for (Process* node : members) node->restart();
  run_transactions(10s);
  const size_t initial_recovery_count = recovery_count;
  added_node.get_device().slowdown = 1000;
  run_transactions(30s);
  ASSERT_TRUE(has_problem("slow disk"));
  EXPECT_EQ(recovery_count, initial_recovery_count);
}

// Each round lets the restart get further, so every directory sync of it fails at some point.
TEST_P(FullEngineDisk, LackOfSpaceAtADirectorySyncEndsNoNode) {
  for (int success_count = 0; success_count < 20; ++success_count) {
    for (Process* node : cluster->get_nodes()) {
      node->get_device().is_full_at_directory_sync = [remaining_count = success_count]() mutable {
        return --remaining_count < 0;
      };
    }
    restart_nodes();
    get_world().run_for(5s);
  }
  EXPECT_GT(blocked_write_count, 0);
  for (Process* node : cluster->get_nodes()) node->get_device().is_full_at_directory_sync = {};
  check_growth_resumes();
}

// The quota has room for small writes, so the ballast stays complete.
TEST_F(FullDisk, BatchBeyondAUserQuotaStopsGrowth) {
  for (Process* node : cluster->find_roles(RoleKind::storage)) {
    DiskDevice& device = node->get_device();
    device.capacity_bytes = device.image.get_used_bytes() + 3 * kMebibyte;
    device.is_capacity_hidden = true;
  }
  ASSERT_TRUE(cluster->run(commit_rows(cluster->get_database(), 50)).is_ok());
  get_world().run_for(15s);
  EXPECT_GT(blocked_write_count, 0);
  EXPECT_TRUE(cluster->set_value("growth", "value").has_error(ErrorCode::disk_full));
  EXPECT_TRUE(has_problem("low on space"));
  check_growth_resumes();
}

// The load fills these disks faster than a heartbeat could report it.
TEST_F(FullDisk, FastWritesWaitForTrimmingInsteadOfFillingTheLogs) {
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  for (Process* log : logs) log->get_device().capacity_bytes = 100 * kMebibyte;
  for (uint64_t seed = 0; seed < 64; ++seed) {
    cluster->get_client().spawn(write_rows(cluster->get_database(), seed, refusal_count));
  }
  uint64_t min_available_bytes = UINT64_MAX;
  for (int step = 0; step < 2000; ++step) {
    get_world().run_for(10ms);
    min_available_bytes =
        std::min(min_available_bytes, logs[0]->get_device().get_available_bytes());
  }
  EXPECT_LT(min_available_bytes, 60 * kMebibyte);
  EXPECT_GT(min_available_bytes, compute_disk_reserve(100 * kMebibyte));
  EXPECT_EQ(refusal_count, 0);
  EXPECT_EQ(recovery_count, 0);
}

}  // namespace
}  // namespace cirrus::simulator
