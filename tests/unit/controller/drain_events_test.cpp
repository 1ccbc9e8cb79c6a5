#include "cluster/status/replica_verifier.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

using DrainEvents = ClusterFixture;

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
