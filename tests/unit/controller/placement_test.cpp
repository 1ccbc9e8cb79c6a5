#include "roles/controller/placement/placement_reconciler.h"
#include "unit/controller/registry_fixture.h"

namespace cirrus::controller {
namespace {

class PlacementTest : public RegistryFixture {
 protected:
  Result<GenerationRoles> place_generation() {
    return Placement(registry, view.state.configuration, 0).place_generation(random);
  }

  // Makes `view` that of a new generation whose roles report as healthy.
  void start_generation() {
    const GenerationRoles roles = *place_generation();
    view.state.generations = {{.start_version = 1, .log_groups = roles.log_groups}};
    view.transaction_roles = roles.transaction_roles;
    registry.set_log_groups(roles.log_groups);
    reconciler.emplace(registry, options, 0, random);
    reconciler->record_failed_nodes(nullptr);
    reconciler->record_restricted_nodes(view);
    reconciler->update_replaceable_roles(view);
    std::map<NodeId, BootId> boot_ids;
    for (const PlacedRole& role : list_roles(roles.log_groups, roles.transaction_roles)) {
      boot_ids[role.instance.node.id] = 1;
      reports[role.instance.node.id].roles.push_back({role.kind, role.instance.service});
    }
    detector.emplace(registry, view, boot_ids, 2s);
    run_for(options.tick_interval);
  }

  std::set<NodeId> get_log_nodes() const {
    std::set<NodeId> nodes;
    for (const LogGroup& group : view.get_generation().log_groups) {
      for (const RoleInstance& log : group.replicas) nodes.insert(log.node.id);
    }
    return nodes;
  }

  RoleHealth& get_health(const RoleInstance& instance) {
    return *std::ranges::find(reports[instance.node.id].roles, instance.service,
                              &RoleHealth::service);
  }

  bool is_recovery_proposed_within(Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      run_for(250ms);
      reconciler->update_replaceable_roles(view);
      if (reconciler->find_recovery_reason(view)) return true;
    }
    return false;
  }

  bool is_recovery_proposed_at(Duration cpu_time_per_second, NodeId node) {
    for (int second = 0; second < 60; ++second) {
      reports[node].cpu_time += cpu_time_per_second;
      if (is_recovery_proposed_within(1s)) return true;
    }
    return false;
  }

  ClusterView view;
  std::optional<PlacementReconciler> reconciler;
  std::optional<FaultDetector> detector;
};

TEST_F(PlacementTest, ACommitProxyAvoidsANodeThatLacksTheMetadata) {
  for (const char* zone : {"a", "b", "c", "d"}) add_node({}, zone);
  const auto place_proxy = [&] {
    return place_generation()->transaction_roles.commit_proxies.at(0).node.id;
  };
  const NodeId least_loaded_node = place_proxy();
  reports[least_loaded_node].lacks_metadata = true;
  run_for(options.tick_interval);
  EXPECT_NE(place_proxy(), least_loaded_node);
}

TEST_F(PlacementTest, OverloadedProxyGetsASecondAlthoughAllNodesHavePenalties) {
  options.fault_penalty_duration = 480s;
  add_nodes(6, kStateless);
  add_nodes(3, kLog);
  for (auto& [id, report] : reports) {
    report.node.address.host = fmt::format("10.0.1.{}", id);
    registry.open_session(report);
  }
  start_generation();
  for (const auto& [id, report] : reports) registry.record_fault(id);
  const auto is_growth_proposed_within = [&](Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 250ms) {
      get_health(view.transaction_roles.commit_proxies.front()).packet_count += 10'000;
      if (is_recovery_proposed_within(250ms)) return true;
    }
    return false;
  };
  // The nodes count as just failed for a sixteenth of their penalty.
  EXPECT_FALSE(is_growth_proposed_within(29s));
  EXPECT_TRUE(is_growth_proposed_within(20s));
}

TEST_F(PlacementTest, LogsNeedDistinctZones) {
  for (const char* zone : {"a", "a", "b", "b"}) add_node({}, zone);
  EXPECT_TRUE(place_generation().has_error(ErrorCode::unavailable));
  add_node({}, "c");
  start_generation();
  EXPECT_EQ(get_log_nodes(), (std::set<NodeId>{1, 3, 5}));
}

TEST_F(PlacementTest, RetiredNodeGetsNoLogAlthoughNoOtherExists) {
  add_nodes(3, kLog);
  add_node(kStateless);
  view.state.configuration.drained_nodes = {1};
  ASSERT_TRUE(place_generation().is_ok());
  view.state.configuration.retired_nodes = {1};
  EXPECT_TRUE(place_generation().has_error(ErrorCode::unavailable));
  add_node(kLog);
  start_generation();
  EXPECT_EQ(get_log_nodes(), (std::set<NodeId>{2, 3, 5}));
}

TEST_F(PlacementTest, AvoidsUnfitNodesUnlessNoOtherExists) {
  add_nodes(3, kLog);
  add_node(kStateless);
  view.state.configuration.drained_nodes = {1};
  reports[2].disk_space.available_bytes = 0;
  registry.record_fault(3);
  run_for(100ms);
  start_generation();
  EXPECT_EQ(get_log_nodes(), (std::set<NodeId>{1, 2, 3}));
  EXPECT_FALSE(is_recovery_proposed_within(10s));
  add_nodes(3, kLog);
  EXPECT_TRUE(is_recovery_proposed_within(250ms));
  start_generation();
  EXPECT_EQ(get_log_nodes(), (std::set<NodeId>{5, 6, 7}));
}

TEST_F(PlacementTest, RolesThatClientsCallLeaveANodeWithAWrongClock) {
  add_nodes(3);
  const auto list_hosts = [&] {
    return std::vector{view.transaction_roles.commit_proxies.at(0).node.id,
                       view.read_version_proxies.at(0).node.id, view.distributor->node.id};
  };
  for (size_t index = 0; index < 3; ++index) {
    for (auto& [id, report] : reports) report.wall_time_seconds = 1'000'000 + 20 * id;
    run_for(options.tick_interval);
    start_generation();
    ASSERT_FALSE(is_recovery_proposed_within(1s));
    const NodeId node = list_hosts()[index];
    *reports[node].wall_time_seconds += index == 1 ? -7200 : 7200;
    if (is_recovery_proposed_within(5s)) start_generation();
    EXPECT_EQ(std::ranges::count(list_hosts(), node), 0) << "index " << index;
  }
}

TEST_F(PlacementTest, LogPrefersAnUnfitNodeToAHungDisk) {
  add_nodes(4);
  view.state.configuration.drained_nodes = {4};
  reports[1].disk_stall = options.hung_disk_stall;
  run_for(options.tick_interval);
  start_generation();
  EXPECT_EQ(get_log_nodes(), (std::set<NodeId>{2, 3, 4}));
  EXPECT_FALSE(is_recovery_proposed_within(10s));
  reports[1].disk_stall = {};
  EXPECT_TRUE(is_recovery_proposed_within(5s));
}

TEST_F(PlacementTest, SlowLinkOutweighsEarlierFaultsOfOtherNodes) {
  add_nodes(4);
  start_generation();
  for (int count = 0; count < 5; ++count) registry.record_link_fault(4);
  reports[1].is_link_slow = true;
  EXPECT_TRUE(is_recovery_proposed_within(250ms));
  start_generation();
  EXPECT_EQ(get_log_nodes(), (std::set<NodeId>{2, 3, 4}));
  EXPECT_FALSE(is_recovery_proposed_within(60s));
}

TEST_F(PlacementTest, LogPrefersAnUnfitNodeToTheZoneOfACutLink) {
  for (const char* zone : {"a", "a", "b", "c", "d"}) add_node({}, zone);
  view.state.configuration.drained_nodes = {5};
  registry.record_link_fault(1);
  start_generation();
  EXPECT_EQ(get_log_nodes(), (std::set<NodeId>{3, 4, 5}));
}

TEST_F(PlacementTest, AvoidsTheCommonEndOfTwoCutLinks) {
  add_nodes(4);
  for (int count = 0; count < 5; ++count) registry.record_fault(3);
  for (const NodeId peer : {2, 3}) {
    run_for(200ms);
    registry.record_link_fault(1);
    registry.record_link_fault(peer);
  }
  start_generation();
  EXPECT_EQ(get_log_nodes(), (std::set<NodeId>{2, 3, 4}));
}

TEST_F(PlacementTest, IdleClusterOfAnySizeHasOneOfEachRole) {
  add_nodes(1000);
  const RoleCounts counts = Placement(registry, view.state.configuration, 0).get_role_counts();
  EXPECT_EQ(
      counts.commit_proxies + counts.read_version_proxies + counts.resolvers + counts.log_groups,
      4);
}

TEST_F(PlacementTest, FleetSpreadsEachRoleOverItsOwnNode) {
  add_nodes(900, kStorage);
  add_nodes(50, kLog);
  add_nodes(60, kStateless);
  view.state.configuration = {.commit_proxy_count = 9, .resolver_count = 3, .log_group_count = 15};
  start_generation();
  const std::vector<PlacedRole> roles =
      list_roles(view.get_generation().log_groups, view.transaction_roles);
  std::set<NodeId> nodes;
  for (const PlacedRole& role : roles) nodes.insert(role.instance.node.id);
  EXPECT_GT(view.get_generation().log_groups.size(), 10);
  EXPECT_EQ(nodes.size(), roles.size());
  disconnect_node(1);
  EXPECT_FALSE(is_recovery_proposed_within(5s));
}

TEST_F(PlacementTest, ThirdLogOfANodeIsWorseThanAnEarlierFaultButNotThanARecentOne) {
  add_nodes(15, kLog);
  add_nodes(3, kStateless);
  view.state.configuration.log_group_count = 5;
  const auto count_logs = [&](NodeId node) {
    const GenerationRoles roles = *place_generation();
    return std::ranges::count(list_roles(roles.log_groups, roles.transaction_roles), node,
                              [](const PlacedRole& role) { return role.instance.node.id; });
  };
  for (NodeId node = 4; node <= 15; ++node) registry.record_fault(node);
  EXPECT_EQ(count_logs(1), 5);
  run_for(options.fault_penalty_duration / 2);
  EXPECT_EQ(count_logs(1), 2);
  run_for(options.fault_penalty_duration);
  EXPECT_EQ(count_logs(1), 1);
}

TEST_F(PlacementTest, LightRolesPreferAReadVersionProxyToARoleOfTheGeneration) {
  add_nodes(3, kLog);
  add_nodes(6, kStateless);
  view.state.configuration = {
      .commit_proxy_count = 3, .read_version_proxy_count = 2, .resolver_count = 1};
  start_generation();
  for (const RoleInstance& proxy : view.read_version_proxies) {
    reports[proxy.node.id].roles.push_back({RoleKind::read_version_proxy, proxy.service});
  }
  run_for(options.tick_interval);
  view.distributor = view.rate_limiter = std::nullopt;
  reconciler->update_replaceable_roles(view);
  const std::set<NodeId> nodes{view.distributor->node.id, view.rate_limiter->node.id};
  EXPECT_EQ(nodes,
            std::set({view.read_version_proxies[0].node.id, view.read_version_proxies[1].node.id}));
}

TEST_F(PlacementTest, OnlyAStrictImprovementCausesARecovery) {
  view.state.configuration.commit_proxy_count = 2;
  add_nodes(3, kLog);
  add_node(kStateless);
  start_generation();
  add_nodes(3, kLog);
  add_nodes(3, kStorage);
  EXPECT_FALSE(is_recovery_proposed_within(10s));
  add_nodes(3, kStateless);
  EXPECT_FALSE(is_recovery_proposed_within(2s));
  EXPECT_TRUE(is_recovery_proposed_within(2s));
  start_generation();
  EXPECT_FALSE(is_recovery_proposed_within(10s));
}

TEST_F(PlacementTest, ReturningNodeCausesARecoveryOnlyIfARoleLacksCpuTime) {
  add_nodes(3, kLog);
  add_nodes(4, kStateless);
  view.state.configuration.commit_proxy_count = 3;
  disconnect_node(7);
  start_generation();
  registry.open_session(reports[7]);
  EXPECT_FALSE(is_recovery_proposed_at(300ms, 4));
  EXPECT_FALSE(is_recovery_proposed_at(700ms, 5));
  EXPECT_TRUE(is_recovery_proposed_at(700ms, 4));
}

// The greedy placement may find a cheaper arrangement of the same nodes after any recovery.
TEST_F(PlacementTest, RearrangementOfTheSameNodesCausesNoRecovery) {
  add_nodes(4);
  start_generation();
  const NodeInfo log_node = view.get_generation().log_groups.front().replicas.front().node;
  TransactionRoles& roles = view.transaction_roles;
  ASSERT_NE(roles.sequencer.node, log_node);
  roles.sequencer.node = roles.commit_proxies.at(0).node = roles.resolvers.at(0).node = log_node;
  EXPECT_FALSE(is_recovery_proposed_within(10s));
  add_node(kStateless);
  EXPECT_TRUE(is_recovery_proposed_within(10s));
}

TEST_F(PlacementTest, NoLinkFaultPutsAllLogsIntoOneAvailabilityZone) {
  add_nodes(9);
  std::vector<NodeInfo> coordinators;
  for (auto& [id, report] : reports) {
    report.node.availability_zone = fmt::format("az{}", id % 3);
    report.is_link_slow = id % 3 != 0;
    coordinators.push_back(report.node);
  }
  registry.set_coordinators(coordinators);
  run_for(options.tick_interval);
  registry.record_link_faults({1, 2, 4, 5, 7, 8});
  start_generation();
  EXPECT_NE(get_log_nodes(), (std::set<NodeId>{3, 6, 9}));
}

TEST_F(PlacementTest, SpellingsOfOneZoneHoldOneLog) {
  for (const char* zone : {"db1", "DB1", "db1\r", "db2"}) add_node({}, zone);
  EXPECT_TRUE(place_generation().has_error(ErrorCode::unavailable));
}

TEST_F(PlacementTest, DefaultLayoutRecoversOnlyForAStrictImprovement) {
  add_nodes(3);
  start_generation();
  add_nodes(3, kStorage);
  EXPECT_FALSE(is_recovery_proposed_within(10s));
  add_nodes(3, kStateless);
  EXPECT_FALSE(is_recovery_proposed_within(2s));
  EXPECT_TRUE(is_recovery_proposed_within(2s));
  start_generation();
  EXPECT_FALSE(is_recovery_proposed_within(10s));
}

TEST_F(PlacementTest, DefaultLayoutUsesAReturningNodeOnlyIfARoleLacksCpuTime) {
  add_nodes(3);
  add_node(kStateless);
  disconnect_node(4);
  start_generation();
  registry.open_session(reports[4]);
  const NodeId sequencer = view.transaction_roles.sequencer.node.id;
  EXPECT_FALSE(is_recovery_proposed_at(300ms, sequencer));
  EXPECT_FALSE(is_recovery_proposed_at(700ms, 4));
  EXPECT_TRUE(is_recovery_proposed_at(700ms, sequencer));
}

class SlowMachinePlacement : public PlacementTest {
 protected:
  static constexpr ProbeTimes kNormalTimes{50us, 2ms, 1ms};
  static constexpr ProbeTimes kSlowTimes{150us, 6ms, 3ms};

  SlowMachinePlacement() {
    add_nodes(6, kLog);
    add_nodes(6, kStateless);
    for (auto& [id, report] : reports) {
      report.node.address.host = report.node.zone;
      report.probe_times = kNormalTimes;
    }
    run_for(options.tick_interval);
    start_generation();
  }
};

TEST_F(SlowMachinePlacement, LogsLeaveOneSlowMachineAfterAnother) {
  for (const NodeId node : {1, 2}) {
    reports[node].probe_times->durable_write *= 2;
    EXPECT_FALSE(is_recovery_proposed_within(25s));
    ASSERT_TRUE(is_recovery_proposed_within(5s));
    start_generation();
    EXPECT_FALSE(get_log_nodes().contains(node));
    EXPECT_FALSE(is_recovery_proposed_within(100s));
  }
  for (auto& [id, report] : reports) report.probe_times = kNormalTimes;
  EXPECT_FALSE(is_recovery_proposed_within(2000s));
}

TEST_F(SlowMachinePlacement, LoadOfTheRolesThemselvesCausesNoRecovery) {
  options.commit_node_core_count = 1;  // The load below must not add nodes.
  for (const NodeId node : get_log_nodes()) reports[node].probe_times->durable_write *= 5;
  NodeReport& sequencer = reports[view.transaction_roles.sequencer.node.id];
  sequencer.probe_times->round_trip *= 5;
  for (int second = 0; second < 120; ++second) {
    sequencer.cpu_time += 900ms;
    ASSERT_FALSE(is_recovery_proposed_within(1s));
  }
}

TEST_F(SlowMachinePlacement, RolesStayUnlessAnIdleMachineCanTakeThem) {
  view.state.configuration.read_version_proxy_count = 5;
  start_generation();
  const std::vector<RoleInstance> proxies = view.read_version_proxies;
  reports[proxies.front().node.id].probe_times = kSlowTimes;
  reports[view.transaction_roles.sequencer.node.id].probe_times = kSlowTimes;
  EXPECT_FALSE(is_recovery_proposed_within(120s));
  EXPECT_EQ(view.read_version_proxies, proxies);
}

TEST_F(SlowMachinePlacement, MachineThatIsFastAgainIsNotBlamed) {
  reports[1].probe_times = kSlowTimes;
  ASSERT_TRUE(is_recovery_proposed_within(30s));
  for (const NodeId spare : {4, 5, 6}) registry.record_fault(spare);
  start_generation();
  ASSERT_TRUE(get_log_nodes().contains(1));
  reports[1].probe_times = ProbeTimes{40us, 1ms, 900us};
  EXPECT_FALSE(is_recovery_proposed_within(600s));
}

TEST_F(SlowMachinePlacement, SlowMachineThatKeptItsLogIsVacatedByTheNextSnapshot) {
  reports[1].probe_times = kSlowTimes;
  ASSERT_TRUE(is_recovery_proposed_within(30s));
  for (const NodeId spare : {4, 5, 6}) registry.record_fault(spare);
  start_generation();
  ASSERT_TRUE(get_log_nodes().contains(1));
  EXPECT_FALSE(is_recovery_proposed_within(90s));
  ASSERT_TRUE(is_recovery_proposed_within(20s));
  start_generation();
  EXPECT_FALSE(get_log_nodes().contains(1));
}

// Each minute, each machine is slow with a probability of 20%.
TEST_F(SlowMachinePlacement, NoisyMachinesCauseOneNeedlessRecoveryInHalfAnHour) {
  constexpr int kMinuteCount = 240;
  int recovery_count = 0;
  int needless_count = 0;
  std::set<NodeId> vacated_nodes;
  const auto is_slow = [this](NodeId node) {
    return reports[node].probe_times->computation == kSlowTimes.computation;
  };
  for (int minute = 0; minute < kMinuteCount; ++minute) {
    for (auto& [id, report] : reports) {
      report.probe_times = random.draw_boolean(0.2) ? kSlowTimes : kNormalTimes;
    }
    if (!vacated_nodes.empty() && std::ranges::none_of(vacated_nodes, is_slow)) ++needless_count;
    vacated_nodes.clear();
    for (int step = 0; step < 240; ++step) {
      if (!is_recovery_proposed_within(250ms)) continue;
      ++recovery_count;
      vacated_nodes = get_log_nodes();
      vacated_nodes.insert(view.transaction_roles.sequencer.node.id);
      std::erase_if(vacated_nodes, std::not_fn(is_slow));
      needless_count += vacated_nodes.empty() ? 1 : 0;
      start_generation();
    }
  }
  RecordProperty("recovery_count", recovery_count);
  RecordProperty("needless_count", needless_count);
  EXPECT_GT(recovery_count, 0);
  EXPECT_LE(needless_count, kMinuteCount / 30);
}

TEST_F(PlacementTest, ConfiguredCountsApply) {
  add_nodes(4);
  start_generation();
  view.state.configuration.read_version_proxy_count = 3;
  EXPECT_TRUE(reconciler->update_replaceable_roles(view));
  EXPECT_EQ(view.read_version_proxies.size(), 3);
  EXPECT_FALSE(is_recovery_proposed_within(5s));
  view.state.configuration.log_group_count = 2;
  EXPECT_TRUE(is_recovery_proposed_within(250ms));
  start_generation();
  EXPECT_EQ(view.get_generation().log_groups.size(), 2);
  EXPECT_FALSE(is_recovery_proposed_within(5s));
}

TEST_F(PlacementTest, LostReadVersionProxyIsReplacedWithoutAFault) {
  add_nodes(3, kLog);
  add_nodes(8, kStateless);
  start_generation();
  const NodeId lost_node = view.read_version_proxies[0].node.id;
  disconnect_node(lost_node);
  EXPECT_FALSE(detector->find_fault());
  EXPECT_TRUE(reconciler->has_lost_replaceable_role(view));
  EXPECT_TRUE(reconciler->update_replaceable_roles(view));
  EXPECT_NE(view.read_version_proxies.at(0).node.id, lost_node);
  EXPECT_FALSE(reconciler->update_replaceable_roles(view));
}

TEST_F(PlacementTest, ReplacementOfAnIsolatedProxyAvoidsBothZonesOfTheBrokenLink) {
  for (const char* zone : {"a", "b", "c"}) {
    for (const auto capabilities : {kLog, kStateless, kStateless, kStateless}) {
      add_node(capabilities, zone);
    }
  }
  start_generation();
  const RoleInstance proxy = view.read_version_proxies.at(0);
  reports[proxy.node.id].roles.push_back({RoleKind::read_version_proxy, proxy.service});
  for (const RoleInstance& log : view.get_generation().log_groups.at(0).replicas) {
    get_health(proxy).suspected_nodes = {log.node.id};
    run_for(options.tick_interval);
    ClusterView next_view = view;
    EXPECT_FALSE(reconciler->update_replaceable_roles(next_view));
    run_for(options.accusation_timeout);
    ASSERT_TRUE(reconciler->update_replaceable_roles(next_view));
    EXPECT_NE(next_view.read_version_proxies.at(0).node.zone, proxy.node.zone);
    EXPECT_NE(next_view.read_version_proxies.at(0).node.zone, log.node.zone);
  }
}

TEST_F(PlacementTest, QuickRestartIsAFault) {
  add_nodes(5);
  start_generation();
  const NodeId node = view.transaction_roles.sequencer.node.id;
  reports[node].boot_id = 2;
  registry.open_session(reports[node]);
  ASSERT_TRUE(detector->find_fault());
  EXPECT_EQ(detector->find_fault()->blamed_nodes, std::set{node});
}

TEST_F(PlacementTest, StallBlamesTheNodeInMostAccusations) {
  add_nodes(3, kLog);
  add_nodes(3, kStateless);
  start_generation();
  get_health(view.transaction_roles.sequencer).suspected_nodes = {2};
  get_health(view.transaction_roles.commit_proxies[0]).suspected_nodes = {2};
  run_for(1500ms);
  detector->record_committed_version(1);
  run_for(1500ms);
  EXPECT_FALSE(detector->find_fault());
  run_for(500ms);
  ASSERT_TRUE(detector->find_fault());
  EXPECT_EQ(detector->find_fault()->blamed_nodes, std::set<NodeId>{2});
}

// Node 1 has reported a recruitment without space. The only alternative is the drained node 2.
class PlacementAfterLackOfSpace : public PlacementTest {
 protected:
  void SetUp() override {
    add_nodes(4, kLog);
    add_node(kStateless);
    view.state.configuration.drained_nodes = {2};
    fail_recruitments(1);
    ASSERT_FALSE(is_log_placed_on(1));
  }

  void fail_recruitments(int attempt_count) {
    for (int attempt = 0; attempt < attempt_count; ++attempt) {
      reports[1].is_recruitment_awaiting_space = true;
      run_for(1s);
      registry.record_fault(1);
      reports[1].is_recruitment_awaiting_space = false;
      run_for(1s);
    }
  }

  bool is_log_placed_on(NodeId node) {
    view.state.generations = {{.start_version = 1, .log_groups = place_generation()->log_groups}};
    return get_log_nodes().contains(node);
  }
};

TEST_F(PlacementAfterLackOfSpace, NodeIsAvoidedUntilItHasFreeSpace) {
  const DiskSpace initial_space = reports[1].disk_space;
  reports[1].disk_space.available_bytes = 0;
  run_for(2 * options.fault_penalty_duration);
  EXPECT_TRUE(registry.find_node(1)->has_lacked_log_space);
  reports[1].disk_space = initial_space;
  run_for(1s);
  EXPECT_TRUE(is_log_placed_on(1));
}

TEST_F(PlacementAfterLackOfSpace, FreedSpaceEndsTheBackoff) {
  const DiskSpace initial_space = reports[1].disk_space;
  reports[1].disk_space.available_bytes = 0;
  fail_recruitments(6);
  ASSERT_FALSE(is_log_placed_on(1));
  reports[1].disk_space = initial_space;
  run_for(1s);
  EXPECT_TRUE(is_log_placed_on(1));
  // The node may lack inodes too.
  fail_recruitments(1);
  EXPECT_FALSE(is_log_placed_on(1));
}

TEST_F(PlacementAfterLackOfSpace, OnlyARetryAfterTheBackoffDoublesIt) {
  fail_recruitments(6);
  ASSERT_FALSE(is_log_placed_on(1));
  run_for(options.fault_penalty_duration);
  ASSERT_TRUE(is_log_placed_on(1));
  fail_recruitments(1);
  run_for(options.fault_penalty_duration);
  EXPECT_FALSE(is_log_placed_on(1));
  run_for(options.fault_penalty_duration);
  EXPECT_TRUE(is_log_placed_on(1));
}

TEST_F(PlacementAfterLackOfSpace, NodeIsAvoidedUntilItCreatesALog) {
  registry.record_recruited_log(1);
  run_for(1s);
  EXPECT_TRUE(is_log_placed_on(1));
}

TEST_F(PlacementAfterLackOfSpace, BlockedRecruitmentOutweighsALinkFault) {
  registry.record_link_fault(2);
  EXPECT_TRUE(is_log_placed_on(1));
  reports[1].is_recruitment_awaiting_space = true;
  run_for(1s);
  EXPECT_FALSE(is_log_placed_on(1));
}

}  // namespace
}  // namespace cirrus::controller
