#include "cluster/status/replica_verifier.h"
#include "cluster/status/stop_conditions.h"
#include "roles/distributor/distributor.h"
#include "runtime/disk_space.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class Operations : public ClusterFixture {
 protected:
  std::vector<NodeId> get_node_ids(const ProcessList& nodes) {
    std::vector<NodeId> ids;
    for (const Process* node : nodes) ids.push_back(get_node_id(*node));
    return ids;
  }

  bool is_drained(const std::vector<NodeId>& nodes) {
    cluster->inspect();
    const ClusterStatus status = fetch_status();
    return std::ranges::all_of(
        nodes, [&](NodeId node) { return find_drain_blockers(status, node).empty(); });
  }

  // Opens a session with `report` and closes it after the first view.
  Task<bool> register_temporarily(Address controller, NodeReport report) {
    rpc::Stream<ClusterView> views = cluster->get_transport().open_stream(
        {controller, kControllerService}, RegisterNodeRequest{std::move(report)});
    const Result<ClusterView> view = co_await views.read_next();
    co_return view.is_ok();
  }

  VerifyReport verify_cluster() {
    const VerifyOptions options{.chunk_bytes = 500, .range_timeout = 5s};
    return *cluster->run(
        verify_replicas(cluster->get_transport(), cluster->get_cluster_file(), options), 600s);
  }
};

TEST_F(Operations, StatusReportsHealthAndMissingReplicas) {
  start_cluster();
  ClusterStatus status = fetch_status();
  EXPECT_TRUE(status.is_available && status.is_fully_replicated);
  EXPECT_EQ(status.problems, std::vector<std::string>());
  EXPECT_EQ(status.nodes.size(), cluster->get_nodes().size());

  Process& storage = cluster->find_role(RoleKind::storage);
  storage.crash();
  status = fetch_status();
  EXPECT_TRUE(status.is_available);
  EXPECT_FALSE(status.is_fully_replicated);
  EXPECT_TRUE(has_problem("2 of 3 replicas: " + storage.get_address().to_string() + " is down"));
}

TEST_F(Operations, NodeRegistersAgainAfterADelayedRegistrationReplacesItsSession) {
  start_cluster();
  const NodeId node = get_node_id(find_worker(RoleKind::storage));
  const auto fetch_node_status = [&] {
    const std::vector<NodeStatus> nodes = call_controller(ListNodesRequest{})->nodes;
    return *std::ranges::find(nodes, node, [](const auto& each) { return each.report.node.id; });
  };
  const NodeReport report = fetch_node_status().report;
  const Address controller = fetch_status().controller.value().address;
  ASSERT_TRUE(cluster->run(register_temporarily(controller, report)));
  get_world().run_for(2s);
  EXPECT_TRUE(fetch_node_status().is_alive);
}

TEST_F(Operations, StatusAnswersWithoutAController) {
  start_cluster();
  const GenerationId generation = fetch_status().get_generation();
  const ProcessList coordinators = cluster->find_roles(RoleKind::coordinator);
  for (size_t index = 0; index < 4; ++index) coordinators[index]->crash();
  get_world().run_for(5s);
  const ClusterStatus status = fetch_status();
  EXPECT_FALSE(status.is_available);
  EXPECT_FALSE(status.controller);
  EXPECT_EQ(status.get_generation(), generation);
  EXPECT_TRUE(has_problem(coordinators[0]->get_address().to_string() + " is down"));
}

TEST_F(Operations, RoleCountsChangeOnALiveCluster) {
  start_cluster();
  ASSERT_TRUE(configure({.commit_proxy_count = 3,
                         .read_version_proxy_count = 2,
                         .resolver_count = 2,
                         .log_group_count = 2})
                  .is_ok());
  EXPECT_LT(run_transactions(5s), 250ms);
  EXPECT_EQ(cluster->find_roles(RoleKind::commit_proxy).size(), 3);
  EXPECT_EQ(cluster->find_roles(RoleKind::read_version_proxy).size(), 2);
  EXPECT_EQ(cluster->find_roles(RoleKind::log).size(), 6);
  EXPECT_EQ(recovery_count, 1);

  ASSERT_TRUE(configure({.commit_proxy_count = 0,
                         .read_version_proxy_count = 0,
                         .resolver_count = 0,
                         .log_group_count = 0})
                  .is_ok());
  EXPECT_LT(run_transactions(5s), 250ms);
  EXPECT_EQ(cluster->find_roles(RoleKind::commit_proxy).size(), 1);
  EXPECT_EQ(cluster->find_roles(RoleKind::log).size(), 3);
  check_acknowledged_commits();
}

TEST_F(Operations, DeadCoordinatorIsReplacedWithoutARecovery) {
  ClusterOptions options{
      .machines = std::vector<MachineLayout>(6, {kStorageOnly, kStatelessOnly, kLogOnly})};
  start_cluster(options);
  Process& coordinator = cluster->find_role(RoleKind::coordinator);
  coordinator.crash();
  EXPECT_LT(run_transactions(12s), 250ms);
  EXPECT_FALSE(has_role(coordinator, RoleKind::coordinator));
  EXPECT_EQ(cluster->find_roles(RoleKind::coordinator).size(), 5);
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(Operations, FullReplicationAwaitsTheCoordinatorsOfNewZones) {
  const MachineLayout layout{kStatelessOnly, kLogOnly, kStorageOnly};
  start_cluster({.machines = std::vector<MachineLayout>(3, layout), .coordinator_count = 3});
  cluster->add_machine(layout);
  cluster->add_machine(layout);
  const Duration deadline = get_world().get_time() + 30s;
  ClusterStatus status;
  while (status.nodes.size() < 5 * layout.size() || !status.is_fully_replicated) {
    ASSERT_LT(get_world().get_time(), deadline);
    status = fetch_status();
  }
  EXPECT_EQ(status.view.value().state.coordinators.size(), 5);
}

class LowLogSpace : public Operations {
 protected:
  Process& start_cluster_and_find_log() {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
         .coordinator_count = 3});
    return cluster->find_role(RoleKind::log);
  }

  // The ballast file was sized for a larger disk.
  static void add_foreign_file(Process& log) {
    log.get_device().image.remove(kBallastFileName);
    log.get_device().capacity_bytes = 40 * kMebibyte;
    SimulatedFileSystem file_system(log.get_device());
    ASSERT_TRUE(
        (*file_system.open_file("filler", OpenMode::truncate))->resize(38 * kMebibyte).is_ok());
  }

  void check_growth_is_refused_until_log_moves(Process& log) {
    get_world().run_for(3s);
    EXPECT_TRUE(has_problem("A log is low on space"));
    EXPECT_TRUE(cluster->set_value("growth", "value").has_error(ErrorCode::disk_full));
    check_acknowledged_commits();

    cluster->add_machine({kLogOnly});
    get_world().run_for(3s);
    EXPECT_FALSE(has_role(log, RoleKind::log));
    EXPECT_LT(run_transactions(1s), 250ms);
  }
};

// A foreign file takes 95% of the disk, so trimming cannot end the condition.
TEST_F(LowLogSpace, LogMovesFromADiskWithAForeignFile) {
  Process& log = start_cluster_and_find_log();
  add_foreign_file(log);
  check_growth_is_refused_until_log_moves(log);
}

// The node's own files take 95% of the disk, and the rest is smaller than any segment.
TEST_F(LowLogSpace, LogMovesFromADiskWithoutSpaceForASegment) {
  Process& log = start_cluster_and_find_log();
  log.get_device().image.remove(kBallastFileName);
  log.get_device().capacity_bytes = log.get_device().image.get_used_bytes() * 21 / 20;
  check_growth_is_refused_until_log_moves(log);
}

TEST_F(LowLogSpace, RecoveryReadsAndStatusWorkWhileEveryLogDiskIsLow) {
  start_cluster_and_find_log();
  for (Process* log : cluster->find_roles(RoleKind::log)) add_foreign_file(*log);
  get_world().run_for(3s);
  find_worker(RoleKind::log).restart();
  get_world().run_for(3s);
  EXPECT_EQ(recovery_count, 1);
  EXPECT_TRUE(has_problem("A log is low on space"));
  EXPECT_TRUE(cluster->set_value("growth", "value").has_error(ErrorCode::disk_full));
  check_acknowledged_commits();
}

TEST_F(Operations, DrainWithoutAReplacementBlocksAndCanBeUndone) {
  start_cluster({.machines = std::vector<MachineLayout>(3, {kAnyRole}), .coordinator_count = 3});
  const std::vector<NodeId> nodes = get_node_ids(cluster->get_machines()[0].nodes);
  ASSERT_TRUE(configure({.nodes_to_drain = nodes}).is_ok());
  EXPECT_FALSE(run_transactions_until([&] { return is_drained(nodes); }, 10s));
  EXPECT_TRUE(fetch_status().is_fully_replicated);
  const Result<ClusterConfiguration> configuration = configure({.nodes_to_undrain = nodes});
  EXPECT_TRUE(configuration.is_ok() && configuration->drained_nodes.empty());
}

TEST_F(Operations, DelayedUndrainDoesNotUndoALaterDrain) {
  start_cluster({.machines = std::vector<MachineLayout>(3, {kAnyRole}), .coordinator_count = 3});
  const std::vector<NodeId> nodes = get_node_ids(cluster->get_machines()[0].nodes);
  const ConfigureRequest duplicate{.nodes_to_undrain = nodes};
  ASSERT_TRUE(call_controller(duplicate).is_ok());
  EXPECT_TRUE(call_controller(duplicate).is_ok());
  const Result<ClusterConfiguration> drained = configure({.nodes_to_drain = nodes});
  ASSERT_TRUE(drained.is_ok());
  EXPECT_TRUE(call_controller(duplicate).has_error(ErrorCode::not_committed));

  // The request of an interrupted command arrives after a repeated drain, at a new controller.
  const ConfigureRequest delayed{.nodes_to_undrain = nodes,
                                 .configuration_version = drained->version};
  ASSERT_TRUE(configure({.nodes_to_drain = nodes}).is_ok());
  cluster->find_role(RoleKind::controller).restart();
  get_world().run_for(5s);
  EXPECT_TRUE(call_controller(delayed).has_error(ErrorCode::not_committed));
  EXPECT_EQ(configure({})->drained_nodes, nodes);
}

TEST_F(Operations, EveryMachineCanBeDrainedAndWiped) {
  start_cluster();
  const size_t machine_count = cluster->get_machines().size();
  for (size_t index = 0; index < machine_count; ++index) {
    const Machine old_machine = cluster->get_machines()[index];
    cluster->add_machine(old_machine.layout);
    const std::vector<NodeId> nodes = get_node_ids(old_machine.nodes);
    ASSERT_TRUE(configure({.nodes_to_drain = nodes}).is_ok());
    ASSERT_TRUE(run_transactions_until([&] { return is_drained(nodes); }, 60s)) << index;
    for (Process* node : old_machine.nodes) {
      node->lose_power();
      node->wipe_disk();
    }
    EXPECT_LT(run_transactions(1500ms), 250ms);
    EXPECT_TRUE(cluster->wait_until_fully_replicated(10s).is_ok());
  }
  check_acknowledged_commits();
  EXPECT_TRUE(verify_cluster().is_clean());
}

TEST_F(Operations, MemberThatCannotFollowTheLogsIsNoReplica) {
  start_cluster(
      {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
       .coordinator_count = 3});
  get_network().partition({&cluster->find_role(RoleKind::storage)},
                          cluster->find_roles(RoleKind::log));
  run_transactions(5s);
  EXPECT_FALSE(fetch_status().is_fully_replicated);
  EXPECT_TRUE(has_problem("versions behind"));

  get_network().heal();
  run_transactions(5s);
  EXPECT_TRUE(fetch_status().is_fully_replicated);
}

TEST_F(Operations, MemberWithAHungDiskIsNoReplica) {
  start_cluster(
      {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
       .coordinator_count = 3});
  cluster->find_role(RoleKind::storage).stall_disk(1000s);
  run_transactions(20s);
  const ClusterStatus status = fetch_status();
  EXPECT_TRUE(status.is_available);
  EXPECT_FALSE(status.is_fully_replicated);
}

TEST_F(Operations, MetadataVersionIsRemovedWithItsTenant) {
  start_cluster();
  Database& database = cluster->get_database();
  ASSERT_TRUE(cluster->run(database.create_tenant("shop")).is_ok());
  Transaction transaction(database, database.open_tenant("shop"));
  transaction.apply_atomic(MutationType::set_versionstamped_value, kMetadataVersionKey,
                           Bytes(14, '\0'));
  ASSERT_TRUE(cluster->run(transaction.commit()).is_ok());
  const uint64_t row_count = verify_cluster().row_count;

  ASSERT_TRUE(cluster->run(database.delete_tenant("shop")).is_ok());
  EXPECT_EQ(verify_cluster().row_count, row_count - 1);
}

// Two runs of one seed have equal identities and versions, so a disk of one fits into the other.
TEST_F(Operations, VerifyFindsAReplicaWithAnotherValue) {
  const auto store_value = [&](Bytes value) {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
         .coordinator_count = 3});
    EXPECT_TRUE(cluster->set_value("key", std::move(value)).is_ok());
    get_world().run_for(30s);
    Process& storage = cluster->find_role(RoleKind::storage);
    storage.crash();
    return &storage;
  };
  const DiskImage other_disk = store_value("1")->snapshot_disk();
  Process& storage = *store_value("2");
  storage.restore_disk(other_disk);
  storage.restart();
  const VerifyReport report = verify_cluster();
  EXPECT_EQ(report.mismatches.size(), 1);
  EXPECT_TRUE(report.unverified_ranges.empty());
}

TEST_F(Operations, VerifyCountsRowsAndNamesAnUnreachableReplica) {
  ClusterOptions options;
  options.roles.distributor->failure_timeout = 1000s;
  start_cluster(options);
  run_transactions(1s);
  const VerifyReport report = verify_cluster();
  EXPECT_TRUE(report.is_clean());
  EXPECT_GE(report.row_count, commit_count);

  Process& storage = cluster->find_role(RoleKind::storage);
  storage.crash();
  const std::vector<std::string> unverified_ranges = verify_cluster().unverified_ranges;
  ASSERT_FALSE(unverified_ranges.empty());
  EXPECT_NE(unverified_ranges[0].find(storage.get_address().to_string()), std::string::npos);
}

}  // namespace
}  // namespace cirrus::simulator
