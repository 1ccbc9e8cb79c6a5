// The cluster must serve again, without an operator, once a fault has ended.

#include "runtime/disk_space.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class EndedFault : public ClusterFixture {
 protected:
  static constexpr size_t kStatelessIndex = 0;
  static constexpr size_t kLogIndex = 1;
  static constexpr size_t kStorageIndex = 2;

  void SetUp() override {
    start_cluster(
        {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
         .coordinator_count = 3});
  }

  void TearDown() override { cluster.reset(); }

  // The node at `node_index` of each of the three initial machines.
  ProcessList list_nodes(size_t node_index) const {
    ProcessList nodes;
    for (size_t index = 0; index < 3; ++index) {
      nodes.push_back(cluster->get_machines()[index].nodes[node_index]);
    }
    return nodes;
  }

  void check_service() {
    ASSERT_TRUE(cluster->set_value("after", "fault").is_ok());
    check_acknowledged_commits();
  }
};

TEST_F(EndedFault, NodesLoadMetadataAfterAllLogsOfARetainedGenerationAreReplaced) {
  Process& absent_member = *list_nodes(kStorageIndex).back();
  absent_member.crash();
  for (Process* log : list_nodes(kLogIndex)) {
    cluster->add_machine({kLogOnly});
    log->lose_power();
    run_transactions(12s);
  }
  for (Process* node : list_nodes(kStatelessIndex)) {
    node->restart();
    get_world().run_for(3s);
  }
  absent_member.restart();
  ASSERT_NO_FATAL_FAILURE(check_service());
  const Status status = cluster->wait_until_fully_replicated(5min);
  EXPECT_TRUE(status.is_ok()) << status.get_error().message;
}

// A log node is paused, and loses its connections, while all coordinators are replaced.
class MissedCoordinatorChange : public EndedFault {
 protected:
  // `absent_coordinator`, if set, is stopped before the replacement.
  Process& add_outdated_node(Process* absent_coordinator = nullptr) {
    for (size_t index = 0; index < 5; ++index) cluster->add_machine({kStatelessOnly});
    run_transactions(5s);
    Process& spare_log = *cluster->add_machine({kLogOnly}).nodes.front();
    run_transactions(5s);
    const ProcessList old_coordinators = cluster->find_roles(RoleKind::coordinator);
    spare_log.pause();
    if (absent_coordinator != nullptr) absent_coordinator->crash();
    for (size_t index = 0; index < 5; ++index) cluster->add_machine({kStatelessOnly});
    ConfigureRequest request;
    for (Process* node : old_coordinators) {
      if (node == absent_coordinator) continue;
      request.nodes_to_drain.push_back(get_node_id(*node));
      node->restart();
      run_transactions(2s);
    }
    EXPECT_TRUE(configure(request).is_ok());
    run_transactions(20s);
    for (Process* node : old_coordinators) {
      if (node == absent_coordinator) continue;
      EXPECT_FALSE(has_role(*node, RoleKind::coordinator));
      node->crash();
    }
    return spare_log;
  }
};

TEST_F(MissedCoordinatorChange, NodeRegistersThroughARelayedView) {
  add_outdated_node().resume();
  run_transactions(5s);
  list_nodes(kLogIndex).front()->crash();
  check_service();
}

// The node's only running contact has missed the replacement too. The new controller publishes no
// view before the node has registered.
TEST_F(MissedCoordinatorChange, RestartedNodeRegistersThroughAnUnconfirmedView) {
  Process& absent_coordinator = *list_nodes(kStatelessIndex).front();
  Process& spare_log = add_outdated_node(&absent_coordinator);
  spare_log.crash();
  list_nodes(kLogIndex).front()->crash();
  cluster->find_roles(RoleKind::controller).front()->restart();
  get_world().run_for(10s);
  ASSERT_FALSE(fetch_status().is_available);
  absent_coordinator.restart();
  spare_log.restart();
  check_service();
}

// Without a running log, the recovery stays before its fence, so the node takes no relayed view.
TEST_F(MissedCoordinatorChange, RestartedNodeFindsTheControllerWhileAllLogsAreDown) {
  Process& absent_coordinator = *list_nodes(kStatelessIndex).front();
  Process& spare_log = add_outdated_node(&absent_coordinator);
  spare_log.crash();
  Process& relay = *list_nodes(kLogIndex).front();
  cluster->add_machine({kLogOnly});
  ASSERT_TRUE(configure({.nodes_to_drain = {get_node_id(relay)}}).is_ok());
  ASSERT_TRUE(run_transactions_until([&] { return !has_role(relay, RoleKind::log); }, 60s));
  for (Process* log : cluster->find_roles(RoleKind::log)) log->crash();
  get_world().run_for(10s);

  // `status` would also list a node that only reaches the controller through `relay`.
  const auto has_found_controller = std::make_shared<bool>(false);
  get_world().get_trace().add_observer([has_found_controller, &spare_log](const TraceEvent& event) {
    *has_found_controller |= event.process == &spare_log && event.name == "controller_found";
  });
  absent_coordinator.restart();
  spare_log.restart();
  EXPECT_TRUE(get_world().run_until([&] { return *has_found_controller; }, 20s));
}

TEST_F(MissedCoordinatorChange, NodeWithoutPeersRegistersThroughItsClusterFile) {
  Process& spare_log = add_outdated_node();
  Process* new_log = nullptr;
  for (Process* old_log : list_nodes(kLogIndex)) {
    new_log = cluster->add_machine({kLogOnly}).nodes.front();
    old_log->crash();
    run_transactions(12s);
  }
  cluster->update_cluster_file(spare_log);
  spare_log.resume();
  run_transactions(5s);
  new_log->crash();
  check_service();
}

Task<> clear_keys(Database& database, const bool& should_stop) {
  while (!should_stop) {
    Transaction transaction(database);
    for (int index = 0; index < 200; ++index) transaction.clear(fmt::format("{:0100}", index));
    static_cast<void>(co_await transaction.commit());
    co_await sleep_for(10ms);
  }
}

// Two members of the only team are down, so clears fill the disks of the logs.
class FullLogs : public EndedFault {
 protected:
  void fill_logs(size_t log_count) {
    const ProcessList logs = list_nodes(kLogIndex);
    for (size_t index = 0; index < log_count; ++index) {
      logs[index]->crash();
      logs[index]->get_device().image.remove(kBallastFileName);
      logs[index]->get_device().capacity_bytes = 64 * kMebibyte;
      logs[index]->restart();
      run_transactions(15s);
    }
    get_world().get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name == "write_awaits_space") is_write_blocked_ = true;
    });
    for (const size_t index : {1, 2}) list_nodes(kStorageIndex)[index]->crash();
    cluster->get_client().spawn(clear_keys(cluster->get_database(), should_stop_clears_));
    ASSERT_TRUE(get_world().run_until([this] { return is_write_blocked_; }, 10min));
    get_world().run_for(2min);
  }

  void check_service_after_members_return() {
    should_stop_clears_ = true;
    for (const size_t index : {1, 2}) list_nodes(kStorageIndex)[index]->restart();
    get_world().run_for(60s);
    check_service();
  }

 private:
  bool is_write_blocked_ = false;
  bool should_stop_clears_ = false;
};

TEST_F(FullLogs, AreTrimmedWhenTheMembersReturn) {
  fill_logs(3);
  check_service_after_members_return();
}

TEST_F(FullLogs, OneFullLogWithoutASpareCausesNoRecoveryAndReadsContinue) {
  fill_logs(1);
  recovery_count = 0;
  get_world().run_for(10min);
  EXPECT_EQ(recovery_count, 0);
  EXPECT_TRUE(has_problem("Commits wait because the log disk"));
  check_acknowledged_commits();
  check_service_after_members_return();
}

TEST_F(FullLogs, AreTrimmedAfterTheSequencerHasFailed) {
  fill_logs(3);
  for (Process* node : list_nodes(kStatelessIndex)) {
    node->restart();
    get_world().run_for(10s);
  }
  check_service_after_members_return();
}

TEST_F(FullLogs, AreTrimmedAfterAPowerLossOfAllNodes) {
  fill_logs(3);
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : cluster->get_nodes()) node->restart();
  check_service_after_members_return();
}

TEST_F(FullLogs, MoveToAddedLogNodes) {
  fill_logs(3);
  for (size_t index = 0; index < 3; ++index) cluster->add_machine({kLogOnly});
  get_world().run_for(10s);
  check_service();
}

using FiveMachines = ClusterFixture;

TEST_F(FiveMachines, SurviveTwoFailuresAfterALongPauseOfAThird) {
  start_cluster({.machines = std::vector<MachineLayout>(5, {kAnyRole})});
  const ProcessList nodes = cluster->get_nodes();
  nodes[4]->pause();
  run_transactions(45s);
  nodes[0]->crash();
  nodes[1]->crash();
  nodes[4]->resume();
  ASSERT_TRUE(cluster->set_value("after", "fault").is_ok());
}

TEST_F(FiveMachines, AreNotFullyReplicatedUntilALostCoordinatorIsReplacedOrDrained) {
  start_cluster({.machines = std::vector<MachineLayout>(5, {kAnyRole})});
  const ProcessList nodes = cluster->get_nodes();
  const auto is_fully_replicated = [&] { return fetch_status().is_fully_replicated; };
  for (const bool should_drain : {false, true}) {
    Process& node = *nodes[should_drain ? 0 : 1];
    const NodeId id = get_node_id(node);
    node.crash();
    run_transactions(90s);
    EXPECT_FALSE(is_fully_replicated());
    EXPECT_TRUE(has_problem("Of 5 coordinators"));
    if (should_drain) {
      ASSERT_TRUE(configure({.nodes_to_drain = {id}}).is_ok());
    } else {
      cluster->add_machine({kAnyRole});
    }
    EXPECT_TRUE(run_transactions_until(is_fully_replicated, 60s));
  }
}

}  // namespace
}  // namespace cirrus::simulator
