#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

using CoordinatorCount = ClusterFixture;

// Three coordinators would wait for the lost one, so four zones must keep four.
TEST_F(CoordinatorCount, FourSurviveALossAndARestart) {
  start_cluster({.machines = std::vector<MachineLayout>(4, {kAnyRole}), .coordinator_count = 4});
  const ProcessList nodes = cluster->get_nodes();
  nodes[0]->crash();
  nodes[1]->restart();
  EXPECT_LT(run_transactions(1s), 5s);
  check_acknowledged_commits();
}

TEST_F(CoordinatorCount, TwoReplicasAreFullyReplicatedOnceTheLostZoneIsDrained) {
  start_cluster({.machines = std::vector<MachineLayout>(3, {kAnyRole}),
                 .coordinator_count = 3,
                 .configuration = {.replica_count = 2}});
  Process& lost_node = *cluster->get_nodes()[0];
  const NodeId id = get_node_id(lost_node);
  lost_node.crash();
  get_world().run_for(90s);
  EXPECT_FALSE(fetch_status().is_fully_replicated);
  EXPECT_TRUE(has_problem("Of 3 coordinators"));
  ASSERT_TRUE(configure({.nodes_to_drain = {id}}).is_ok());
  EXPECT_TRUE(run_transactions_until([&] { return fetch_status().is_fully_replicated; }, 30s));
}

TEST_F(CoordinatorCount, IdleCoordinatorsWithHungDisksAreReportedAndReplaced) {
  // The first five machines are the coordinators, and have no other role that writes.
  std::vector<MachineLayout> machines(5, {kStatelessOnly});
  machines.resize(8, {kAnyRole});
  start_cluster({.machines = machines, .coordinator_count = 5});
  run_transactions(30s);
  for (const size_t index : {0, 1}) cluster->get_nodes()[index]->stall_disk(3600s);
  EXPECT_TRUE(run_transactions_until([&] { return has_problem("has a hung disk"); }, 15s));
  EXPECT_FALSE(fetch_status().is_fully_replicated);
  run_transactions(45s);
  EXPECT_TRUE(fetch_status().is_fully_replicated);
  cluster->get_nodes()[2]->crash();
  cluster->find_role(RoleKind::sequencer).restart();
  EXPECT_LT(run_transactions(10s), 5s);
  check_acknowledged_commits();
}

TEST_F(CoordinatorCount, OldSoleCoordinatorWithItsOldClusterFileRejoins) {
  cluster.emplace(1, ClusterOptions{.machines = std::vector<MachineLayout>(5, {kAnyRole}),
                                    .coordinator_count = 1});
  Process& first_node = *cluster->get_nodes()[0];
  const DiskImage old_disk = first_node.snapshot_disk();
  run_transactions(10s);
  first_node.crash();
  first_node.restore_disk(old_disk);
  // No inspection has changed the simulator's cluster file yet.
  ASSERT_EQ(cluster->get_cluster_file().coordinators.size(), 1U);
  cluster->update_cluster_file(first_node);
  run_transactions(60s);
  first_node.restart();
  EXPECT_LT(run_transactions(10s), 5s);
  check_acknowledged_commits();
  const Status status = cluster->wait_until_fully_replicated();
  EXPECT_TRUE(status.is_ok()) << status.get_error().to_string();
}

}  // namespace
}  // namespace cirrus::simulator
