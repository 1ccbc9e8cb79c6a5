#include "cluster/register/register_quorum.h"
#include "cluster/status/stop_conditions.h"
#include "roles/coordinator/coordinator.h"
#include "unit/controller/restore_plan.h"
#include "unit/controller/single_history_fixture.h"

namespace cirrus::simulator {
namespace {

TEST_F(SingleHistory, ForcedChangeGoesThroughARunningMajority) {
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  expect_coordinators(get_nodes_at(2));
  check_acknowledged_commits();
}

// The cluster files are outside the snapshots.
TEST_F(SingleHistory, RestoredNodesFindTheCoordinatorsOfTheirSnapshots) {
  take_snapshots(cluster->get_nodes());
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  expect_coordinators(get_nodes_at(2));
  restore_snapshots();
  expect_coordinators(coordinators);
}

// The old majority still confirms its membership to the node that syncs its first value.
TEST_F(SingleHistory, NewCoordinatorWaitsForTheSyncOfItsFirstValue) {
  for (Process* node : coordinators) node->crash();
  for (const size_t index : {1, 2}) coordinators[index]->restart();
  ProcessList other_nodes = cluster->get_nodes();
  std::erase_if(other_nodes,
                [&](Process* node) { return std::ranges::count(coordinators, node) > 0; });
  other_nodes.push_back(&cluster->get_client());
  ProcessList new_coordinators = get_nodes_at(2);
  new_coordinators.back() = cluster->add_machine({kStorageOnly}).nodes.front();
  get_world().run_for(3s);
  get_world().get_network().partition(coordinators, other_nodes);
  new_coordinators.back()->stall_disk(30s);
  ASSERT_TRUE(force_change(new_coordinators).is_ok());
  get_world().run_for(30s);
  get_world().get_network().heal();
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

TEST_F(SingleHistory, ForcedChangeRefusesARetiredNode) {
  Process& retired_node = *get_nodes_at(3)[0];
  const NodeId id = get_node_id(retired_node);
  ASSERT_TRUE(configure({.nodes_to_drain = {id}}).is_ok());
  ASSERT_TRUE(run_transactions_until(
      [&] { return cluster->inspect().view->state.configuration.is_retired(id); }, 30s));
  EXPECT_TRUE(force_change({&retired_node}).has_error(ErrorCode::invalid_argument));
  for (Process* node : coordinators) node->crash();
  EXPECT_TRUE(force_change({&retired_node}).has_error(ErrorCode::invalid_argument));
  ASSERT_TRUE(force_change(get_nodes_at(2)).is_ok());
  expect_coordinators(get_nodes_at(2));
}

TEST_F(SingleHistory, RestartedCoordinatorsRefuseAnUnpublishedGeneration) {
  rpc::Transport& transport = cluster->get_transport();
  const RegisterInventory inventory = cluster->run(
      collect_register_inventory(transport, list_addresses(coordinators), InventoryExtent::all));
  RegisterValue unpublished = inventory.newest_state.value.value();
  unpublished.stamp = {1000, 1};
  ++unpublished.state.generations.back().id;
  History& history = unpublished.state.history;
  history.branch_version = ++history.timelines.back().start_version;
  cause_recoveries(3);
  run_transactions(100ms);

  for (Process* node : cluster->get_nodes()) node->crash();
  for (Process* node : coordinators) {
    const auto voter =
        std::ranges::find(unpublished.state.coordinators, node->get_address(), &NodeInfo::address);
    node->restart();
    get_world().run_for(2s);
    auto call =
        transport.call({voter->address, kCoordinatorService},
                       VoteRequest{.voter = voter->id, .ballot = {1000}, .value = unpublished});
    ASSERT_TRUE(cluster->run(make_task<Result<VoteReply>>(std::move(call)))
                    .has_error(ErrorCode::history_diverged));
    node->crash();
  }
  for (Process* node : cluster->get_nodes()) node->restart();
  get_world().run_for(60s);
  check_acknowledged_commits();
  EXPECT_EQ(fetch_status().nodes.size(), cluster->get_nodes().size());
  EXPECT_EQ(exit_message, "");
}

TEST_F(SingleHistory, OnlyACommandBeginsAnIncarnation) {
  const Lineage created = cluster->inspect().view->state.history.lineage;
  ASSERT_EQ(created.incarnations.size(), 1U);
  for (Process* node : cluster->get_nodes()) node->restart();
  run_transactions(1s);
  const History restarted = cluster->inspect().view->state.history;
  EXPECT_EQ(restarted.lineage, created);
  EXPECT_TRUE(check_targets_are_known(restarted, {{.zone = "any"}}, {}).is_ok());

  ASSERT_TRUE(force_change(coordinators).is_ok());
  run_transactions(10s);
  const History forced = cluster->inspect().view->state.history;
  const Incarnation& incarnation = forced.lineage.incarnations.back();
  EXPECT_EQ(incarnation.parent_id, created.get_id());
  EXPECT_EQ(incarnation.cause, IncarnationCause::forced_coordinators);
  EXPECT_GT(incarnation.fork_version, restarted.timelines.back().start_version);
  check_acknowledged_commits();
}

class LaterCoordinatorSnapshot : public SingleHistory {
 protected:
  static constexpr IncarnationId kRestoreId = 1;

  // The snapshot of the first coordinator has a generation whose logs no snapshot holds.
  void SetUp() override {
    SingleHistory::SetUp();
    run_transactions(2s);
    take_snapshots(cluster->get_nodes());
    cause_recoveries(1);
    take_snapshots({coordinators[0]});
  }

  void expect_forced_change_returns_to_the_snapshots() {
    ASSERT_FALSE(fetch_status().is_available);
    const Status refusal = accept_restore_plan(*cluster, coordinators);
    ASSERT_FALSE(refusal.is_ok());
    const std::string& message = refusal.get_error().message;
    EXPECT_TRUE(message.find("stop their nodes and run `cirruskv force-coordinators`") !=
                std::string::npos)
        << message;
    coordinators[0]->crash();
    ASSERT_TRUE(force_change({coordinators[1], coordinators[2]}).is_ok());
    get_world().run_for(30s);
    ASSERT_TRUE(accept_restore_plan(*cluster, {coordinators[1], coordinators[2]}).is_ok());
    coordinators[0]->restart();
    get_world().run_for(30s);
    EXPECT_TRUE(cluster->is_fenced(*coordinators[0]));
    EXPECT_TRUE(fetch_status().is_fully_replicated);
    cluster->reopen_database();
    check_acknowledged_commits();
  }
};

TEST_F(LaterCoordinatorSnapshot, ForcedChangeSkipsAMarkedStateWithoutLogs) {
  restore_snapshots(kRestoreId);
  expect_forced_change_returns_to_the_snapshots();
}

// The other coordinators adopt the later state before they have a mark.
TEST_F(LaterCoordinatorSnapshot, ForcedChangeSkipsAStateThatWasAdoptedBeforeTheMarks) {
  restore_snapshots();
  take_snapshots(cluster->get_nodes());
  restore_snapshots(kRestoreId);
  expect_forced_change_returns_to_the_snapshots();
}

}  // namespace
}  // namespace cirrus::simulator
