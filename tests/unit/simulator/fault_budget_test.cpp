#include "simulator/faults/fault_budget.h"

#include <gtest/gtest.h>

#include "simulator/cluster/message_tap.h"
#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {
namespace {

const FaultBudget::Zones kAllZones = {"a", "b", "c", "d", "e"};

FaultBudget make_replicated_budget(size_t replica_count, size_t coordinator_count) {
  FaultBudget budget(replica_count, coordinator_count);
  budget.reset();
  return budget;
}

TEST(FaultBudget, AllowsNoDataLossBeforeTheFirstFullReplication) {
  FaultBudget budget(3, 5);
  EXPECT_FALSE(budget.try_lose_data("a"));
  EXPECT_TRUE(budget.try_restart(kAllZones));
}

TEST(FaultBudget, OneLostZoneAllowsAnyRestartsWithFiveCoordinators) {
  FaultBudget budget = make_replicated_budget(3, 5);
  EXPECT_TRUE(budget.try_lose_data("a"));
  EXPECT_TRUE(budget.try_restart(kAllZones));
  EXPECT_FALSE(budget.try_lose_data("b"));
}

TEST(FaultBudget, OnlyALossWithRestartsInThreeZonesMayNeedTheOperator) {
  FaultBudget budget = make_replicated_budget(3, 5);
  ASSERT_TRUE(budget.try_restart(kAllZones));
  EXPECT_FALSE(budget.may_need_operator());
  budget.reset();
  ASSERT_TRUE(budget.try_lose_data("a") && budget.try_restart({"a", "b"}));
  EXPECT_FALSE(budget.may_need_operator());
  ASSERT_TRUE(budget.try_restart({"c"}));
  EXPECT_TRUE(budget.may_need_operator());
}

TEST(FaultBudget, TwoLostZonesAllowNoOtherRestart) {
  FaultBudget budget = make_replicated_budget(3, 5);
  EXPECT_TRUE(budget.try_lose_data("a"));
  EXPECT_TRUE(budget.try_lose_data("b"));
  EXPECT_TRUE(budget.try_restart({"a"}));
  EXPECT_FALSE(budget.try_restart({"c"}));
  EXPECT_FALSE(budget.try_lose_data("c"));
}

TEST(FaultBudget, ReplicasAndCoordinatorsBothLimitTheTolerance) {
  EXPECT_EQ(FaultBudget(1, 1).get_tolerance(), 0U);
  EXPECT_EQ(FaultBudget(2, 5).get_tolerance(), 1U);
  EXPECT_EQ(FaultBudget(3, 3).get_tolerance(), 1U);
  EXPECT_EQ(FaultBudget(3, 5).get_tolerance(), 2U);
}

TEST(FaultBudget, FollowsTheCoordinatorCountThroughADrain) {
  MessageTap tap;
  SimulatedCluster cluster(
      1,
      {.machines = std::vector<MachineLayout>(5, {kAnyRole}), .coordinator_count = 5, .tap = &tap});
  FaultContext context(cluster, {}, 1s);
  ASSERT_TRUE(cluster.wait_until_fully_replicated().is_ok());
  context.budget.reset();
  const auto allows_two_losses = [&] {
    FaultBudget budget = context.budget;
    EXPECT_TRUE(budget.try_lose_data("m1"));
    return budget.try_lose_data("m2");
  };
  EXPECT_TRUE(allows_two_losses());

  const ConfigureRequest drain{.targets_to_drain = {{.zone = "m0"}}};
  ASSERT_TRUE(cluster.run(send_configuration(cluster, drain)).is_ok());
  cluster.get_world().run_for(60s);
  ASSERT_EQ(cluster.find_roles(RoleKind::coordinator).size(), 4U);
  EXPECT_FALSE(allows_two_losses());
  context.budget.reset();
  EXPECT_FALSE(allows_two_losses());

  cluster.add_machine({kAnyRole});
  cluster.get_world().run_for(60s);
  ASSERT_EQ(cluster.find_roles(RoleKind::coordinator).size(), 5U);
  context.budget.reset();
  EXPECT_TRUE(allows_two_losses());
}

TEST(FaultBudget, UndetectedDamageOutlastsAReset) {
  FaultBudget budget = make_replicated_budget(2, 3);
  EXPECT_TRUE(budget.try_damage("a"));
  budget.reset();
  EXPECT_FALSE(budget.try_lose_data("b"));
  budget.forget_damage("a");
  budget.reset();
  EXPECT_TRUE(budget.try_lose_data("b"));
}

}  // namespace
}  // namespace cirrus::simulator
