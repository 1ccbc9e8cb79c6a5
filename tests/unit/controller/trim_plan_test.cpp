#include "roles/controller/trim_plan.h"

#include "unit/controller/registry_fixture.h"

namespace cirrus::controller {
namespace {

// Team 3 has nodes 1 to 3, and was created at version 100.
class TrimPlanTest : public RegistryFixture {
 protected:
  TrimPlanTest() {
    Team team{.id = kFirstTeamId};
    for (int index = 0; index < 3; ++index) team.members.push_back({reports[add_node()].node});
    metadata.apply({.base_version = 0, .changes = {PutTeam{team}}}, 100);
  }

  void report_progress(NodeId node, Version retained_version) {
    reports[node].storage = {.team = kFirstTeamId, .retained_version = retained_version};
    run_for(options.tick_interval);
  }

  void report_all(Version retained_version) {
    for (const NodeId node : {1, 2, 3}) report_progress(node, retained_version);
  }

  TrimPlan make_plan() const { return {{metadata, position, snapshot_version}, registry}; }

  std::vector<Version> get_trim_versions(size_t group_count = 1) const {
    return make_plan().get_trim_versions({.log_groups = std::vector<LogGroup>(group_count)});
  }

  Metadata metadata;
  Version position = 1000;
  Version snapshot_version = 900;
};

TEST_F(TrimPlanTest, MemberWithoutAReportHoldsTheTeamsCreation) {
  report_progress(1, 500);
  report_progress(2, 400);
  EXPECT_EQ(get_trim_versions()[0], 99);
  report_progress(3, 450);
  EXPECT_EQ(get_trim_versions()[0], 400);
  reports[3].storage->team = kNoTeam;
  run_for(100ms);
  EXPECT_EQ(get_trim_versions()[0], 99);
}

TEST_F(TrimPlanTest, EachGroupIsHeldByItsOwnStreamsAndByUnknownTeams) {
  report_all(2000);
  EXPECT_EQ(get_trim_versions()[0], 899);
  report_all(500);
  EXPECT_EQ(get_trim_versions(4), (std::vector<Version>{1000, 899, 899, 500}));
}

TEST_F(TrimPlanTest, DeadMemberHoldsItsLastReportUntilItIsReleased) {
  report_all(200);
  disconnect_node(3);
  report_all(500);
  run_for(100s);
  EXPECT_EQ(get_trim_versions()[0], 200);

  Team team = *metadata.find_team(kFirstTeamId);
  team.members[2].retention_version = TeamMember::kReleased;
  metadata.apply({.base_version = 1, .changes = {PutTeam{team}}}, 600);
  EXPECT_EQ(get_trim_versions()[0], 500);
}

TEST_F(TrimPlanTest, GenerationRetiresOnceItsEndIsTrimmed) {
  ClusterState state;
  for (const Version begin_version : {0, 300, 600}) {
    state.generations.push_back({.begin_version = begin_version, .log_groups = {{}, {}}});
  }
  const auto retire_at = [&](Version retained_version) {
    report_all(retained_version);
    make_plan().retire_generations(state);
    return state.generations.front().begin_version;
  };
  EXPECT_EQ(retire_at(299), 0);
  EXPECT_EQ(retire_at(300), 300);
  EXPECT_EQ(retire_at(5000), 600);
}

}  // namespace
}  // namespace cirrus::controller
