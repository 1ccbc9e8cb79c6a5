#include "cluster/register_client.h"
#include "cluster/register_quorum.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

std::vector<Address> list_addresses(const ProcessList& nodes) {
  std::vector<Address> addresses;
  for (const Process* node : nodes) addresses.push_back(node->get_address());
  return addresses;
}

class SingleHistory : public ClusterFixture {
 protected:
  void SetUp() override {
    start_cluster({.machines = std::vector<MachineLayout>(
                       3, {kStatelessOnly, kLogOnly, kStorageOnly, kStatelessOnly}),
                   .coordinator_count = 3});
    coordinators = cluster->find_roles(RoleKind::coordinator);
    get_world().get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name == Process::kExitEvent) exit_message = event.message;
    });
  }

  ProcessList get_nodes_at(size_t layout_index) {
    ProcessList nodes;
    for (const Machine& machine : cluster->get_machines())
      nodes.push_back(machine.nodes[layout_index]);
    return nodes;
  }

  Status force_change(const ProcessList& nodes) {
    return cluster->run(force_coordinators(cluster->get_transport(), list_addresses(coordinators),
                                           list_addresses(nodes)));
  }

  void expect_coordinators(const ProcessList& expected) {
    get_world().run_for(20s);
    const std::vector<Address> addresses = list_addresses(expected);
    for (const Process* node : cluster->get_nodes()) {
      if (!node->is_running()) continue;
      auto call =
          cluster->get_transport().call({node->get_address(), kNodeService}, DescribeNodeRequest{});
      const auto reply = cluster->run(make_task<Result<DescribeNodeReply>>(std::move(call)));
      ASSERT_TRUE(reply.is_ok() && reply->view.has_value()) << node->get_name();
      EXPECT_TRUE(
          std::ranges::is_permutation(reply->view->state.get_coordinator_addresses(), addresses))
          << node->get_name();
    }
  }

  void take_snapshots(const ProcessList& nodes) {
    for (Process* node : nodes) snapshots.insert_or_assign(node->get_name(), node->snapshot_disk());
  }

  void restore_snapshots() {
    for (Process* node : cluster->get_nodes()) node->crash();
    for (Process* node : cluster->get_nodes()) {
      if (!snapshots.contains(node->get_name())) continue;
      node->restore_disk(snapshots.at(node->get_name()));
      node->restart();
    }
    get_world().run_for(10s);
  }

  void cause_recoveries(int count) {
    for (int index = 0; index < count; ++index) {
      cluster->get_machines()[0].nodes[1]->restart();
      get_world().run_for(3s);
    }
  }

  ProcessList coordinators;
  std::map<std::string, DiskImage> snapshots;
  std::string exit_message;
};

TEST_F(SingleHistory, ForcedChangeGoesThroughARunningMajority) {
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  expect_coordinators(get_nodes_at(2));
  check_acknowledged_commits();
}

TEST_F(SingleHistory, UnnamedNodesFindTheForcedCoordinators) {
  for (Process* node : coordinators) node->crash();
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  expect_coordinators(get_nodes_at(2));
  check_acknowledged_commits();
}

TEST_F(SingleHistory, SupersededMajorityFollowsTheForcedCoordinatorsWhenItReturns) {
  for (Process* node : coordinators) node->crash();
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  for (Process* node : coordinators) node->restart();
  expect_coordinators(get_nodes_at(2));
  check_acknowledged_commits();
  EXPECT_EQ(exit_message, "");
}

TEST_F(SingleHistory, ForcedChangeReplacesTheDamagedFileOfItsOnlyNode) {
  for (Process* node : coordinators) node->crash();
  ASSERT_TRUE(coordinators[0]->corrupt_disk(kCoordinatorFileName).has_value());
  coordinators[0]->restart();
  get_world().run_for(1s);
  ASSERT_TRUE(force_change({coordinators[0]}).is_ok());
  check_acknowledged_commits();
}

TEST_F(SingleHistory, CreationIsRefusedByNodesThatAreNoCoordinators) {
  const Status status = cluster->run(
      create_cluster(cluster->get_transport(), list_addresses(get_nodes_at(2)), {}, {}));
  EXPECT_TRUE(status.has_error(ErrorCode::cluster_already_exists));
}

TEST_F(SingleHistory, NodeOfAnAbandonedHistoryIsRefused) {
  take_snapshots(cluster->get_nodes());
  Process& late_node = *cluster->add_machine({kStatelessOnly}).nodes[0];
  cause_recoveries(20);
  restore_snapshots();
  late_node.restart();
  get_world().run_for(5s);
  cause_recoveries(1);
  EXPECT_TRUE(fetch_status().is_available);
  EXPECT_NE(exit_message.find("has abandoned"), std::string::npos);
}

TEST_F(SingleHistory, ForkFromAnUnpublishedGenerationStopsTheRecovery) {
  rpc::Transport& transport = cluster->get_transport();
  const RegisterSurvey survey =
      cluster->run(survey_register(transport, list_addresses(coordinators), SurveyExtent::all));
  RegisterValue unpublished = survey.newest_state.value.value();
  unpublished.stamp = {1000, 1};
  ++unpublished.state.generations.back().id;
  History& history = unpublished.state.history;
  history.branch_version = ++history.timelines.back().start_version;
  cause_recoveries(3);

  for (Process* node : cluster->get_nodes()) node->crash();
  for (Process* node : coordinators) {
    const auto voter =
        std::ranges::find(unpublished.state.coordinators, node->get_address(), &NodeInfo::address);
    node->restart();
    get_world().run_for(2s);
    auto call =
        transport.call({voter->address, kCoordinatorService},
                       VoteRequest{.voter = voter->id, .ballot = {1000}, .value = unpublished});
    ASSERT_TRUE(cluster->run(make_task<Result<VoteReply>>(std::move(call))).is_ok());
    node->crash();
  }
  for (Process* node : cluster->get_nodes()) node->restart();
  get_world().run_for(60s);
  EXPECT_TRUE(has_problem("knows generation"));
  EXPECT_EQ(fetch_status().nodes.size(), cluster->get_nodes().size());
  EXPECT_EQ(exit_message, "");
}

TEST_F(SingleHistory, ForcedChangeSkipsAStateThatAllItsLogsDeny) {
  take_snapshots(cluster->get_nodes());
  cause_recoveries(1);
  take_snapshots({coordinators[0]});
  restore_snapshots();
  ASSERT_FALSE(fetch_status().is_available);
  ASSERT_TRUE(force_change(coordinators).is_ok());
  get_world().run_for(30s);
  EXPECT_TRUE(fetch_status().is_fully_replicated);
}

}  // namespace
}  // namespace cirrus::simulator
