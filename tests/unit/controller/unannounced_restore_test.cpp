// Disks return to snapshots without `cirruskv mark-restored`.

#include "cluster/register/register_quorum.h"
#include "protocol/link_messages.h"
#include "protocol/view_messages.h"
#include "unit/controller/single_history_fixture.h"

namespace cirrus::simulator {
namespace {

// `late_nodes` have no snapshots, and are a minority of the later history's coordinators.
class UnannouncedRestore : public SingleHistory {
 protected:
  void add_late_coordinators(size_t node_count, int recoveries) {
    take_snapshots(cluster->get_nodes());
    while (late_nodes.size() < node_count) {
      late_nodes.push_back(cluster->add_machine({kStatelessOnly}).nodes[0]);
    }
    cause_recoveries(recoveries);
    for (const Process* node : late_nodes) ASSERT_TRUE(has_role(*node, RoleKind::coordinator));
  }

  void expect_wait(std::string_view remedy) {
    recovery_count = 0;
    get_world().run_for(90s);
    EXPECT_EQ(recovery_count, 0U);
    const ClusterStatus status = fetch_status_at(coordinators);
    EXPECT_FALSE(status.is_available);
    const std::string problems = fmt::to_string(fmt::join(status.problems, "; "));
    EXPECT_NE(problems.find(remedy), std::string::npos) << problems;
  }

  void start_late_nodes_after_commits() {
    restore_snapshots();
    run_transactions(1s);
    for (Process* node : late_nodes) node->restart();
    get_world().run_for(5s);
  }

  GenerationId get_generation() { return cluster->inspect().view->get_generation().id; }

  static constexpr std::string_view kForkRemedy = "stop the nodes of the history to abandon";
  ProcessList late_nodes;
};

TEST_F(UnannouncedRestore, WaitsForARunningNodeThatHasSeenALaterState) {
  add_late_coordinators(1, 2);
  late_nodes[0]->pause();
  call_on_event("node_started", "", [this](Process&) { late_nodes[0]->resume(); });
  restore_snapshots();
  // The restored coordinators may adopt the later state or not. Both waits have this remedy.
  expect_wait("run `cirruskv mark-restored`");
}

// The later node is no coordinator, so the register stays outdated and never serves.
TEST_F(UnannouncedRestore, LaterStateOutlastsTheNodeAndEveryRestart) {
  Process& later_node = *get_nodes_at(3)[0];
  const ProcessList restored_nodes = get_other_nodes({&later_node});
  take_snapshots(restored_nodes);
  cause_recoveries(2);
  ASSERT_FALSE(has_role(later_node, RoleKind::coordinator));
  later_node.pause();
  call_on_event("node_started", "", [&](Process&) { later_node.resume(); });
  restore_snapshots();
  expect_wait("knows generation");
  later_node.crash();
  for (Process* node : restored_nodes) node->lose_power();
  for (Process* node : restored_nodes) node->restart();
  expect_wait(fmt::format("node {} knows generation", later_node.get_address().to_string()));
  ASSERT_TRUE(force_change(coordinators).is_ok());
  EXPECT_LT(run_transactions(1s), 10s);
}

// The restarted coordinators grant no claim until all of them run.
TEST_F(UnannouncedRestore, LaterStateOutlastsANodeThatStopsBeforeTheFirstClaim) {
  Process& later_node = *get_nodes_at(3)[0];
  const ProcessList restored_nodes = get_other_nodes({&later_node});
  take_snapshots(restored_nodes);
  cause_recoveries(2);
  ASSERT_FALSE(has_role(later_node, RoleKind::coordinator));
  for (Process* node : cluster->get_nodes()) node->crash();
  for (Process* node : restored_nodes) node->restore_disk(snapshots.at(node->get_name()));
  for (Process* node : get_other_nodes({coordinators.back()})) node->restart();
  get_world().run_for(10s);
  later_node.crash();
  for (Process* node : get_other_nodes({coordinators.back(), &later_node})) node->lose_power();
  for (Process* node : restored_nodes) node->restart();
  expect_wait(fmt::format("node {} knows generation", later_node.get_address().to_string()));
}

TEST_F(UnannouncedRestore, ForkOutlastsTheNodeAndEveryRestart) {
  add_late_coordinators(1, 20);
  start_late_nodes_after_commits();
  expect_wait(late_nodes[0]->get_address().to_string());
  late_nodes[0]->crash();
  expect_wait(kForkRemedy);
  for (Process* node : get_other_nodes(late_nodes)) node->restart();
  expect_wait(kForkRemedy);
}

TEST_F(UnannouncedRestore, ForcedChangeEndsTheWaitOnceOneHistoryIsStopped) {
  add_late_coordinators(2, 20);
  start_late_nodes_after_commits();
  EXPECT_TRUE(
      force_change({coordinators[0], late_nodes[0]}).has_error(ErrorCode::history_diverged));
  for (Process* node : late_nodes) node->crash();
  ASSERT_TRUE(force_change(coordinators).is_ok());
  ASSERT_LT(run_transactions(1s), 10s);
  for (int index = 0; index < 5; ++index) {
    for (Process* node : cluster->get_nodes()) node->restart();
    ASSERT_LT(run_transactions(1s), 10s);
  }
  check_acknowledged_commits();
}

TEST_F(UnannouncedRestore, RestartsBesideTheOtherHistoryLoseNoCommit) {
  add_late_coordinators(2, 20);
  restore_snapshots();
  run_transactions(1s);
  for (int index = 0; index < 5; ++index) {
    for (Process* node : cluster->get_nodes()) node->restart();
    get_world().run_for(10s);
    EXPECT_FALSE(fetch_status_at(coordinators).is_available);
  }
  for (Process* node : late_nodes) node->crash();
  ASSERT_TRUE(force_change(coordinators).is_ok());
  check_acknowledged_commits();
}

TEST_F(UnannouncedRestore, CoordinatorsAcceptNoValueOfTheOtherHistory) {
  add_late_coordinators(1, 20);
  const auto read_state = [&] {
    return cluster
        ->run(collect_register_inventory(cluster->get_transport(), list_addresses(coordinators),
                                         InventoryExtent::all))
        .newest_state;
  };
  RegisterClient client(cluster->get_transport(), {}, read_state());
  restore_snapshots();
  run_transactions(1s);
  const Result<ClusterState> other_state = cluster->run(client.claim());
  ASSERT_TRUE(other_state.is_ok());
  EXPECT_FALSE(cluster->run(client.write(*other_state)).is_ok());
  EXPECT_TRUE(have_histories_forked(read_state().value->state.history, other_state->history));
  cause_recoveries(1);
  check_acknowledged_commits();
}

TEST_F(UnannouncedRestore, NodeWithoutAControllerIgnoresARelayedView) {
  add_late_coordinators(1, 20);
  const NodeInfo late_node = cluster->inspect().reports.at(get_node_id(*late_nodes[0])).node;
  late_nodes[0]->pause();
  restore_snapshots();
  const GenerationId restored_generation = get_generation();
  const ProcessList restored_nodes = get_other_nodes(late_nodes);
  for (Process* node : restored_nodes) {
    get_network().partition({node}, get_other_nodes({node, late_nodes[0]}));
  }
  // A controller or the coordinators would make the late node exit before it relays a view.
  get_network().partition(late_nodes, coordinators);
  get_world().run_for(5s);
  const auto offer_count = std::make_shared<int>();
  subscribe<RelayRequest>(TapPoint::reply_received, [=](const TappedCall<RelayRequest>& call) {
    const Result<RelayReply> reply = call.decode_reply();
    if (reply.is_ok() && reply->view && reply->view->get_generation().id > restored_generation) {
      ++*offer_count;
    }
  });
  late_nodes[0]->resume();
  // A node looks for a relay only among its existing connections.
  for (const Process* node : restored_nodes) {
    auto call = cluster->get_transport().call({node->get_address(), kLinkService},
                                              PingPeersRequest{{late_node}, 1s});
    ASSERT_TRUE(cluster->run(make_task<Result<PingPeersReply>>(std::move(call))).is_ok());
  }
  get_world().run_for(20s);
  ASSERT_GT(*offer_count, 0) << "no node has been offered the abandoned view";
  for (const Process* node : restored_nodes) {
    auto call =
        cluster->get_transport().call({node->get_address(), kNodeService}, DescribeNodeRequest{});
    const auto reply = cluster->run(make_task<Result<DescribeNodeReply>>(std::move(call)));
    ASSERT_TRUE(reply.is_ok());
    ASSERT_EQ(reply->report.newest_generation, restored_generation) << node->get_name();
  }
  late_nodes[0]->crash();
  get_network().heal();
  EXPECT_LT(run_transactions(1s), 10s);
}

// Both histories have logs and a majority. `coordinators[0]` is a coordinator of both.
TEST_F(UnannouncedRestore, LaterMajorityStopsWhenItMeetsARestoredCoordinator) {
  start_cluster(
      {.machines = std::vector<MachineLayout>(3, {NodeCapabilities()}), .coordinator_count = 3});
  coordinators = cluster->get_nodes();
  get_world().run_for(10s);
  take_snapshots(coordinators);
  while (late_nodes.size() < 4)
    late_nodes.push_back(cluster->add_machine({NodeCapabilities()}).nodes[0]);
  get_world().run_for(10s);
  const std::vector<NodeId> ids = {get_node_id(*coordinators[1]), get_node_id(*coordinators[2])};
  ASSERT_TRUE(configure({.nodes_to_drain = ids}).is_ok());
  get_world().run_for(60s);
  ASSERT_TRUE(has_role(*coordinators[0], RoleKind::coordinator));
  restore_snapshots();
  get_world().run_for(30s);
  const History restored_history = describe_node(*coordinators[0]).view.value().state.history;
  for (Process* node : late_nodes) node->restart();
  get_world().run_for(60s);
  EXPECT_FALSE(fetch_status_at(late_nodes).is_available);
  EXPECT_FALSE(fetch_status_at(coordinators).is_available);
  for (const Process* node : coordinators) {
    const DescribeNodeReply reply = describe_node(*node);
    EXPECT_FALSE(have_histories_forked(reply.view.value().state.history, restored_history));
    EXPECT_EQ(reply.report.quarantined_directory_count, 0U);
  }
  for (Process* node : late_nodes) node->crash();
  ASSERT_TRUE(force_change(coordinators).is_ok());
  get_world().run_for(40s);
  EXPECT_TRUE(fetch_status_at(coordinators).is_fully_replicated);
}

}  // namespace
}  // namespace cirrus::simulator
