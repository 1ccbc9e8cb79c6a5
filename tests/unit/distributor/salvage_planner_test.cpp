#include "roles/distributor/salvage_planner.h"

#include <gtest/gtest.h>

#include "roles/distributor/id_allocation.h"

namespace cirrus::distributor {
namespace {

using enum CopyDescription::State;

// Team 3 of nodes 1 and 2 owns all keys. A forced recovery has ended the logs at version 100.
class SalvageTest : public testing::Test {
 protected:
  static constexpr TeamId kNextTeam = 50;

  SalvageTest() {
    const Team team{.id = 3, .members = {{.node = {1}}, {.node = {2}}}};
    metadata.apply({0, {PutTeam{team}, AssignShard{all_keys, {3}}}}, 20);
  }

  void add_copy(NodeId node, CopyDescription::State state, TeamId team, Version version,
                const KeyRange& range) {
    const HistoryPoint point{state == following ? 1000 : 10, version};
    survey[node] = {{.node = {node}}, {state, team, point, {{range, true, true}}}};
  }

  std::vector<KeyRange> apply_salvage() {
    const SalvagePlan plan = plan_salvage(metadata, history, survey, kNextTeam);
    metadata.apply({metadata.get_version(), plan.changes}, 2000);
    EXPECT_FALSE(metadata.is_salvage_pending(history));
    return plan.lost_ranges;
  }

  NodeId get_first_holder(BytesView key) const {
    return metadata.find_team(metadata.get_shards().find(key).value.owner)->members[0].node.id;
  }

  const KeyRange all_keys{"", Bytes(kAbsoluteKeyEnd)};
  const History history{{{10, 0}, {1000, 100}}, 1000, {1000, 100}};
  Metadata metadata;
  CopySurvey survey;
};

TEST_F(SalvageTest, KeepsATeamThatFollowsItsStream) {
  add_copy(1, following, 3, 1500, all_keys);
  add_copy(2, stranded, 3, 50, all_keys);
  EXPECT_TRUE(metadata.is_salvage_pending(history));
  EXPECT_TRUE(find_copies_to_strand(metadata, history, survey).empty());
  EXPECT_TRUE(apply_salvage().empty());
  EXPECT_FALSE(metadata.is_abandoned(3));
}

TEST_F(SalvageTest, StrandsAnOlderOrContradictingCopy) {
  add_copy(1, following, 3, 1500, {"", "m1"});
  EXPECT_EQ(find_copies_to_strand(metadata, history, survey), std::set<NodeId>{1});
  add_copy(1, following, 3, 1500, all_keys);
  add_copy(2, stranded, 3, 150, all_keys);
  EXPECT_EQ(find_copies_to_strand(metadata, history, survey), std::set<NodeId>{1});
}

TEST_F(SalvageTest, GivesEachRangeToItsNewestCopyAndRestoresTenants) {
  add_copy(1, stranded, 3, 120, all_keys);
  add_copy(2, stranded, 3, 180, {"", "m1"});
  add_copy(7, stranded, 4, 170, {"m1", all_keys.end});
  survey[7].description.tenants = {make_tenant_id(64)};
  EXPECT_TRUE(apply_salvage().empty());
  EXPECT_EQ(get_first_holder("a"), 2);
  EXPECT_EQ(get_first_holder("z"), 7);
  EXPECT_TRUE(metadata.is_abandoned(3));
  EXPECT_NE(metadata.find_tenant_by_name("recovered-0200000000000000"), nullptr);
}

TEST_F(SalvageTest, ReportsARangeWithoutACopy) {
  add_copy(2, stranded, 3, 180, {"", "m1"});
  EXPECT_EQ(apply_salvage(), (std::vector<KeyRange>{{"m1", all_keys.end}}));
}

TEST_F(SalvageTest, LeavesATeamWhoseMembersAreAllDown) {
  add_copy(7, stranded, 4, 170, {"m1", all_keys.end});
  EXPECT_TRUE(apply_salvage().empty());
  EXPECT_EQ(get_first_holder("z"), 1);
}

TEST_F(SalvageTest, TeamIdsSkipOnlyAfterAPossibleLoss) {
  Random random(1);
  EXPECT_EQ(choose_next_team_id(metadata, {}, random), 4);
  EXPECT_GT(choose_next_team_id(metadata, history, random), 10'000);
}

}  // namespace
}  // namespace cirrus::distributor
