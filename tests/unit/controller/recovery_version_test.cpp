#include "roles/controller/recovery/recovery_version.h"

#include <gtest/gtest.h>

#include "roles/controller/recovery/tail_source_failures.h"
#include "roles/controller/state_changes.h"

namespace cirrus::controller {
namespace {

FencedReplica make_continuous(Version durable_version, Version known_committed_version = 0) {
  return {.reply = FenceReply{durable_version, known_committed_version, false}};
}
FencedReplica make_restarted(Version durable_version, Version known_committed_version = 0) {
  return {.reply = FenceReply{durable_version, known_committed_version, true}};
}
FencedReplica make_damaged(Version last_seen_version = 0, Version seen_committed_version = 0) {
  return {.reply = FenceReply{.is_damaged = true,
                              .last_seen_version = last_seen_version,
                              .seen_committed_version = seen_committed_version}};
}
FencedReplica make_silent() { return {}; }

// Returns -1 for the decision to wait.
Version choose_version(const std::vector<FencedGroup>& groups, RecoveryConditions conditions = {}) {
  const Result<RecoveryPoint> point = choose_recovery_point(groups, conditions);
  return point.is_ok() ? point->recovery_version : -1;
}

TEST(RecoveryVersion, OneContinuousReplicaSuffices) {
  EXPECT_EQ(choose_version({{make_silent(), make_continuous(50), make_damaged()}}), 50);
}

TEST(RecoveryVersion, AdvisedCommandCoversAllBlockedGroups) {
  const Result<RecoveryPoint> point = choose_recovery_point(
      {{make_restarted(50), make_silent(), make_silent()}, FencedGroup(3, make_silent())}, {});
  ASSERT_FALSE(point.is_ok());
  EXPECT_NE(point.get_error().message.find("--without-logs"), std::string::npos);
}

// Restored disks may hold all logs of an earlier generation, which `--without-logs` would discard.
TEST(RecoveryVersion, AdvisesAnEarlierStateFirstIfAllNodesLackTheirLogs) {
  FencedGroup group(3, {.error = Error{ErrorCode::unknown_service, {}}});
  const auto get_advice = [&] { return choose_recovery_point({group}, {}).get_error().message; };
  EXPECT_LT(get_advice().find("mark-restored"), get_advice().find("--without-logs"));
  group.back() = make_silent();
  EXPECT_EQ(get_advice().find("mark-restored"), std::string::npos);
}

TEST(RecoveryVersion, AdvisesNoEarlierStateIfAnotherGroupHasALog) {
  const FencedGroup denied_group(3, {.error = Error{ErrorCode::unknown_service, {}}});
  FencedGroup other_group = denied_group;
  other_group.back() = make_restarted(50);
  const std::string advice =
      choose_recovery_point({denied_group, other_group}, {}).get_error().message;
  EXPECT_EQ(advice.find("mark-restored"), std::string::npos);
  EXPECT_NE(advice.find("--without-logs"), std::string::npos);
}

TEST(RecoveryVersion, OldDiskCannotLowerTheVersion) {
  EXPECT_EQ(choose_version({{make_restarted(10), make_restarted(50), make_restarted(52)}}), 52);
  EXPECT_EQ(choose_version({{make_restarted(10), make_continuous(50), make_silent()}}), 50);
}

TEST(RecoveryVersion, RestartedReplicasWaitForEveryDiskOrForTheOperator) {
  const FencedGroup absent_replicas{make_silent(),
                                    {.error = Error{ErrorCode::unknown_service, {}}},
                                    {.error = Error{ErrorCode::data_corrupt, {}}}};
  for (const FencedReplica& absent : absent_replicas) {
    const std::vector<FencedGroup> groups{{make_restarted(10), make_restarted(50), absent}};
    EXPECT_EQ(choose_version(groups, {.has_restart_wait_ended = true}), -1);
    EXPECT_EQ(choose_version(groups, {.may_use_minority = true}), -1);
    EXPECT_EQ(choose_version(groups, {.has_restart_wait_ended = true, .may_use_minority = true}),
              50);
  }
}

TEST(RecoveryVersion, LaterVersionOfADamagedReplicaNeedsTheOperator) {
  EXPECT_EQ(choose_version({{make_restarted(10), make_restarted(50), make_damaged(50)}}), 50);
  const FencedGroup group{make_restarted(50), make_restarted(50), make_damaged(51)};
  EXPECT_EQ(choose_version({group}, {.has_restart_wait_ended = true}), -1);
  EXPECT_EQ(choose_version({group}, {.may_use_minority = true}), 50);
  EXPECT_EQ(choose_version({group, {make_continuous(51)}}), -1);
}

TEST(RecoveryVersion, ContinuousReplicaRefutesTheLaterVersionOfADamagedOne) {
  EXPECT_EQ(choose_version({{make_continuous(50), make_silent(), make_damaged(51)}}), 50);
  EXPECT_EQ(choose_version({{make_restarted(50), make_restarted(50), make_damaged(51)},
                            {make_continuous(50)}}),
            50);
}

TEST(RecoveryVersion, InvalidLastFramesAreTornWritesButProveTheirCommittedVersion) {
  FencedReplica torn = make_restarted(50, 40);
  torn.reply->last_seen_version = 60;
  torn.reply->seen_committed_version = 50;
  EXPECT_EQ(choose_version({{torn, torn, torn}}), 50);
  EXPECT_EQ(choose_version({{torn, torn, torn}, {make_restarted(45)}}), -1);
}

TEST(RecoveryVersion, HungDiskCountsForTheVersionAndIsTheLastSourceOfTheTail) {
  FencedReplica hung = make_restarted(50);
  hung.has_hung_disk = true;
  const FencedGroup group{make_restarted(10), hung, make_restarted(10)};
  EXPECT_EQ(choose_version({group}), -1);
  EXPECT_EQ(choose_version({group}, {.has_restart_wait_ended = true, .may_use_minority = true}),
            50);
  const Result<RecoveryPoint> point =
      choose_recovery_point({{hung, make_restarted(50)}}, {.has_restart_wait_ended = true});
  ASSERT_TRUE(point.is_ok());
  EXPECT_EQ(point->tail_sources[0].replicas.size(), 1);
}

TEST(RecoveryVersion, MinorityOfRestartedReplicasNeedsTheOperator) {
  const std::vector<FencedGroup> groups{{make_restarted(50), make_damaged(), make_damaged()}};
  EXPECT_EQ(choose_version(groups, {.has_restart_wait_ended = true}), -1);
  EXPECT_EQ(choose_version(groups, {.may_use_minority = true}), 50);
  EXPECT_EQ(choose_version({{make_damaged(), make_damaged(), make_damaged()}},
                           {.may_use_minority = true}),
            -1);
}

TEST(RecoveryVersion, EveryGroupMustAnswer) {
  const Result<RecoveryPoint> point =
      choose_recovery_point({{make_continuous(50)}, {make_silent()}}, {});
  ASSERT_FALSE(point.is_ok());
  EXPECT_NE(point.get_error().message.find("group 1"), std::string::npos);
}

TEST(RecoveryVersion, TakesTheMinimumOverGroupsAndListsTheSources) {
  const Result<RecoveryPoint> point = choose_recovery_point(
      {{make_continuous(60, 30), make_continuous(55, 40), make_restarted(45, 20)},
       {make_continuous(50, 35), make_restarted(49, 35), make_silent()}},
      {});
  ASSERT_TRUE(point.is_ok());
  EXPECT_EQ(point->begin_version, 40);
  EXPECT_EQ(point->recovery_version, 50);
  EXPECT_EQ(point->tail_sources[0].replicas.size(), 2);
  EXPECT_EQ(point->tail_sources[1].replicas.size(), 1);
}

TEST(RecoveryVersion, NeverEndsBelowAKnownCommittedVersion) {
  const FencedGroup old_disks{make_restarted(10), make_restarted(20), make_damaged()};
  EXPECT_EQ(choose_version({old_disks}, {.known_committed_version = 21}), -1);
  EXPECT_EQ(choose_version({old_disks, {make_continuous(60, 40)}}), -1);
}

TEST(RecoveryVersion, OperatorMayAcceptAGroupThatEndsBelowACommittedVersionAfterTheWait) {
  const std::vector<FencedGroup> groups{{make_continuous(95, 85)},
                                        {make_restarted(20, 15), make_damaged(), make_damaged()}};
  RecoveryConditions conditions{.known_committed_version = 90, .may_use_minority = true};
  EXPECT_EQ(choose_version(groups, conditions), -1);
  conditions.has_restart_wait_ended = true;
  const Result<RecoveryPoint> point = choose_recovery_point(groups, conditions);
  ASSERT_TRUE(point.is_ok());
  EXPECT_EQ(point->begin_version, 95);
  EXPECT_EQ(point->recovery_version, 95);
  EXPECT_EQ(point->last_surviving_versions, (std::map<size_t, Version>{{1, 20}}));
  conditions.applied_versions = {{0, 91}, {1, 92}};
  EXPECT_EQ(choose_version(groups, conditions), 92);
  // A storage node that lacks a committed version rules out no later one.
  conditions.applied_versions = {{1, 89}};
  EXPECT_EQ(choose_version(groups, conditions), 95);
}

TEST(RecoveryVersion, EndsAtTheHighestReplica) {
  EXPECT_EQ(choose_version({{make_continuous(60), make_continuous(50), make_restarted(10)}}), 60);
  EXPECT_EQ(choose_version({{make_restarted(60), make_continuous(50), make_silent()}}), 60);
  EXPECT_EQ(choose_version({{make_restarted(60), make_restarted(50), make_restarted(10)}}), 60);
}

TEST(RecoveryVersion, ReplicaThatCannotSupplyItsTailCountsAsAbsent) {
  for (const auto flag : {&FencedReplica::has_hung_disk, &FencedReplica::has_failed_as_source}) {
    FencedGroup group{make_continuous(60), make_continuous(55), make_continuous(50)};
    group[0].*flag = true;
    EXPECT_EQ(choose_version({group}), 55);
    group[1].*flag = group[2].*flag = true;
    EXPECT_EQ(choose_version({group}, {.has_restart_wait_ended = true}), 50);
    EXPECT_EQ(
        choose_version({group}, {.known_committed_version = 55, .has_restart_wait_ended = true}),
        55);
  }
}

TEST(RecoveryVersion, SourceFailsAfterOneAttemptForEachOfItsReplicas) {
  const std::vector<TailSource> sources{{{{{}, 1}}}, {{{{}, 2}, {{}, 3}}}};
  TailSourceFailures failures;
  failures.record_failed_attempt(sources);
  EXPECT_TRUE(failures.has_failed(1));
  EXPECT_FALSE(failures.has_failed(2) || failures.has_failed(3));
  failures.record_failed_attempt(sources);
  EXPECT_TRUE(failures.has_failed(2) && failures.has_failed(3));
}

TEST(RecoveryVersion, SoleContinuousReplicaNeedsAWitnessOrASecondReplica) {
  const auto choose_with = [](const FencedReplica& second, const ZoneEvidence& evidence) {
    FencedGroup group{make_continuous(50), second, make_silent()};
    for (size_t index = 0; index < group.size(); ++index) {
      group[index].instance.node.zone = fmt::format("zone{}", index);
    }
    mark_unconfirmed_replica(group, evidence);
    return choose_version({group});
  };
  EXPECT_EQ(choose_with(make_silent(), {}), -1);
  EXPECT_EQ(choose_with(make_silent(), {.witness_zones = {"zone0"}}), -1);
  EXPECT_EQ(choose_with(make_silent(), {.witness_zones = {"zone3"}, .restarted_zones = {"zone4"}}),
            50);
  EXPECT_EQ(choose_with(make_damaged(50), {}), -1);
  EXPECT_EQ(choose_with(make_restarted(51), {.restarted_zones = {"zone1", "zone2"}}), 51);
  EXPECT_EQ(choose_with(make_restarted(51), {.restarted_zones = {"zone1", "zone3"}}), -1);
  EXPECT_EQ(choose_with(make_restarted(51), {.restarted_zones = {"zone0", "zone1"}}), -1);
}

// The model: every replica had the committed version, and all but one per group may have old disks.
TEST(RecoveryVersion, KeepsEveryCommittedVersionInRandomCases) {
  constexpr Version kCommittedVersion = 100;
  Random random(1);
  int decision_count = 0;
  for (int trial = 0; trial < 20'000; ++trial) {
    std::vector<FencedGroup> groups(random.draw_between(1, 3));
    const uint64_t replica_count = random.draw_between(2, 5);
    for (FencedGroup& group : groups) {
      for (uint64_t count = 1 + random.draw_below(replica_count - 1); count > 0; --count) {
        group.push_back(make_restarted(random.draw_between(0, kCommittedVersion)));
      }
      while (group.size() < replica_count) {
        const Version version = kCommittedVersion + random.draw_between(0, 9);
        const FencedGroup choices{make_continuous(version), make_restarted(version),
                                  make_damaged(version), make_silent()};
        group.push_back(random.draw_element(choices));
      }
    }
    const Result<RecoveryPoint> point =
        choose_recovery_point(groups, {.has_restart_wait_ended = trial % 2 == 0});
    if (!point.is_ok()) continue;
    ++decision_count;
    ASSERT_GE(point->recovery_version, kCommittedVersion);
    for (const TailSource& source : point->tail_sources) ASSERT_FALSE(source.replicas.empty());
  }
  EXPECT_GT(decision_count, 1000);
}

TEST(StateChanges, StartVersionExceedsEveryGrantAndExpiry) {
  const VersionLimits limits{.max_versions_in_flight = 30'000'000, .max_commit_expiry = 50'000'000};
  Random random(1);
  EXPECT_GT(draw_start_version(100, limits, RecoveryKind::lossless, random), 80'000'100);
}

TEST(StateChanges, JumpsMergeAndExpire) {
  ClusterState state{.limits = {.read_window = 10, .outcome_retention = 100}};
  append_generation(state, {.recovery_version = 0, .start_version = 1000});
  append_generation(state, {.recovery_version = 1000, .start_version = 2000});
  append_generation(state, {.recovery_version = 2060, .start_version = 3000});
  EXPECT_EQ(state.recent_jumps, (std::vector<VersionJump>{{0, 2000}, {2060, 3000}}));
  append_generation(state, {.recovery_version = 3060, .start_version = 4000});
  EXPECT_EQ(state.recent_jumps, (std::vector<VersionJump>{{2060, 3000}, {3060, 4000}}));
}

TEST(StateChanges, ConfigureRequestIsCheckedAndIdempotent) {
  EXPECT_TRUE(
      check_configure_request({.resolver_count = 1000}, {}).has_error(ErrorCode::invalid_argument));
  ClusterConfiguration configuration{.commit_proxy_count = 2, .drained_nodes = {1}};
  const ConfigureRequest request{
      .resolver_count = 3, .nodes_to_drain = {2}, .nodes_to_undrain = {1}};
  apply_configure_request(request, configuration);
  apply_configure_request(request, configuration);
  EXPECT_EQ(configuration,
            (ClusterConfiguration{
                .commit_proxy_count = 2, .resolver_count = 3, .drained_nodes = {2}, .version = 1}));
}

}  // namespace
}  // namespace cirrus::controller
