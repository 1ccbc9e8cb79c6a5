// Zones that missed a generation return with their current disks. No snapshot is restored.

#include "cluster/register/register_client.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

using ReturningZones = ClusterFixture;

// The returned zones hold an earlier generation and most of its logs, as restored nodes would. But
// storage has acknowledged commits of the later generation, which the earlier state would abandon.
TEST_F(ReturningZones, ForcedChangeKeepsTheLaterStateIfAllItsLogNodesWereWiped) {
  constexpr NodeCapabilities kStatelessAndLog = {true, true, false};
  start_cluster({.machines = std::vector<MachineLayout>(5, {kStatelessAndLog, kStorageOnly}),
                 .coordinator_count = 5});
  run_transactions(2s);
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  ProcessList returning_nodes = cluster->get_machine(*logs[0]).nodes;
  std::ranges::copy(cluster->get_machine(*logs[1]).nodes, std::back_inserter(returning_nodes));
  for (Process* node : returning_nodes) node->crash();
  ASSERT_TRUE(cluster->set_value("key", "value").is_ok());
  run_transactions(12s);
  const GenerationId later_generation = cluster->inspect().view->get_generation().id;

  std::vector<Address> addresses = {logs[0]->get_address(), logs[1]->get_address()};
  for (Process* node : get_other_nodes(returning_nodes)) {
    node->crash();
    if (node == cluster->get_machine(*node).nodes[0]) {
      node->wipe_disk();
    } else {
      addresses.push_back(node->get_address());
    }
  }
  for (Process* node : cluster->get_nodes()) node->restart();
  get_world().run_for(8s);

  const Status status =
      cluster->run(force_coordinators(cluster->get_transport(), addresses, addresses));
  ASSERT_TRUE(status.is_ok()) << status.get_error().message;
  get_world().run_for(30s);
  EXPECT_EQ(fetch_status().controller.value().recovery.previous_generation, later_generation);
  EXPECT_TRUE(has_problem("--without-logs"));
}

}  // namespace
}  // namespace cirrus::simulator
