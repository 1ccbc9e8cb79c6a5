#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

using ReturningLogNode = ClusterFixture;

// Without the node, nine logs share four nodes, so one of those has three.
TEST_F(ReturningLogNode, MovesNoLogOffAnIdleNodeWithThree) {
  start_cluster(
      {.machines = std::vector<MachineLayout>(5, {kStatelessOnly, kLogOnly, kStorageOnly}),
       .configuration = {.log_group_count = 3}});
  Process& node = cluster->find_role(RoleKind::log);
  node.crash();
  run_transactions(1s);
  ASSERT_EQ(recovery_count, 1);
  node.restart();
  get_world().run_for(60s);
  EXPECT_EQ(recovery_count, 1);
  check_acknowledged_commits();
}

}  // namespace
}  // namespace cirrus::simulator
