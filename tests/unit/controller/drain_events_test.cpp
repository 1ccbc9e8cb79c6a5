#include "cluster/status/replica_verifier.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

using DrainEvents = ClusterFixture;

// The drained node knows of its drain when it wins, because no other candidate runs.
TEST_F(DrainEvents, ControllerThatWasElectedWhileDrainedResigns) {
  start_cluster(
      {.machines = std::vector<MachineLayout>(3, {kLogOnly, kStatelessOnly, kStorageOnly}),
       .coordinator_count = 3});
  ProcessList candidates;
  for (const Machine& machine : cluster->get_machines()) candidates.push_back(machine.nodes[1]);
  std::erase_if(candidates,
                [&](const Process* node) { return has_role(*node, RoleKind::controller); });
  Process& drained_node = *candidates.front();
  ASSERT_TRUE(configure({.nodes_to_drain = {get_node_id(drained_node)}}).is_ok());
  run_transactions(5s);
  const ProcessList other_candidates = {candidates.back(),
                                        &cluster->find_role(RoleKind::controller)};
  for (Process* node : other_candidates) node->crash();
  get_world().run_for(5s);
  ASSERT_EQ(fetch_status().controller.value().address, drained_node.get_address());

  for (Process* node : other_candidates) node->restart();
  run_transactions(30s);
  EXPECT_FALSE(has_role(drained_node, RoleKind::controller));
  recovery_count = 0;
  run_transactions(30s);
  EXPECT_EQ(recovery_count, 0);
  check_acknowledged_commits();
}

TEST_F(DrainEvents, NodeThatLeavesItsTeamReportsNoDivergence) {
  start_cluster();
  std::vector<std::string> divergences;
  size_t stopped_copy_count = 0;
  get_world().get_trace().add_observer([&](const TraceEvent& event) {
    if (event.name == "storage_diverged") divergences.emplace_back(event.message);
    if (event.name == "storage_stopped") ++stopped_copy_count;
  });
  // A leaving node stops its copy only if that is faster than the confirmation of the others.
  const ProcessList storage_nodes = cluster->find_roles(RoleKind::storage);
  for (const Process* sender : storage_nodes) {
    for (const Process* receiver : storage_nodes) {
      if (sender != receiver) get_network().delay_traffic(*sender, *receiver, 50ms);
    }
  }
  for (const Process* node : std::span(storage_nodes).first(3)) {
    const NodeId id = get_node_id(*node);
    ASSERT_TRUE(configure({.nodes_to_drain = {id}}).is_ok());
    ASSERT_TRUE(run_transactions_until(
        [&] { return cluster->inspect().view->state.configuration.is_retired(id); }, 60s));
    ASSERT_TRUE(configure({.nodes_to_undrain = {id}}).is_ok());
    run_transactions(3s);
  }
  EXPECT_EQ(divergences, std::vector<std::string>());
  EXPECT_GT(stopped_copy_count, 0);

  check_acknowledged_commits();
  const Result<VerifyReport> report =
      cluster->run(verify_replicas(cluster->get_transport(), cluster->get_cluster_file()));
  ASSERT_TRUE(report.is_ok());
  EXPECT_TRUE(report->is_clean());
  EXPECT_GE(report->row_count, commit_count);
}

}  // namespace
}  // namespace cirrus::simulator
