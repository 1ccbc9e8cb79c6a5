#include "protocol/salvage_messages.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

using DryRunDuringClaim = ClusterFixture;

// A blocked recovery claims the register again and again, and here each claim lacks its majority.
TEST_F(DryRunDuringClaim, DoesNotEndTheController) {
  start_cluster({.machines = std::vector<MachineLayout>(3, {kAnyRole}), .coordinator_count = 3});
  Process& controller = cluster->find_role(RoleKind::controller);
  const ProcessList other_nodes = get_other_nodes({&controller});
  other_nodes[0]->crash();
  other_nodes[1]->stall_disk(60s);
  get_world().run_for(1s);
  auto call = cluster->get_transport().call({controller.get_address(), kControllerService},
                                            PlanRecoveryRequest{});
  const Result<RecoveryPlan> plan = cluster->run(make_task<Result<RecoveryPlan>>(std::move(call)));
  ASSERT_TRUE(plan.is_ok()) << plan.get_error().to_string();
  EXPECT_EQ(plan->state, PlanState::planned) << plan->waiting_for;
  EXPECT_TRUE(plan->losses.empty());
}

}  // namespace
}  // namespace cirrus::simulator
