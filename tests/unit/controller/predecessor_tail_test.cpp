#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// The last commit of a generation is in the tail that its successor's logs have copied. Those logs
// are then lost, and the parameter is the number of generations that are lost with them.
class PredecessorTail : public ClusterFixture, public testing::WithParamInterface<size_t> {};

TEST_P(PredecessorTail, ComesFromTheEarlierLogsIfItsCopyIsLost) {
  start_cluster(
      {.machines = std::vector<MachineLayout>(3, {kStatelessOnly, kLogOnly, kStorageOnly}),
       .coordinator_count = 3});
  ASSERT_TRUE(cluster->set_value("key", "in the tail").is_ok());
  std::map<Process*, DiskImage> old_disks;
  for (const Machine& machine : cluster->get_machines()) {
    for (Process* node : {machine.nodes[1], machine.nodes[2]})
      old_disks.emplace(node, node->snapshot_disk());
    machine.nodes[2]->crash();
  }
  Process* sequencer = &cluster->find_role(RoleKind::sequencer);
  while (recovery_count < GetParam()) {
    sequencer->restart();
    get_world().run_for(500ms);
    sequencer = &cluster->find_role(RoleKind::sequencer);
  }
  const std::vector<Generation> generations = cluster->inspect().view->state.generations;
  ASSERT_EQ(generations.size(), GetParam() + 1);
  ASSERT_LT(generations[1].begin_version, generations[1].recovery_version);

  for (Process* node : cluster->get_nodes()) node->crash();
  for (const auto& [node, disk] : old_disks) node->restore_disk(disk);
  for (Process* node : cluster->get_nodes()) node->restart();
  get_world().run_for(10s);
  ASSERT_FALSE(accept_reported_losses(*cluster, true).empty());
  const Result<std::optional<Bytes>> value = cluster->get_value("key");
  ASSERT_TRUE(value.is_ok()) << value.get_error().to_string();
  EXPECT_EQ(*value, "in the tail");
}

INSTANTIATE_TEST_SUITE_P(LostGenerations, PredecessorTail, testing::Values(1, 2));

}  // namespace
}  // namespace cirrus::simulator
