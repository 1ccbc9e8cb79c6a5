#include <gtest/gtest-spi.h>

#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class GrayFailure : public ClusterFixture {
 protected:
  void SetUp() override { start_cluster(); }

  // The fault stays, and the cluster must avoid it within 5 s and then start no more recoveries.
  void expect_stable_service() {
    const Duration outage = run_transactions(5s);
    RecordProperty("outage_milliseconds", static_cast<int>(outage / 1ms));
    RecordProperty("recovery_count", static_cast<int>(recovery_count));
    EXPECT_LT(outage, 5s);
    EXPECT_GE(recovery_count, 1);
    const size_t settled_recovery_count = recovery_count;
    EXPECT_LT(run_transactions(20s), 250ms);
    // The penalties of the faulty nodes expire within this time.
    get_world().run_for(120s);
    EXPECT_LT(run_transactions(1s), 250ms);
    EXPECT_EQ(recovery_count, settled_recovery_count);
    check_acknowledged_commits();
  }

  // Leaves `node` connected to the controller and the other coordinators only.
  void cut_off_from_peers(Process& node) {
    Process& controller = cluster->find_role(RoleKind::controller);
    ProcessList peers = get_other_nodes({&node, &controller});
    peers.push_back(&cluster->get_client());
    get_network().partition({&node}, peers);
  }
};

TEST_F(GrayFailure, HungLogDisk) {
  Process& log = find_worker(RoleKind::log);
  log.stall_disk(1000s);
  expect_stable_service();
  EXPECT_FALSE(has_role(log, RoleKind::log));
  EXPECT_TRUE(has_problem("slow disk"));
}

TEST_F(GrayFailure, SlowLogDisk) {
  Process& log = find_worker(RoleKind::log);
  log.get_device().slowdown = 1000;
  expect_stable_service();
  EXPECT_FALSE(has_role(log, RoleKind::log));
}

TEST_F(GrayFailure, HungOrSlowStorageDisk) {
  for (const bool is_hung : {true, false}) {
    start_cluster();
    cluster->add_machine({kStorageOnly});
    Process& storage = cluster->find_role(RoleKind::storage);
    if (is_hung) {
      storage.stall_disk(1000s);
    } else {
      storage.get_device().slowdown = 1000;
    }
    EXPECT_LT(run_transactions(5s), 5s);
    EXPECT_LT(run_transactions(60s), 250ms);
    EXPECT_EQ(recovery_count, 0);
    check_acknowledged_commits();
  }
}

TEST_F(GrayFailure, HungDiskOfTheControllerAndOfACoordinator) {
  cluster->add_machine({kStatelessOnly});
  Process& controller = cluster->find_role(RoleKind::controller);
  Process& coordinator = find_worker(RoleKind::coordinator);
  controller.stall_disk(1000s);
  coordinator.stall_disk(1000s);
  find_worker(RoleKind::log).crash();
  expect_stable_service();
  EXPECT_FALSE(has_role(controller, RoleKind::coordinator));
  EXPECT_FALSE(has_role(coordinator, RoleKind::coordinator));
}

TEST_F(GrayFailure, MachineThatCanOnlySendOrOnlyReceive) {
  for (const RoleKind role : {RoleKind::controller, RoleKind::log, RoleKind::sequencer}) {
    for (const bool can_send : {true, false}) {
      SCOPED_TRACE(fmt::format("{}, can_send {}", get_role_name(role), can_send));
      start_cluster();
      const ProcessList nodes = cluster->get_machine(cluster->find_role(role)).nodes;
      ProcessList peers = get_other_nodes(nodes);
      peers.push_back(&cluster->get_client());
      get_network().partition_one_way(can_send ? peers : nodes, can_send ? nodes : peers);
      expect_stable_service();
    }
  }
}

TEST_F(GrayFailure, LogThatOnlyTheControllerCanReach) {
  Process& log = find_worker(RoleKind::log);
  cut_off_from_peers(log);
  expect_stable_service();
  EXPECT_FALSE(has_role(log, RoleKind::log));
}

TEST_F(GrayFailure, SequencerThatOnlyTheControllerCanReach) {
  cut_off_from_peers(find_worker(RoleKind::sequencer));
  expect_stable_service();
}

TEST_F(GrayFailure, ResolverThatOnlyTheControllerCanReach) {
  cut_off_from_peers(find_worker(RoleKind::resolver));
  expect_stable_service();
}

TEST_F(GrayFailure, CommitProxyThatOnlyTheControllerCanReach) {
  cut_off_from_peers(find_worker(RoleKind::commit_proxy));
  expect_stable_service();
}

TEST_F(GrayFailure, StorageNodeThatOnlyTheControllerCanReach) {
  cluster->add_machine({kStorageOnly});
  Process& storage = cluster->find_role(RoleKind::storage);
  cut_off_from_peers(storage);
  EXPECT_LT(run_transactions(12s), 5s);
  EXPECT_TRUE(has_problem("cannot follow the logs"));
  get_world().run_for(45s);
  const ClusterStatus status = fetch_status();
  EXPECT_TRUE(status.is_fully_replicated);
  for (const TeamStatus& team : status.controller->teams) {
    for (const TeamMember& member : team.team.members)
      EXPECT_NE(member.node.address, storage.get_address());
  }
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(GrayFailure, OneWayPartitionFromCommitProxyToLog) {
  get_network().partition_one_way({&cluster->find_role(RoleKind::commit_proxy)},
                                  {&find_worker(RoleKind::log)});
  expect_stable_service();
}

TEST_F(GrayFailure, OneWayPartitionFromLogToSequencer) {
  get_network().partition_one_way({&find_worker(RoleKind::log)},
                                  {&cluster->find_role(RoleKind::sequencer)});
  expect_stable_service();
}

TEST_F(GrayFailure, OneWayPartitionOnThePathFromCommitProxyToResolver) {
  for (const auto& [sender, receiver] : {std::pair(RoleKind::commit_proxy, RoleKind::sequencer),
                                         std::pair(RoleKind::sequencer, RoleKind::resolver)}) {
    start_cluster({.configuration = {.commit_proxy_count = 2, .resolver_count = 2}});
    get_network().partition_one_way(cluster->find_roles(sender),
                                    {cluster->find_roles(receiver).back()});
    expect_stable_service();
  }
}

// One of the logs streams metadata to the proxy's node, so that connection is never silent.
TEST_F(GrayFailure, ReadVersionProxyThatCannotReachALog) {
  for (size_t index = 0; index < 3; ++index) {
    start_cluster();
    get_network().partition_one_way({&cluster->find_role(RoleKind::read_version_proxy)},
                                    {cluster->find_roles(RoleKind::log)[index]});
    EXPECT_LT(run_transactions(5s), 5s);
    EXPECT_LT(run_transactions(20s), 250ms);
  }
}

TEST_F(GrayFailure, ControllerThatCannotReachTheLogs) {
  ProcessList log_nodes;
  for (const Machine& machine : cluster->get_machines()) log_nodes.push_back(machine.nodes[1]);
  get_network().partition({&cluster->find_role(RoleKind::controller)}, log_nodes);
  expect_stable_service();
}

TEST_F(GrayFailure, LogToWhichTheControllerCannotConnectIsReplaced) {
  ClusterOptions options;
  options.world.network.has_retransmission_backoff = true;
  options.machines.assign(9, {kStatelessOnly});
  options.machines.resize(13, {kLogOnly, kStorageOnly});
  start_cluster(std::move(options));
  Process& log = cluster->find_role(RoleKind::log);
  get_network().block_connections({&cluster->find_role(RoleKind::controller)}, {&log});
  EXPECT_LT(run_transactions(50s), 1s);
  EXPECT_EQ(recovery_count, 0);
  EXPECT_LT(run_transactions(100s), 1s);
  EXPECT_EQ(recovery_count, 1);
  EXPECT_EQ(std::ranges::count(cluster->find_roles(RoleKind::log), &log), 0);
  check_acknowledged_commits();
}

TEST_F(GrayFailure, LogToWhichTheControllerCannotConnectStaysWithoutASpare) {
  ClusterOptions options;
  options.world.network.has_retransmission_backoff = true;
  options.machines.assign(9, {kStatelessOnly});
  options.machines.resize(12, {kLogOnly, kStorageOnly});
  start_cluster(std::move(options));
  get_network().block_connections({&cluster->find_role(RoleKind::controller)},
                                  {&cluster->find_role(RoleKind::log)});
  EXPECT_LT(run_transactions(150s), 1s);
  EXPECT_EQ(recovery_count, 0);
}

// The reports of the failed coordinator keep arriving after its replacement has registered.
TEST_F(GrayFailure, DelayedReportsOfADeadCoordinatorDoNotEnlargeTheSet) {
  start_cluster({.machines = std::vector<MachineLayout>(4, {kAnyRole}),
                 .coordinator_count = 4,
                 .configuration = {.spare_storage_count = 0}});
  run_transactions(10s);
  ASSERT_EQ(cluster->inspect().view->state.coordinators.size(), 4);
  Process& controller = cluster->find_role(RoleKind::controller);
  ProcessList nodes = get_other_nodes({&controller});
  const auto has_log = [&](const Process* node) { return has_role(*node, RoleKind::log); };
  Process& node = **std::ranges::min_element(nodes, {}, has_log);
  for (int step = 1; step <= 8; ++step) {
    get_network().delay_traffic(node, controller, step * 100ms);
    get_world().run_for(200ms);
  }
  node.pause();
  cluster->add_machine({kAnyRole});
  run_transactions(30s);
  EXPECT_EQ(cluster->inspect().view->state.coordinators.size(), 4);
}

using GrayFailureKnownIssue = GrayFailure;

Task<Status> write_value(Transaction& transaction) {
  transaction.set("key", "value");
  co_return Status();
}

Task<> commit_until_success(Database& database, bool& has_committed) {
  const Status status =
      co_await run_transaction(database, database.get_default_tenant(), write_value);
  has_committed = status.is_ok();
}

// The connections that the machine has already accepted keep working, so no link check fails.
TEST_F(GrayFailureKnownIssue, CommitProxyThatDropsNewConnectionsStays) {
  Process& proxy = cluster->find_role(RoleKind::commit_proxy);
  Process& client = get_world().add_process("new-client");
  get_network().block_connections({&client}, {&proxy});
  Database& database = cluster->open_database(client);
  bool has_committed = false;
  client.spawn(commit_until_success(database, has_committed));
  run_transactions(30s);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(has_committed), "has_committed");
}

// An idle disk shows no stall, so only the recruitment reveals that it hangs.
// The heartbeats and the election use other connections.
TEST_F(GrayFailure, NewControllerThatCannotConnectToTheLogs) {
  ClusterOptions options;
  options.machines.assign(5, {kStatelessOnly});
  options.machines.resize(9, {{.stateless = false, .log = true, .storage = true}});
  start_cluster(std::move(options));
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  call_on_event("controller_elected", "",
                [&](Process& node) { get_network().block_connections({&node}, logs); });
  Process& sequencer = cluster->find_role(RoleKind::sequencer);
  cluster->find_role(RoleKind::controller).crash();
  if (sequencer.is_running()) sequencer.crash();
  EXPECT_LT(run_transactions(5s), 5s);
}

// Each interruption ends a generation, although the controller's own connections work.
TEST_F(GrayFailure, ControllerWhoseIncomingConnectionsStall) {
  Process& controller = cluster->find_role(RoleKind::controller);
  ProcessList peers = cluster->get_nodes();
  std::erase(peers, &controller);
  for (int count = 0; count < 3; ++count) {
    get_network().block_connections(peers, {&controller});
    get_world().run_for(1100ms);
    get_network().heal();
    get_world().run_for(100ms);
  }
  EXPECT_LT(run_transactions(1s), 1s);
  EXPECT_FALSE(has_role(controller, RoleKind::controller));
}

TEST_F(GrayFailure, RecruitsThatNeverAnswer) {
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  ProcessList spares;
  for (const Machine& machine : cluster->get_machines()) {
    if (std::ranges::count(logs, machine.nodes[1]) == 0) spares.push_back(machine.nodes[1]);
  }
  call_on_event("recovery_started", "", [&](Process& /*controller*/) {
    for (Process* spare : spares) spare->stall_disk(1000s);
  });
  call_on_event("recovery_attempt_failed", "phase recruit", [&](Process& /*controller*/) {
    const Machine& machine = cluster->add_machine({kLogOnly});
    spares.push_back(machine.nodes[0]);
  });
  logs[0]->crash();
  expect_stable_service();
  EXPECT_TRUE(has_role(*spares.back(), RoleKind::log));
}

TEST_F(GrayFailure, NoOptionalRecoveryWhileTheRegisterIsUnwritable) {
  for (Process* node : cluster->find_roles(RoleKind::coordinator)) node->stall_disk(1000s);
  find_worker(RoleKind::log).get_device().slowdown = 1000;
  EXPECT_LT(run_transactions(20s), 5s);
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(GrayFailure, PermanentFaultIsRetriedEverMoreRarely) {
  cut_off_from_peers(find_worker(RoleKind::commit_proxy));
  get_world().run_for(300s);
  EXPECT_LE(recovery_count, 8);
  EXPECT_LT(run_transactions(1s), 5s);
}

}  // namespace
}  // namespace cirrus::simulator
