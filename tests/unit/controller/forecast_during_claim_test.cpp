#include "protocol/salvage_messages.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

using ForecastDuringClaim = ClusterFixture;

// A blocked recovery claims the register again and again, and here each claim lacks its majority.
TEST_F(ForecastDuringClaim, DoesNotEndTheController) {
  start_cluster({.machines = std::vector<MachineLayout>(3, {kAnyRole}), .coordinator_count = 3});
  const GenerationId generation = cluster->inspect().view->get_generation().id;
  Process& controller = cluster->find_role(RoleKind::controller);
  const ProcessList other_nodes = get_other_nodes({&controller});
  other_nodes[0]->crash();
  other_nodes[1]->stall_disk(60s);
  get_world().run_for(1s);
  auto call = cluster->get_transport().call({controller.get_address(), kControllerService},
                                            ForecastSalvageRequest{generation, false});
  const Result<SalvageForecast> forecast =
      cluster->run(make_task<Result<SalvageForecast>>(std::move(call)));
  ASSERT_TRUE(forecast.is_ok()) << forecast.get_error().to_string();
  EXPECT_TRUE(forecast->losses.empty());
}

}  // namespace
}  // namespace cirrus::simulator
