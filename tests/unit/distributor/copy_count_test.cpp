#include "cluster/status/cluster_status.h"
#include "roles/distributor/distributor.h"
#include "roles/storage/transfer/transfer_messages.h"
#include "simulator/checks/copy_invariants.h"
#include "simulator/scripts/fault_script.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// Teams with rows and no spare. CopyInvariants compares every count with the disks.
class CopyCount : public testing::Test {
 protected:
  static constexpr uint64_t kRowCount = 200;
  static constexpr size_t kFirstStorageMachine = 5;
  // Exceeds failure_timeout, and the duration of an evacuation.
  static constexpr Duration kLongOutage = 60s;

  // Zone `index` has `node_counts[index]` storage nodes.
  void start_cluster(const std::vector<size_t>& node_counts, size_t team_count = 2) {
    for (const size_t count : node_counts) options.machines.emplace_back(count, kStorageOnly);
    options.roles.distributor->failure_timeout = DistributorOptions().failure_timeout;
    options.tap = &tap;
    cluster.emplace(1, options);
    for (uint64_t index = 0; index < kRowCount; ++index) {
      ASSERT_EQ(describe(cluster->set_value(encode_big_endian(index), make_value(index))), "ok");
    }
    run_for(90s);
    ASSERT_EQ(describe(cluster->wait_until_fully_replicated()), "ok");
    ASSERT_EQ(count_teams(), team_count);
  }

  void TearDown() override { EXPECT_EQ(violations.get_messages(), std::vector<std::string>()); }

  static Bytes make_value(uint64_t index) { return Random(index).draw_bytes(500); }

  void run_for(Duration duration) { cluster->get_world().run_for(duration); }
  Metadata get_metadata() { return *cluster->inspect_with_metadata().metadata; }
  size_t count_teams() { return get_metadata().get_teams().size(); }

  bool has_moving_shard() {
    const Metadata metadata = get_metadata();
    for (const auto shard : metadata.get_shards()) {
      if (shard.value.destination != kNoTeam) return true;
    }
    return false;
  }

  void wait_for_move() {
    for (int poll_count = 0; !has_moving_shard(); ++poll_count) {
      ASSERT_LT(poll_count, 600);
      run_for(100ms);
    }
  }

  ProcessList list_zone_nodes(std::initializer_list<size_t> zone_indexes) {
    ProcessList nodes;
    for (const size_t index : zone_indexes) {
      std::ranges::copy(cluster->get_machines()[kFirstStorageMachine + index].nodes,
                        std::back_inserter(nodes));
    }
    return nodes;
  }

  ProcessList list_members(ptrdiff_t team_index) {
    const Metadata metadata = get_metadata();
    ProcessList nodes;
    for (const TeamMember& member :
         std::next(metadata.get_teams().begin(), team_index)->second.members) {
      nodes.push_back(&cluster->get_process(member.node.address));
    }
    return nodes;
  }

  void drain_nodes(const ProcessList& nodes) {
    ConfigureRequest request;
    for (const auto& [id, report] : cluster->inspect().reports) {
      if (std::ranges::count(nodes, &cluster->get_process(report.node.address)) > 0) {
        request.nodes_to_drain.push_back(id);
      }
    }
    ASSERT_EQ(describe(cluster->run(send_configuration(*cluster, request))), "ok");
  }

  void drain_absent_nodes(const ProcessList& nodes) {
    ConfigureRequest request;
    for (const Process* node : nodes)
      request.targets_to_drain.push_back({.address = node->get_address().to_string()});
    ASSERT_EQ(describe(cluster->run(send_configuration(*cluster, request))), "ok");
  }

  void drain_zone(size_t zone_index) {
    const std::string zone = cluster->get_machines()[kFirstStorageMachine + zone_index].zone;
    const ConfigureRequest request{.targets_to_drain = {{.zone = zone}}};
    ASSERT_EQ(describe(cluster->run(send_configuration(*cluster, request))), "ok");
  }

  // Drains the first team. On return, all destinations but the last have confirmed their copies,
  // and the last is paused.
  ProcessList start_move_with_paused_destination() {
    ProcessList destinations = list_members(1);
    drain_nodes(list_members(0));
    wait_for_move();
    run_for(3s);
    destinations.back()->pause();
    run_for(10s);
    return destinations;
  }

  void expect_all_rows() {
    for (uint64_t index = 0; index < kRowCount; ++index) {
      const Result<std::optional<Bytes>> value = cluster->get_value(encode_big_endian(index));
      ASSERT_EQ(describe(value.to_status()), "ok") << index;
      ASSERT_EQ(*value, make_value(index)) << index;
    }
  }

  void expect_repair_with_one_team() {
    EXPECT_EQ(describe(cluster->wait_until_fully_replicated(120s)), "ok");
    // Full replication begins with the last move, and a later delta removes the emptied team.
    run_for(1s);
    EXPECT_EQ(count_teams(), 1);
    expect_all_rows();
  }

  // Crashes zones that cover every team. Returns the first node that leaves its team.
  Process& wait_for_member_transfer(std::initializer_list<size_t> zone_indexes = {0}) {
    cluster->get_world().get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name == "storage_left_team" && transferred_node == nullptr) {
        transferred_node = event.process;
      }
    });
    for (Process* node : list_zone_nodes(zone_indexes)) node->crash();
    CIRRUS_ASSERT(
        cluster->get_world().run_until([&] { return transferred_node != nullptr; }, 300s));
    return *transferred_node;
  }

  // Crashes zone 0 and then the transferred node. Returns the last survivor of its former team.
  Process& crash_transferred_node() {
    ProcessList sources = list_members(0);
    Process& node = wait_for_member_transfer();
    CIRRUS_ASSERT(std::erase(sources, &node) == 1);
    node.crash();
    return **std::ranges::find_if(sources, &Process::is_running);
  }

  // Expects that the moves keep the absent copies until zone 0 is drained, and then end.
  void expect_moves_to_end_after_drain() {
    run_for(kLongOutage);
    EXPECT_TRUE(has_moving_shard());
    drain_zone(0);
    run_for(20s);
    EXPECT_FALSE(has_moving_shard());
    EXPECT_EQ(count_teams(), 1);
    expect_all_rows();
  }

  // Requires: two teams in the same three zones. Crashes the first team's member in zone 0 and the
  // second team's in zone 2, so that each transfer would leave copies in only two zones.
  ProcessList crash_members_in_different_zones() {
    const ProcessList first_team = list_members(0);
    const ProcessList second_team = list_members(1);
    const ProcessList nodes{*std::ranges::find_first_of(first_team, list_zone_nodes({0})),
                            *std::ranges::find_first_of(second_team, list_zone_nodes({2}))};
    for (Process* node : nodes) node->crash();
    return nodes;
  }

  void power_cycle_running_nodes() {
    for (const auto& machine : cluster->get_machines()) {
      for (Process* node : machine.nodes) {
        if (!node->is_running()) continue;
        node->lose_power();
        node->restart();
      }
    }
  }

  ClusterStatus fetch_status() {
    return cluster->run(
        fetch_cluster_status(cluster->get_transport(), cluster->get_cluster_file()));
  }

  bool has_problem(std::string_view text) {
    return std::ranges::any_of(fetch_status().problems, [&](const std::string& problem) {
      return problem.find(text) != std::string::npos;
    });
  }

  bool is_repair_wait_reported() {
    return std::ranges::any_of(fetch_status().problems, [](const std::string& problem) {
      return problem.starts_with("The repair waits") &&
             problem.find("cirruskv drain") != std::string::npos;
    });
  }

  // Writes a row, and expects that the absent `nodes` alone serve it and all earlier ones.
  void expect_current_copies_on(const ProcessList& nodes) {
    ASSERT_EQ(describe(cluster->set_value("late", "value")), "ok");
    for (Process* node : cluster->find_roles(RoleKind::storage)) {
      if (node->is_running()) node->crash();
    }
    for (Process* node : nodes) node->restart();
    ASSERT_NO_FATAL_FAILURE(expect_all_rows());
    EXPECT_EQ(*cluster->get_value("late"), "value");
  }

  // The node still follows its stream, but can fetch nothing.
  void isolate_from_storage(Process& node) {
    ProcessList others = list_zone_nodes({0, 1, 2});
    std::erase(others, &node);
    cluster->get_world().get_network().partition({&node}, others);
  }

  ClusterOptions options = make_cluster_options(0);
  Process* transferred_node = nullptr;
  MessageTap tap;
  Violations violations;
  CopyInvariants invariants{tap, options, violations};
  std::optional<SimulatedCluster> cluster;
};

TEST_F(CopyCount, TwoZonesThatReturnFromAnOutageHoldAllRows) {
  start_cluster({2, 2, 2});
  for (Process* node : list_zone_nodes({0, 1})) node->crash();
  run_for(kLongOutage);
  for (Process* node : list_zone_nodes({2})) node->crash();
  for (Process* node : list_zone_nodes({0, 1})) node->restart();
  expect_all_rows();
}

TEST_F(CopyCount, TwoZonesThatReturnHoldAllRowsAlthoughTheSurvivorsCouldFormATeam) {
  start_cluster({2, 2, 1, 1});
  for (Process* node : list_zone_nodes({0, 1})) node->crash();
  run_for(kLongOutage);
  for (Process* node : list_zone_nodes({2, 3})) node->crash();
  for (Process* node : list_zone_nodes({0, 1})) node->restart();
  expect_all_rows();
}

TEST_F(CopyCount, NoTeamIsEvacuatedIfItsSurvivorsCanRepairNothing) {
  options.roles.distributor->reboot_trim_hold_timeout = 10s;
  start_cluster({2, 2, 2});
  for (Process* node : list_zone_nodes({0})) node->crash();
  run_for(kLongOutage);
  EXPECT_EQ(count_teams(), 2);
}

TEST_F(CopyCount, RepairFinishesIfEachTeamHasLostAMember) {
  start_cluster({2, 2, 1, 1});
  for (Process* node : list_zone_nodes({0})) node->crash();
  expect_repair_with_one_team();
}

TEST_F(CopyCount, AbsentZoneHoldsAllRowsUntilTheRepairHasAThirdCopy) {
  start_cluster({2, 2, 1, 1});
  wait_for_member_transfer();
  for (Process* node : list_zone_nodes({1, 2, 3})) node->crash();
  for (Process* node : list_zone_nodes({0})) node->restart();
  expect_all_rows();
}

TEST_F(CopyCount, NewDistributorKeepsTheMovesOfATeamThatHasTransferredAMember) {
  start_cluster({2, 2, 1, 1});
  const ProcessList sources = list_members(0);
  Process& node = wait_for_member_transfer();
  ASSERT_EQ(std::ranges::count(sources, &node), 1);
  for (Process* source : sources) {
    if (source->is_running()) source->crash();
  }
  cluster->find_role(RoleKind::distributor).restart();
  run_for(10s);
  node.restart();
  expect_repair_with_one_team();
}

TEST_F(CopyCount, MemberTransferFinishesAfterTheLossOfASecondZone) {
  start_cluster({2, 2, 1, 1});
  Process& node = wait_for_member_transfer();
  for (Process* lost_node : list_zone_nodes({1})) lost_node->crash();
  node.restart();
  run_for(60s);
  EXPECT_EQ(count_teams(), 1);
  expect_all_rows();
}

TEST_F(CopyCount, MemberTransferOutlastsASecondZoneAndATimeoutOfTheTransferredNode) {
  start_cluster({2, 2, 1, 1});
  Process& node = wait_for_member_transfer();
  node.crash();
  for (Process* lost_node : list_zone_nodes({1})) lost_node->crash();
  run_for(kLongOutage);
  node.restart();
  expect_all_rows();
  EXPECT_TRUE(fetch_status().is_available);
}

TEST_F(CopyCount, AbsentTeammatesOfASingleSurvivorHoldAllRowsDuringItsTransfer) {
  start_cluster({2, 1, 1, 1, 1});
  wait_for_member_transfer({0, 1}).pause();
  run_for(10s);
  expect_current_copies_on(list_zone_nodes({0, 1}));
}

TEST_F(CopyCount, AbsentZoneHoldsAllRowsDuringARepairWithTwoReplicas) {
  options.configuration.replica_count = 2;
  start_cluster({2, 1, 1});
  wait_for_member_transfer();
  expect_current_copies_on(list_zone_nodes({0}));
}

TEST_F(CopyCount, RepairFinishesWithTwoReplicas) {
  options.configuration.replica_count = 2;
  start_cluster({2, 1, 1});
  wait_for_member_transfer();
  expect_repair_with_one_team();
}

TEST_F(CopyCount, AbsentZoneHoldsAllRowsAfterADrainOfTheTransferredNode) {
  start_cluster({2, 2, 1, 1});
  drain_nodes({&wait_for_member_transfer()});
  run_for(kLongOutage);
  expect_current_copies_on(list_zone_nodes({0}));
}

TEST_F(CopyCount, SwappedMovesEndIfTheLastSurvivorOfTheSourceIsDrained) {
  start_cluster({2, 1, 1, 1, 1});
  drain_nodes({&crash_transferred_node()});
  expect_moves_to_end_after_drain();
}

TEST_F(CopyCount, SwappedMovesEndIfTheLastSurvivorOfTheSourceIsFull) {
  start_cluster({2, 1, 1, 1, 1});
  DiskDevice& device = crash_transferred_node().get_device();
  device.capacity_bytes = device.image.get_used_bytes() * 21 / 20;
  expect_moves_to_end_after_drain();
  EXPECT_EQ(describe(cluster->set_value("late", "value")), "ok");
}

// No transfer is possible, although the survivor is eligible.
TEST_F(CopyCount, SwappedMovesEndIfTheirOwnerIsFull) {
  start_cluster({2, 1, 1, 1, 1});
  crash_transferred_node();
  const ProcessList owners = list_members(1);
  DiskDevice& device = (*std::ranges::find_if(owners, &Process::is_running))->get_device();
  device.capacity_bytes = device.image.get_used_bytes() * 21 / 20;
  run_for(kLongOutage);
  drain_zone(0);
  run_for(20s);
  for (const Metadata metadata = get_metadata(); const auto shard : metadata.get_shards()) {
    EXPECT_FALSE(shard.value.is_swapped);
  }
  expect_all_rows();
}

TEST_F(CopyCount, RowsOutlastTwoZonesAfterOutagesInDifferentZones) {
  start_cluster({2, 2, 2});
  cluster->get_world().get_trace().add_observer([this](const TraceEvent& event) {
    if (event.name == "storage_left_team") transferred_node = event.process;
  });
  crash_members_in_different_zones();
  if (cluster->get_world().run_until([&] { return transferred_node != nullptr; }, kLongOutage)) {
    transferred_node->pause();
  }
  EXPECT_TRUE(has_problem("Shard moves keep"));
  expect_current_copies_on(list_zone_nodes({2}));
}

// The source's absent member shares its zone with a survivor of the destination.
TEST_F(CopyCount, SecondTransferLeavesNoCopiesInOnlyTwoZones) {
  start_cluster({2, 1, 1, 1, 1});
  const ProcessList sources = list_members(0);
  const ProcessList destinations = list_members(1);
  const ProcessList shared_zone = list_zone_nodes({0});
  const auto is_in_shared_zone = [&](Process* node) {
    return std::ranges::count(shared_zone, node) > 0;
  };
  Process* absent_source = *std::ranges::find_if(sources, is_in_shared_zone);
  absent_source->crash();
  (*std::ranges::find_if_not(destinations, is_in_shared_zone))->crash();
  wait_for_member_transfer({}).crash();
  ASSERT_EQ(std::ranges::count_if(sources, &Process::is_running), 1);
  transferred_node = nullptr;
  EXPECT_FALSE(
      cluster->get_world().run_until([&] { return transferred_node != nullptr; }, kLongOutage));
  EXPECT_TRUE(has_problem("Shard moves keep"));
  drain_absent_nodes({absent_source});
  EXPECT_EQ(describe(cluster->wait_until_fully_replicated(120s)), "ok");
  expect_all_rows();
}

TEST_F(CopyCount, RepairFinishesOnceMembersInDifferentZonesAreDrained) {
  start_cluster({2, 2, 2});
  const ProcessList nodes = crash_members_in_different_zones();
  run_for(kLongOutage);
  drain_absent_nodes(nodes);
  expect_repair_with_one_team();
}

TEST_F(CopyCount, RepairFinishesOnceMembersInDifferentZonesExceedTheHoldTimeout) {
  options.roles.distributor->reboot_trim_hold_timeout = kLongOutage;
  start_cluster({2, 2, 2});
  crash_members_in_different_zones();
  expect_repair_with_one_team();
}

TEST_F(CopyCount, StatusReportsNoStrandedCopyThroughoutARepair) {
  start_cluster({2, 2, 1, 1});
  wait_for_member_transfer();
  for (int sample_count = 0; sample_count < 600; ++sample_count) {
    EXPECT_FALSE(has_problem("stranded copy")) << sample_count;
    run_for(50ms);
  }
  expect_repair_with_one_team();
}

TEST_F(CopyCount, RowsStayReadableIfTheSourceOfATransferLosesItsLastMember) {
  start_cluster({2, 2, 1, 1});
  wait_for_member_transfer().pause();
  for (Process* node : list_zone_nodes({1})) node->crash();
  run_for(5s);
  EXPECT_TRUE(fetch_status().is_available);
  expect_all_rows();
}

TEST_F(CopyCount, StatusAdvisesNoForcedRecoveryDuringATransfer) {
  start_cluster({2, 2, 1, 1});
  Process& node = wait_for_member_transfer();
  ProcessList others = list_zone_nodes({1, 2, 3});
  std::erase(others, &node);
  cluster->get_world().get_network().partition({&node}, others);
  run_for(8s);
  ASSERT_TRUE(std::ranges::any_of(fetch_status().nodes, [](const ObservedNode& observed) {
    return observed.report.storage && observed.report.storage->is_stranded;
  }));
  EXPECT_FALSE(has_problem("cirruskv recover"));
}

// The survivor shares its zone with a member of the other team, so it cannot be transferred.
TEST_F(CopyCount, HeldMovesOfASingleSurvivorOutlastIt) {
  start_cluster({2, 2, 1, 1});
  const ProcessList members = list_members(0);
  Process* survivor = *std::ranges::find_first_of(members, list_zone_nodes({1}));
  for (Process* node : list_zone_nodes({0})) node->crash();
  for (Process* node : members) {
    if (node != survivor && node->is_running()) node->crash();
  }
  run_for(kLongOutage);
  EXPECT_TRUE(has_problem("Shard moves keep"));
  survivor->crash();
  run_for(5s);
  EXPECT_TRUE(fetch_status().is_available);
  expect_current_copies_on(list_zone_nodes({0}));
}

TEST_F(CopyCount, TransferOfASingleSurvivorFinishesAfterAPowerLoss) {
  start_cluster({2, 1, 1, 1, 1});
  wait_for_member_transfer({0, 1});
  power_cycle_running_nodes();
  expect_repair_with_one_team();
}

TEST_F(CopyCount, AbsentZoneHoldsAllRowsAfterALostTransferredNodeAndAPowerLoss) {
  start_cluster({2, 2, 1, 1});
  crash_transferred_node();
  power_cycle_running_nodes();
  run_for(kLongOutage);
  expect_current_copies_on(list_zone_nodes({0}));
}

TEST_F(CopyCount, HeldMovesDoNotCountTowardTheMoveLimit) {
  options.roles.distributor->max_moves_per_team = 1;
  options.roles.distributor->max_moving_bytes_per_team = 1;
  start_cluster({2, 2, 1, 1});
  wait_for_member_transfer();
  expect_repair_with_one_team();
}

TEST_F(CopyCount, RepairFinishesIfFourTeamsHaveLostAMember) {
  start_cluster({4, 4, 2, 2}, 4);
  wait_for_member_transfer();
  EXPECT_EQ(describe(cluster->wait_until_fully_replicated(120s)), "ok");
  expect_all_rows();
}

TEST_F(CopyCount, RepairFinishesIfOneTeamHasASingleSurvivor) {
  start_cluster({2, 1, 1, 1, 1});
  for (Process* node : list_zone_nodes({0, 1})) node->crash();
  expect_repair_with_one_team();
}

TEST_F(CopyCount, SingleSurvivorsFormATeamAfterTheHoldTimeout) {
  options.roles.distributor->reboot_trim_hold_timeout = 2 * kLongOutage;
  start_cluster({2, 2, 1, 1});
  for (Process* node : list_zone_nodes({0, 1})) node->crash();
  run_for(3 * kLongOutage);
  list_zone_nodes({2}).front()->crash();
  expect_all_rows();
}

TEST_F(CopyCount, SingleSurvivorsFormATeamOnceTheLostZonesAreDrained) {
  start_cluster({3, 3, 1, 1, 1}, 3);
  for (Process* node : list_zone_nodes({0})) node->crash();
  run_for(5s);
  EXPECT_FALSE(is_repair_wait_reported());
  for (Process* node : list_zone_nodes({1})) node->crash();
  run_for(kLongOutage);
  EXPECT_TRUE(is_repair_wait_reported());

  drain_zone(0);
  run_for(kLongOutage);
  EXPECT_EQ(count_teams(), 3);
  EXPECT_TRUE(is_repair_wait_reported());

  drain_zone(1);
  run_for(1s);
  EXPECT_FALSE(is_repair_wait_reported());
  expect_repair_with_one_team();
}

TEST_F(CopyCount, DrainEndsTheWaitForNodesThatTheControllerHasNeverSeen) {
  start_cluster({3, 3, 1, 1, 1}, 3);
  for (Process* node : list_zone_nodes({0, 1})) node->crash();
  cluster->find_role(RoleKind::controller).restart();
  run_for(kLongOutage);
  EXPECT_TRUE(is_repair_wait_reported());
  drain_zone(0);
  drain_zone(1);
  expect_repair_with_one_team();
}

TEST_F(CopyCount, TwoDrainedZonesThatRestartHoldAllRows) {
  start_cluster({3, 3, 1, 1, 1}, 3);
  for (Process* node : list_zone_nodes({0, 1})) node->crash();
  drain_zone(0);
  drain_zone(1);
  run_for(20s);
  for (Process* node : list_zone_nodes({2, 3, 4})) node->crash();
  for (Process* node : list_zone_nodes({0, 1})) node->restart();
  expect_all_rows();
}

TEST_F(CopyCount, MemberThatMissedAMoveCountsOnlyOnceItsFetchIsDurable) {
  start_cluster({2, 2, 1, 1});
  // The survivors of the evacuated team become spares, which must not replace the paused member.
  cluster->get_world().get_trace().add_observer([](const TraceEvent& event) {
    if (event.name == "storage_left_team") event.process->stall_disk(1h);
  });
  for (Process* node : list_zone_nodes({0})) node->pause();
  // Otherwise the moves would wait for a third member.
  drain_zone(0);
  run_for(kLongOutage);
  ASSERT_EQ(count_teams(), 1);
  const ConfigureRequest undo{.nodes_to_undrain =
                                  cluster->inspect().view->state.configuration.drained_nodes};
  ASSERT_EQ(describe(cluster->run(send_configuration(*cluster, undo))), "ok");
  for (Process* node : list_zone_nodes({0})) node->resume();
  const auto is_counted = [this] {
    const ClusterSnapshot snapshot = cluster->inspect_with_metadata();
    const Team& team = snapshot.metadata->get_teams().begin()->second;
    return std::ranges::any_of(team.members, [&](const TeamMember& member) {
      return member.node.zone == cluster->get_machines()[kFirstStorageMachine].zone &&
             snapshot.reports.contains(member.node.id) &&
             has_recoverable_copy(team.id, member, snapshot.reports.at(member.node.id));
    });
  };
  for (int poll_count = 0; !is_counted(); ++poll_count) {
    ASSERT_LT(poll_count, 600);
    run_for(100ms);
  }
  for (Process* node : list_zone_nodes({0, 1, 2, 3})) node->crash();
  for (Process* node : list_zone_nodes({0})) node->restart();
  expect_all_rows();
}

TEST_F(CopyCount, DrainedNodesThatRestartHoldAllRows) {
  start_cluster({2, 2, 1, 1});
  drain_nodes(list_zone_nodes({0}));
  for (Process* node : list_zone_nodes({0})) node->crash();
  run_for(15s);
  for (Process* node : list_zone_nodes({1, 2, 3})) node->crash();
  for (Process* node : list_zone_nodes({0})) node->restart();
  expect_all_rows();
}

TEST_F(CopyCount, DrainOfAZoneThatIsInEveryTeamFinishes) {
  start_cluster({2, 2, 1, 1});
  drain_nodes(list_zone_nodes({0}));
  run_for(kLongOutage);
  for (Process* node : list_zone_nodes({0})) node->crash();
  EXPECT_EQ(describe(cluster->wait_until_fully_replicated(0s)), "ok");
  expect_all_rows();
}

TEST_F(CopyCount, MoveWaitsForAMemberThatReturnsOnAnOldDiskAfterItsConfirmation) {
  start_cluster({2, 2, 2});
  const DiskImage old_disk = list_members(1).front()->snapshot_disk();
  const ProcessList destinations = start_move_with_paused_destination();
  Process& node = *destinations.front();
  node.crash();
  node.restore_disk(old_disk);
  isolate_from_storage(node);
  node.restart();
  run_for(2s);
  destinations.back()->resume();
  run_for(15s);
  EXPECT_EQ(count_teams(), 2);
  cluster->get_world().get_network().heal();
  run_for(kLongOutage);
  expect_repair_with_one_team();
}

// The last destination has fetched nothing, so its checkpoint lacks the range that was confirmed.
TEST_F(CopyCount, MoveWaitsForAMemberThatIsRebuiltAfterItsConfirmation) {
  start_cluster({2, 2, 2});
  const ProcessList sources = list_members(0);
  const ProcessList destinations = list_members(1);
  Process& node = *destinations[0];
  SimulatedNetwork& network = cluster->get_world().get_network();
  isolate_from_storage(*destinations[2]);
  drain_nodes(sources);
  run_for(15s);

  bool is_rebuilt = false;
  cluster->get_world().get_trace().add_observer([&](const TraceEvent& event) {
    if (event.process == &node && event.name == "storage_checkpoint_received") is_rebuilt = true;
  });
  network.heal();
  network.partition({destinations[2]}, sources);
  network.partition({destinations[1]}, {&node, destinations[2]});
  ASSERT_TRUE(node.corrupt_disk("storage/engine-").has_value());
  for (const auto& [id, report] : cluster->inspect().reports) {
    if (report.node.address != node.get_address()) continue;
    cluster->get_transport().send(report.node.get_storage_endpoint(),
                                  storage::SuspectDamageMessage{});
  }
  ASSERT_TRUE(cluster->get_world().run_until([&] { return is_rebuilt; }, 10s));
  network.heal();
  isolate_from_storage(node);
  run_for(20s);
  EXPECT_EQ(node.get_start_count(), 1);
  EXPECT_EQ(count_teams(), 2);
  network.heal();
  run_for(kLongOutage);
  expect_repair_with_one_team();
}

// The new distributor does not know that the moves began as an evacuation.
TEST_F(CopyCount, NewDistributorKeepsTheCopyOfASourceThatHasReturned) {
  start_cluster({2, 2, 1, 1});
  for (Process* node : list_zone_nodes({0})) node->crash();
  wait_for_move();
  const Metadata metadata = get_metadata();
  cluster->find_role(RoleKind::distributor).restart();
  for (const auto shard : metadata.get_shards()) {
    if (shard.value.destination == kNoTeam) continue;
    for (const TeamMember& member : metadata.find_team(shard.value.owner)->members) {
      Process& node = cluster->get_process(member.node.address);
      if (!node.is_running()) node.restart();
    }
  }
  expect_repair_with_one_team();
}

}  // namespace
}  // namespace cirrus::simulator
