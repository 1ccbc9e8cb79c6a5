#include "simulator/faults/recovery_commands.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

using LostCoordinator = ClusterFixture;

TEST_F(LostCoordinator, StatusNamesTheCommandWhileTheGenerationStillCommits) {
  start_cluster({.machines = std::vector<MachineLayout>(
                     5, {NodeCapabilities{false, false, false}, kAnyRole})});
  const ProcessList coordinators = cluster->find_roles(RoleKind::coordinator);
  coordinators[0]->crash();
  coordinators[1]->restart();
  coordinators[2]->restart();
  get_world().run_for(40s);
  EXPECT_TRUE(has_problem("The restarted coordinators cannot vote"));
  run_advised_command(*cluster);
  EXPECT_TRUE(cluster->wait_until_fully_replicated().is_ok());
  check_acknowledged_commits();
}

TEST_F(LostCoordinator, PowerLossThatDestroysAMachineNeedsTwoCommandsAndLosesNothing) {
  start_cluster({.machines = std::vector<MachineLayout>(5, {kAnyRole})});
  Process& lost_node = cluster->find_role(RoleKind::log);
  run_transactions(200ms);
  for (Process* node : cluster->get_nodes()) node->lose_power();
  for (Process* node : get_other_nodes({&lost_node})) node->restart();
  for (const char* command : {"cirruskv force-coordinators", "cirruskv recover"}) {
    get_world().run_for(10s);
    EXPECT_EQ(recovery_count, 0);
    EXPECT_TRUE(has_problem(command)) << command;
    run_advised_command(*cluster);
  }
  EXPECT_LT(run_transactions(1s), 5s);
  check_acknowledged_commits();
  EXPECT_TRUE(cluster->wait_until_fully_replicated(120s).is_ok());
}

}  // namespace
}  // namespace cirrus::simulator
