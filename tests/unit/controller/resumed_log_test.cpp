#include "cluster/register/register_client.h"
#include "protocol/coordinator_messages.h"
#include "protocol/log_messages.h"
#include "rpc/service.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// The simulator cannot restore the memory of a process. This answers a recovery as a log would
// whose machine has resumed from a snapshot at `version`.
struct ResumedLogNode {
  Task<> serve_requests(Runtime& runtime) {
    rpc::TransportOptions options;
    options.cluster_id = cluster_id;
    rpc::Transport transport(runtime, options);
    CIRRUS_ASSERT(transport.listen(log.node.address, log.node.address).is_ok());
    rpc::Service log_service(transport, log.service);
    log_service.add_handler(this, &ResumedLogNode::handle_fence);
    rpc::Service coordinator_service(transport, kCoordinatorService);
    coordinator_service.add_handler(this, &ResumedLogNode::handle_read_register);
    co_await sleep_forever();
  }

  Result<FenceReply> handle_fence(const FenceRequest& /*request*/) {
    return FenceReply{.durable_version = version, .known_committed_version = version};
  }

  Result<ReadRegisterReply> handle_read_register(const ReadRegisterRequest& /*request*/) {
    return ReadRegisterReply{.node = log.node};
  }

  std::string cluster_id;
  RoleInstance log;
  Version version = 0;
};

class ResumedLogMachine : public ClusterFixture {
 protected:
  void TearDown() override { cluster.reset(); }

  void start_with_one_log_group(ClusterOptions options) {
    options.configuration.log_group_count = 1;
    start_cluster(std::move(options));
    logs = cluster->find_roles(RoleKind::log);
    for (const Machine& machine : cluster->get_machines())
      storage_nodes.push_back(machine.nodes[2]);
    resumed_log.cluster_id = cluster->get_cluster_file().cluster_id;
    resumed_log.log = cluster->inspect().view->get_generation().log_groups[0].replicas[0];
  }

  void start_three_zones() {
    start_with_one_log_group({.machines = std::vector<MachineLayout>(
                                  3, {kStatelessOnly, kLogOnly, kStorageOnly, kLogOnly}),
                              .coordinator_count = 3});
  }

  void take_snapshot() {
    auto call = cluster->get_transport().call(resumed_log.log.get_endpoint(), ConfirmOpenRequest{});
    resumed_log.version =
        cluster->run(make_task<Result<ConfirmOpenReply>>(std::move(call)))->durable_version;
  }

  void resume_snapshot() {
    logs[0]->set_main([this](Runtime& runtime) { return resumed_log.serve_requests(runtime); });
    logs[0]->restart();
  }

  void commit_after_snapshot() {
    for (Process* node : storage_nodes) node->crash();
    take_snapshot();
    ASSERT_TRUE(cluster->set_value("key", "after_snapshot").is_ok());
  }

  ProcessList find_version_sources() {
    ProcessList nodes = cluster->find_roles(RoleKind::commit_proxy);
    Process& sequencer = cluster->find_role(RoleKind::sequencer);
    if (std::ranges::count(nodes, &sequencer) == 0) nodes.push_back(&sequencer);
    return nodes;
  }

  static void restart_stopped_nodes(const ProcessList& nodes) {
    for (Process* node : nodes) {
      if (!node->is_running()) node->restart();
    }
  }

  void expect_commit_once_all_nodes_run() {
    restart_stopped_nodes(cluster->get_nodes());
    const Result<std::optional<Bytes>> value = cluster->get_value("key");
    ASSERT_TRUE(value.is_ok()) << value.get_error().to_string();
    EXPECT_EQ(*value, "after_snapshot");
  }

  ProcessList logs;
  ProcessList storage_nodes;
  ResumedLogNode resumed_log;
};

TEST_F(ResumedLogMachine, AnyRunningNodeShowsThatTheLogIsOld) {
  start_with_one_log_group({});
  for (Process* node : storage_nodes) node->crash();
  take_snapshot();
  ASSERT_TRUE(cluster->set_value("key", "after_snapshot").is_ok());
  get_world().run_for(1s);
  for (Process* node : logs) node->crash();
  resume_snapshot();
  get_world().run_for(60s);
  EXPECT_EQ(recovery_count, 0);

  for (Process* node : {logs[1], logs[2]}) node->restart();
  for (Process* node : storage_nodes) node->restart();
  const Result<std::optional<Bytes>> value = cluster->get_value("key");
  ASSERT_TRUE(value.is_ok()) << value.get_error().to_string();
  EXPECT_EQ(*value, "after_snapshot");
}

// Every process that has handled the commit restarts. The others have only followed the metadata.
TEST_F(ResumedLogMachine, MetadataOfAnIdleNodeShowsThatTheLogIsOld) {
  start_with_one_log_group({});
  cluster->add_machine({kStatelessOnly});
  get_world().run_for(10s);
  commit_after_snapshot();
  ASSERT_TRUE(cluster->run(cluster->get_database().create_tenant("later")).is_ok());
  get_world().run_for(1s);
  ProcessList witnesses;
  for (const auto& [id, report] : cluster->inspect().reports) {
    if (report.committed_point.version > resumed_log.version) {
      witnesses.push_back(&cluster->get_process(report.node.address));
    }
  }
  for (Process* node : logs) node->crash();
  for (Process* node : witnesses) node->restart();
  resume_snapshot();
  get_world().run_for(60s);
  EXPECT_EQ(recovery_count, 0);
  expect_commit_once_all_nodes_run();
}

// The failure follows the snapshot so closely that no other node has seen a later version.
TEST_F(ResumedLogMachine, LogsThatReturnBeforeTheRecruitmentCount) {
  start_three_zones();
  for (Process* node : storage_nodes) node->crash();
  take_snapshot();
  for (const char* key : {"key", "other"}) {
    ASSERT_TRUE(cluster->set_value(key, "after_snapshot").is_ok());
  }
  logs[0]->crash();
  for (const Process* log : {logs[1], logs[2]}) {
    for (const size_t index : {1, 3}) cluster->get_machine(*log).nodes[index]->crash();
  }
  resume_snapshot();
  get_world().run_for(1s);
  for (Process* node : {logs[1], logs[2]}) node->restart();
  get_world().run_for(2s);
  for (Process* node : storage_nodes) node->restart();
  const Result<std::optional<Bytes>> value = cluster->get_value("key");
  ASSERT_TRUE(value.is_ok()) << value.get_error().to_string();
  EXPECT_EQ(*value, "after_snapshot");
}

TEST_F(ResumedLogMachine, EvidenceDuringTheRecruitmentEndsTheAttempt) {
  start_with_one_log_group({});
  const ProcessList witnesses = find_version_sources();
  commit_after_snapshot();
  for (Process* node : witnesses) node->pause();
  for (const Machine& machine : cluster->get_machines()) machine.nodes[1]->crash();
  resume_snapshot();
  bool is_recruiting = false;
  call_on_event("recovery_progress", "phase recruit", [&](Process&) { is_recruiting = true; });
  ASSERT_TRUE(get_world().run_until([&] { return is_recruiting; }, 10s));

  for (Process* node : witnesses) node->resume();
  restart_stopped_nodes(get_other_nodes(logs));
  get_world().run_for(30s);
  EXPECT_EQ(recovery_count, 0);
  expect_commit_once_all_nodes_run();
}

// Only the commit proxy and the sequencer know of the commit, and no heartbeat has reported it yet.
TEST_F(ResumedLogMachine, AcknowledgingProxyShowsThatTheLogIsOld) {
  start_three_zones();
  commit_after_snapshot();
  for (Process* node : logs) node->crash();
  resume_snapshot();
  get_world().run_for(60s);
  EXPECT_EQ(recovery_count, 0);
  expect_commit_once_all_nodes_run();
}

// The other logs have the commit as their last record, and no process knows it to be committed.
TEST_F(ResumedLogMachine, OtherLogsKeepTheLastCommitWithoutAWitness) {
  start_with_one_log_group({});
  const ProcessList witnesses = find_version_sources();
  commit_after_snapshot();
  for (Process* node : witnesses) node->restart();
  logs[0]->crash();
  resume_snapshot();
  EXPECT_TRUE(get_world().run_until([&] { return recovery_count > 0; }, 5s));
  expect_commit_once_all_nodes_run();
}

// The controller survives beside the log, so the restarted nodes receive its last view.
TEST_F(ResumedLogMachine, OneLogDoesNotDecideWithoutAProcessOfAnotherZone) {
  start_three_zones();
  const ProcessList survivors =
      cluster->get_machine(cluster->find_role(RoleKind::controller)).nodes;
  for (Process* node : get_other_nodes(survivors)) node->crash();
  restart_stopped_nodes(get_other_nodes(logs));
  get_world().run_for(60s);
  EXPECT_EQ(recovery_count, 0);
  EXPECT_TRUE(has_problem("may have resumed from a snapshot"));

  (*std::ranges::find(logs, false, &Process::is_running))->restart();
  EXPECT_LT(run_transactions(1s), 5s);
  check_acknowledged_commits();
}

// The operator has accepted the loss of the third log, but not of the second one.
TEST_F(ResumedLogMachine, OneLogDoesNotDecideForALogThatTheForcedChangeHasReached) {
  start_three_zones();
  const ProcessList survivors = cluster->get_machine(*logs[0]).nodes;
  for (Process* node : get_other_nodes(survivors)) node->crash();
  logs[1]->restart();
  get_world().run_for(5s);
  const std::vector<Address> addresses{survivors[0]->get_address()};
  ASSERT_TRUE(
      cluster->run(force_coordinators(cluster->get_transport(), addresses, addresses)).is_ok());
  logs[1]->crash();
  for (int index = 0; index < 2; ++index) {
    cluster->add_machine({kStatelessOnly, kLogOnly, kStorageOnly});
  }
  get_world().run_for(60s);
  EXPECT_EQ(recovery_count, 0);
  EXPECT_TRUE(has_problem("may have resumed from a snapshot"));

  logs[1]->restart();
  get_world().run_for(60s);
  EXPECT_TRUE(fetch_status().is_available);
  check_acknowledged_commits();
}

// The new node records the generation of the controller's last view, but has never restarted.
TEST_F(ResumedLogMachine, NewMachineIsNoRestartedZone) {
  start_with_one_log_group(
      {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
       .coordinator_count = 3});
  for (Process* node : get_other_nodes(cluster->get_machine(*logs[0]).nodes)) node->crash();
  get_world().run_for(2s);
  restart_stopped_nodes(get_other_nodes({logs[1]}));
  get_world().run_for(8s);
  const Machine& machine = cluster->add_machine({kStorageOnly, kLogOnly});
  machine.nodes[1]->crash();
  get_world().run_for(45s);
  machine.nodes[1]->restart();
  EXPECT_LT(run_transactions(1s), 5s);
  check_acknowledged_commits();
}

}  // namespace
}  // namespace cirrus::simulator
