#include "roles/controller/trim_plan.h"

#include "unit/controller/registry_fixture.h"

namespace cirrus::controller {
namespace {

constexpr Duration kHoldTimeout = 5s;

// Team 3 has nodes 1 to 3, and was created at version 100.
class TrimPlanTest : public RegistryFixture {
 protected:
  TrimPlanTest() {
    Team team{.id = kFirstTeamId};
    for (int index = 0; index < 3; ++index) team.members.push_back({reports[add_node()].node});
    metadata.apply({.base_version = 0, .changes = {PutTeam{team}}}, 100);
  }

  void report_progress(NodeId node, Version retained_version, bool has_complete_copy = true) {
    reports[node].storage = {.team = kFirstTeamId,
                             .has_complete_copy = has_complete_copy,
                             .retained_version = retained_version};
    run_for(options.tick_interval);
  }

  void report_all(Version retained_version) {
    for (const NodeId node : {1, 2, 3}) report_progress(node, retained_version);
  }

  TrimPlan make_plan() const {
    return {{metadata, position, snapshot_version}, registry, kHoldTimeout, min_copy_count};
  }

  std::vector<Version> get_trim_versions(size_t group_count = 1) const {
    return make_plan().get_trim_versions({.log_groups = std::vector<LogGroup>(group_count)});
  }

  size_t min_copy_count = 1;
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

// The distributor deletes a surplus copy once enough members are listed with complete ones.
TEST_F(TrimPlanTest, MemberThatReturnsBehindTheTrimHasNoCopyUntilItHasPersisted) {
  const auto get_listed_node = [&] { return registry.list_nodes().at(2); };
  report_all(200);
  disconnect_node(3);
  report_all(500);
  run_for(kHoldTimeout);
  make_plan().record_trims(registry);

  reports[3].storage->durable_version = 499;
  const SessionId session = registry.open_session(reports[3]);
  EXPECT_FALSE(get_listed_node().report.storage->has_complete_copy);
  EXPECT_TRUE(get_listed_node().is_suspect);

  registry.close_session(3, session);
  reports[3].storage->durable_version = 500;
  registry.open_session(reports[3]);
  EXPECT_TRUE(get_listed_node().report.storage->has_complete_copy);
}

TEST_F(TrimPlanTest, NewControllerLearnsOfEarlierTrimsFromTheLogsAndTheRegister) {
  const RoleInstance log{reports[1].node, 77};
  std::vector<Generation> generations{{.begin_version = 300, .log_groups = {{{log}}}}};
  const auto has_copy = [&](Version durable_version, Version log_trimmed_version) {
    reports[1].roles = {
        {.kind = RoleKind::log, .service = 77, .trimmed_version = log_trimmed_version}};
    reports[3].storage = {
        .team = kFirstTeamId, .has_complete_copy = true, .durable_version = durable_version};
    run_for(options.tick_interval);
    return registry.list_nodes(generations).at(2).report.storage->has_complete_copy;
  };
  EXPECT_FALSE(has_copy(299, 300));
  EXPECT_TRUE(has_copy(300, 300));
  EXPECT_FALSE(has_copy(499, 500));
  EXPECT_TRUE(has_copy(500, 500));
}

TEST_F(TrimPlanTest, DeadMemberHoldsItsLastReportUntilTheTimeout) {
  report_all(200);
  disconnect_node(3);
  report_all(500);
  EXPECT_EQ(get_trim_versions()[0], 200);
  run_for(kHoldTimeout);
  EXPECT_EQ(get_trim_versions()[0], 500);
}

TEST_F(TrimPlanTest, DeadMembersHoldWhileNoLiveOneHasACopy) {
  report_all(200);
  disconnect_node(2);
  disconnect_node(3);
  report_progress(1, 500, false);
  run_for(2 * kHoldTimeout);
  EXPECT_EQ(get_trim_versions()[0], 200);
}

TEST_F(TrimPlanTest, DeadMembersHoldWhileFewerThanMinCopyCountRemain) {
  min_copy_count = 2;
  report_all(200);
  disconnect_node(2);
  disconnect_node(3);
  report_progress(1, 500);
  run_for(2 * kHoldTimeout);
  EXPECT_EQ(get_trim_versions()[0], 200);
  registry.open_session(reports[2]);
  report_progress(2, 400);
  EXPECT_EQ(get_trim_versions()[0], 400);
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
