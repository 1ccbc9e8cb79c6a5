#include <gtest/gtest-spi.h>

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
  start_three_zones();
  const ProcessList own_zone = cluster->get_machine(*logs[0]).nodes;
  for (Process* node : get_other_nodes(own_zone)) node->crash();
  for (const Process* log : {logs[1], logs[2]}) cluster->get_machine(*log).nodes[0]->restart();
  bool is_recruiting = false;
  call_on_event("recovery_progress", "phase recruit", [&](Process&) { is_recruiting = true; });
  ASSERT_TRUE(get_world().run_until([&] { return is_recruiting; }, 10s));

  // With a restart in the third zone, logs[0] no longer decides alone.
  own_zone[2]->restart();
  get_world().run_for(500ms);
  for (const Process* log : {logs[1], logs[2]}) {
    const ProcessList& nodes = cluster->get_machine(*log).nodes;
    nodes[log == nodes[1] ? 3 : 1]->restart();
  }
  get_world().run_for(30s);
  EXPECT_EQ(recovery_count, 0);
  for (Process* node : {logs[1], logs[2]}) node->restart();
  check_acknowledged_commits();
}

// The replies are those after the loss of two of three zones, so the recovery must not wait.
TEST_F(ResumedLogMachine, WithoutAWitnessTheNewerLogsAreQuarantined) {
  start_three_zones();
  // The next record reaches only the other logs, as if logs[0] had lost it with its memory.
  get_network().partition_one_way(get_other_nodes({logs[0]}), {logs[0]});
  ASSERT_FALSE(cluster->set_value("key", "after_snapshot", 50ms).is_ok());
  const ProcessList other_zones = get_other_nodes(cluster->get_machine(*logs[0]).nodes);
  for (Process* node : other_zones) node->crash();
  get_network().reset_connections(*logs[0]);
  get_world().run_for(5s);
  get_network().heal();
  for (Process* node : other_zones) {
    if (std::ranges::count(logs, node) == 0) node->restart();
  }
  EXPECT_LT(run_transactions(1s), 5s);
  EXPECT_TRUE(cluster->inspect().view->state.history.branch_version > kUnprovenJump);

  for (Process* node : {logs[1], logs[2]}) node->restart();
  EXPECT_TRUE(run_transactions_until([&] { return has_problem("keeps quarantined data"); }, 60s));
}

class KnownIssue : public ResumedLogMachine {};

// Every reply equals that after the tolerated loss of two zones, so the recovery does not wait.
TEST_F(KnownIssue, ResumedLogLosesCommitsThatNoReachableNodeHasSeen) {
  start_three_zones();
  for (Process* node : storage_nodes) node->crash();
  take_snapshot();
  ASSERT_TRUE(cluster->set_value("key", "after_snapshot").is_ok());
  for (Process* node : logs) node->crash();
  resume_snapshot();
  get_world().run_for(60s);

  for (Process* node : {logs[1], logs[2]}) node->restart();
  for (Process* node : storage_nodes) node->restart();
  cluster->reopen_database();
  const Result<std::optional<Bytes>> value = cluster->get_value("key");
  ASSERT_TRUE(value.is_ok()) << value.get_error().to_string();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(*value, "after_snapshot"), "after_snapshot");
}

}  // namespace
}  // namespace cirrus::simulator
