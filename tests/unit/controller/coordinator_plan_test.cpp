#include "roles/controller/placement/coordinator_plan.h"

#include "unit/controller/registry_fixture.h"

namespace cirrus::controller {
namespace {

class CoordinatorPlanTest : public RegistryFixture {
 protected:
  void add_coordinators(size_t count) {
    while (state.coordinators.size() < count)
      state.coordinators.push_back(reports[add_node()].node);
  }

  std::set<NodeId> plan_members() const {
    std::set<NodeId> members;
    for (const NodeInfo& node : plan_coordinators(state, registry, options)) {
      members.insert(node.id);
    }
    return members;
  }

  bool can_apply_plan(Duration plan_time = {}) const {
    const std::vector<NodeInfo> members = plan_coordinators(state, registry, options);
    return can_resize_coordinators(state, registry, members, plan_time);
  }

  ClusterState state;
};

TEST_F(CoordinatorPlanTest, GrowsIntoFurtherZonesOnly) {
  add_coordinators(3);
  add_node({}, "zone-1");
  EXPECT_EQ(plan_members(), (std::set<NodeId>{1, 2, 3}));
  add_nodes(3);
  EXPECT_EQ(plan_members(), (std::set<NodeId>{1, 2, 3, 5, 6}));
}

TEST_F(CoordinatorPlanTest, ShrinksIfReplacementsWouldGiveAnAvailabilityZoneTheMajority) {
  add_nodes(11);
  for (auto& [id, report] : reports) {
    report.node.availability_zone = fmt::format("az{}", id <= 9 ? id % 3 : 0);
    if (id <= 9) state.coordinators.push_back(report.node);
  }
  silent_nodes = {1, 2};
  run_for(options.coordinator_replacement_timeout + 1s);
  state.coordinators = plan_coordinators(state, registry, options);
  std::map<std::string, int> member_counts;
  for (const NodeInfo& member : state.coordinators) ++member_counts[member.availability_zone];
  EXPECT_EQ(member_counts, (std::map<std::string, int>{{"az0", 3}, {"az1", 2}, {"az2", 2}}));
  EXPECT_EQ(plan_coordinators(state, registry, options), state.coordinators);
}

TEST_F(CoordinatorPlanTest, GrowthAwaitsAReportOfEachMember) {
  add_coordinators(4);
  run_for(options.tick_interval);
  add_node();
  EXPECT_FALSE(can_apply_plan());
  run_for(options.tick_interval);
  EXPECT_TRUE(can_apply_plan());
}

// The replacement of a drained member fails undetected, and a node of a further zone registers.
TEST_F(CoordinatorPlanTest, GrowthAwaitsAReportOfEachNewMember) {
  add_coordinators(4);
  state.configuration.drained_nodes = {4};
  const NodeId failed_node = add_node();
  run_for(options.tick_interval);
  silent_nodes.insert(failed_node);
  const NodeId new_node = add_node();
  run_for(options.tick_interval);
  ASSERT_EQ(plan_members(), (std::set<NodeId>{1, 2, 3, failed_node, new_node}));
  EXPECT_FALSE(can_apply_plan());
  run_for(options.node_silence_timeout);
  EXPECT_EQ(plan_members(), (std::set<NodeId>{1, 2, 3, new_node}));
  EXPECT_TRUE(can_apply_plan());
}

TEST_F(CoordinatorPlanTest, RemovalAwaitsAReportOfEachMemberAfterThePlan) {
  add_coordinators(5);
  run_for(options.tick_interval);
  const Duration plan_time = registry.get_clock();
  EXPECT_TRUE(can_apply_plan(plan_time));
  state.configuration.drained_nodes = {5};
  ASSERT_EQ(plan_members().size(), 4U);
  EXPECT_FALSE(can_apply_plan(plan_time));
  run_for(options.tick_interval);
  EXPECT_TRUE(can_apply_plan(plan_time));
}

TEST_F(CoordinatorPlanTest, RemovalAwaitsAReportOfTheDepartingMember) {
  add_coordinators(5);
  run_for(options.tick_interval);
  const Duration plan_time = registry.get_clock();
  state.configuration.drained_nodes = {5};
  silent_nodes.insert(5);
  run_for(options.tick_interval);
  ASSERT_EQ(plan_members().size(), 4U);
  EXPECT_FALSE(can_apply_plan(plan_time));
}

TEST_F(CoordinatorPlanTest, SpreadsMembersThatShareAZone) {
  for (int count = 0; count < 3; ++count)
    state.coordinators.push_back(reports[add_node({}, "shared")].node);
  EXPECT_EQ(plan_members(), (std::set<NodeId>{1, 2, 3}));
  add_node();
  EXPECT_EQ(plan_members(), (std::set<NodeId>{1, 2, 4}));
  add_node();
  EXPECT_EQ(plan_members(), (std::set<NodeId>{1, 4, 5}));
}

TEST_F(CoordinatorPlanTest, ReplacesADeadMemberAfterTheTimeoutAndADrainedOneAtOnce) {
  add_coordinators(5);
  add_nodes(2);
  disconnect_node(1);
  state.configuration.drained_nodes = {2};
  EXPECT_EQ(plan_members(), (std::set<NodeId>{1, 3, 4, 5, 6}));
  run_for(options.coordinator_replacement_timeout);
  EXPECT_EQ(plan_members(), (std::set<NodeId>{3, 4, 5, 6, 7}));
}

TEST_F(CoordinatorPlanTest, ReplacesAWipedMemberAtOnce) {
  add_coordinators(3);
  disconnect_node(1);
  const NodeId new_node = add_node({}, reports[1].node.zone);
  reports[new_node].node.address = reports[1].node.address;
  run_for(100ms);
  EXPECT_EQ(plan_members(), (std::set<NodeId>{2, 3, new_node}));
}

TEST_F(CoordinatorPlanTest, NeverShrinksBelowTheReplicaCount) {
  add_coordinators(4);
  disconnect_node(1);
  state.configuration.drained_nodes = {2};
  run_for(options.coordinator_removal_timeout);
  EXPECT_EQ(plan_members(), (std::set<NodeId>{2, 3, 4}));
}

TEST_F(CoordinatorPlanTest, WithoutAReplacementRemovesOnlyAMemberThatStillFails) {
  add_coordinators(6);
  disconnect_node(1);
  reports[2].disk_stall = 1s;
  run_for(2 * options.coordinator_replacement_timeout);
  EXPECT_EQ(plan_members().size(), 6);
  run_for(options.coordinator_removal_timeout);
  reports[2].disk_stall = {};
  run_for(200ms);
  ASSERT_TRUE(registry.is_suspect(get_record(2)));
  EXPECT_EQ(plan_members(), (std::set<NodeId>{2, 3, 4, 5, 6}));
}

TEST_F(CoordinatorPlanTest, NewZoneReplacesAFailedMemberInsteadOfJoiningIt) {
  add_coordinators(4);
  disconnect_node(1);
  add_node();
  EXPECT_EQ(plan_members(), (std::set<NodeId>{1, 2, 3, 4}));
  run_for(options.coordinator_replacement_timeout);
  EXPECT_EQ(plan_members(), (std::set<NodeId>{2, 3, 4, 5}));
}

TEST_F(CoordinatorPlanTest, OnlyADrainLeavesAnEvenNumber) {
  add_coordinators(5);
  disconnect_node(1);
  run_for(2 * options.coordinator_removal_timeout);
  EXPECT_EQ(plan_members(), (std::set<NodeId>{1, 2, 3, 4, 5}));
  state.configuration.drained_nodes = {1};
  EXPECT_EQ(plan_members(), (std::set<NodeId>{2, 3, 4, 5}));
  state.configuration.drained_nodes = {};
  disconnect_node(2);
  run_for(2 * options.coordinator_removal_timeout);
  EXPECT_EQ(plan_members(), (std::set<NodeId>{3, 4, 5}));
}

TEST_F(CoordinatorPlanTest, WaitsWhileTheNewSetCouldNotTakeOver) {
  add_coordinators(5);
  add_nodes(3);
  disconnect_node(1);
  disconnect_node(2);
  state.configuration.drained_nodes = {3};
  EXPECT_EQ(plan_members(), (std::set<NodeId>{1, 2, 3, 4, 5}));
  run_for(options.coordinator_replacement_timeout);
  EXPECT_EQ(plan_members(), (std::set<NodeId>{4, 5, 6, 7, 8}));
}

TEST_F(CoordinatorPlanTest, FollowsAMemberToItsNewAddress) {
  add_coordinators(3);
  reports[2].node.address.port = 999;
  run_for(100ms);
  EXPECT_EQ(plan_coordinators(state, registry, options).at(1).address.port, 999);
}

}  // namespace
}  // namespace cirrus::controller
