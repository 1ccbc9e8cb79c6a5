#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "cluster/placement_policy.h"
#include "roles/distributor/restore_changes.h"
#include "roles/distributor/retention_planner.h"
#include "roles/distributor/shard_planner.h"
#include "roles/distributor/team_evacuation.h"
#include "roles/distributor/team_planner.h"
#include "roles/distributor/tenant_changes.h"

namespace cirrus::distributor {
namespace {

// Runs the planners against a model in which copies and moves finish within one round.
class PlannerTest : public testing::Test {
 protected:
  struct Row {
    uint64_t byte_count = 0;
    double reads_per_second = 0;
  };

  NodeId add_node(const std::string& zone) {
    const NodeId id = nodes.size() + 1;
    NodeStatus& node = nodes.emplace_back(NodeStatus{.is_alive = true});
    node.report.node = {id, {"host", static_cast<uint16_t>(id)}, zone};
    node.report.storage.emplace();
    node.report.disk_space = {1000 * kGibibyte, 1000 * kGibibyte};
    return id;
  }

  void add_nodes(int count) {
    for (int index = 0; index < count; ++index) add_node(fmt::format("zone{}", nodes.size()));
  }

  void add_machines(int count) {
    for (int index = 0; index < 3 * count; ++index) {
      add_node(fmt::format("machine{}", nodes.size() / 3));
    }
  }

  void apply(Changes changes) {
    change_count += changes.size();
    metadata.apply({metadata.get_version(), std::move(changes)}, ++version);
  }

  ShardLoad measure(const KeyRange& range) const {
    ShardLoad load{.range = range};
    const auto begin = rows.lower_bound(range.begin);
    const auto end = rows.lower_bound(range.end);
    for (auto row = begin; row != end; ++row) {
      load.stored_bytes += row->second.byte_count;
      load.reads_per_second += row->second.reads_per_second;
    }
    Row below;
    for (auto row = begin; row != end; ++row) {
      if (2 * below.byte_count <= load.stored_bytes) load.size_split_key = row->first;
      if (2 * below.reads_per_second <= load.reads_per_second) load.traffic_split_key = row->first;
      below.byte_count += row->second.byte_count;
      below.reads_per_second += row->second.reads_per_second;
    }
    return load;
  }

  void run_rounds(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      now += 1s;
      for (NodeStatus& node : nodes) {
        if (!node.is_alive || stalled_disks.contains(node.report.node.id)) continue;
        const Team* team = metadata.find_team_of_node(node.report.node.id);
        const bool is_isolated = isolated_nodes.contains(node.report.node.id);
        if (is_isolated) {
          node.is_suspect = team != nullptr;
          node.storage_stall = node.is_suspect ? StorageStall::rebuild : StorageStall::none;
        }
        node.report.storage = {
            .team = team == nullptr ? kNoTeam : team->id,
            .joined_version =
                team == nullptr ? 0 : team->find_member(node.report.node.id)->joined_version,
            .has_complete_copy = (can_finish_copies && !is_isolated) || is_ready(node),
            .applied_version = version,
            .durable_version = version};
      }
      health_table.update(nodes, configuration, now);
      apply(plan_team_changes(metadata, health_table,
                              {metadata.get_next_team_id(), metadata.get_next_tenant_number()},
                              random));
      apply(plan_retention_changes(metadata, health_table, false, now.time_since_epoch() / 1s));
      std::vector<ShardLoad> loads;
      for (const auto entry : metadata.get_shards()) loads.push_back(measure(entry.get_range()));
      shard_loads.replace_loads({{"", Bytes(kAbsoluteKeyEnd)}}, std::move(loads), 1);
      apply(shard_planner.plan(metadata, health_table));
      if (can_finish_moves) finish_moves();
    }
  }

  void finish_moves() {
    Changes changes;
    for (const auto& [id, team] : metadata.get_teams()) {
      if (team.unannounced_name.has_value()) changes.emplace_back(AnnounceTenants{id, UINT32_MAX});
    }
    for (const auto entry : metadata.get_shards()) {
      if (entry.value.destination == kNoTeam) continue;
      changes.emplace_back(AssignShard{entry.get_range(), {entry.value.destination}});
    }
    apply(std::move(changes));
  }

  bool is_ready(const NodeStatus& node) const {
    const Team* team = metadata.find_team_of_node(node.report.node.id);
    return team != nullptr && team->find_member(node.report.node.id)->is_ready;
  }

  // The largest team's share of a quantity, relative to an even share.
  template <typename Quantity>
  double get_imbalance(Quantity ShardLoad::* quantity) const {
    std::map<TeamId, double> totals;
    double total = 0;
    for (const auto entry : metadata.get_shards()) {
      const auto amount = static_cast<double>(measure(entry.get_range()).*quantity);
      totals[entry.value.owner] += amount;
      total += amount;
    }
    double largest = 0;
    for (const auto& [team, amount] : totals) largest = std::max(largest, amount);
    return largest / total * static_cast<double>(metadata.get_teams().size());
  }

  void expect_no_further_changes() {
    change_count = 0;
    run_rounds(20);
    EXPECT_EQ(change_count, 0);
  }

  const Team& get_first_team() const { return metadata.get_teams().begin()->second; }
  NodeStatus& get_member(size_t index) {
    return nodes[get_first_team().members[index].node.id - 1];
  }

  size_t count_released_members() const {
    return std::ranges::count_if(get_first_team().members, &TeamMember::is_released);
  }

  const TenantId tenant = make_tenant_id(100);
  DistributorOptions options;
  ClusterConfiguration configuration;
  std::vector<NodeStatus> nodes;
  std::map<Bytes, Row> rows;
  bool can_finish_copies = true;
  bool can_finish_moves = true;
  std::set<NodeId> stalled_disks;
  std::set<NodeId> isolated_nodes;  // Stalled as members, and healthy as spares.
  Metadata metadata;
  NodeHealthTable health_table{options};
  ShardLoadTable shard_loads;
  ShardPlanner shard_planner{options, shard_loads};
  Random random{1};
  Version version = 0;
  Instant now;
  size_t change_count = 0;
};

TEST_F(PlannerTest, FormsTeamsInDistinctZonesAndKeepsSpares) {
  configuration.spare_storage_count = 2;
  for (int index = 0; index < 20; ++index) add_node(fmt::format("machine{}", index % 5));
  run_rounds(20);
  ASSERT_EQ(metadata.get_teams().size(), 6);
  for (const auto& [id, team] : metadata.get_teams()) {
    std::set<std::string> zones;
    for (const TeamMember& member : team.members) zones.insert(member.node.zone);
    EXPECT_EQ(zones.size(), 3);
  }
  EXPECT_NE(metadata.find_tenant_by_name("default"), nullptr);
  expect_no_further_changes();
}

TEST_F(PlannerTest, KeepsSparesForTwoZonesOfALargeCluster) {
  add_machines(100);
  run_rounds(3);
  EXPECT_EQ(health_table.get_spares(metadata).size(), 6);
}

class LabelledCluster : public PlannerTest {
 protected:
  // The machines of add_machines() take turns in the characters of `labels`.
  void label_machines(std::string_view labels) {
    for (size_t index = 0; index < nodes.size(); ++index) {
      nodes[index].report.node.availability_zone = labels.substr(index / 3 % labels.size(), 1);
    }
  }

  size_t count_teams_with_skew(size_t skew) const {
    return std::ranges::count_if(metadata.get_teams(), [&](const auto& entry) {
      return compute_skew(list_nodes(entry.second.members)) == skew;
    });
  }
};

TEST_F(LabelledCluster, SpreadsEveryTeamOfThreeHundredNodes) {
  add_machines(99);
  run_rounds(3);
  const size_t team_count = metadata.get_teams().size();
  label_machines("abc");
  run_rounds(200);
  EXPECT_EQ(metadata.get_teams().size(), team_count);
  EXPECT_EQ(count_teams_with_skew(0), team_count);
  expect_no_further_changes();
}

TEST_F(LabelledCluster, UnevenAvailabilityZonesCostTeamsOnlyWhileOneHoldsAWholeTeam) {
  add_nodes(48);
  run_rounds(3);
  for (const auto& [id, team] : metadata.get_teams()) {
    for (size_t index = 0; index < 3; ++index) {
      const std::string_view labels = id == kFirstTeamId ? "aaa" : id % 2 == 0 ? "aab" : "acc";
      nodes[team.members[index].node.id - 1].report.node.availability_zone = labels[index];
    }
  }
  run_rounds(200);
  EXPECT_EQ(metadata.get_teams().size(), 15);
  EXPECT_EQ(count_teams_with_skew(3), 0);
  expect_no_further_changes();
}

TEST_F(LabelledCluster, SpreadsTeamsWhoseZoneNamesRepeatInEachAvailabilityZone) {
  for (int team = 0; team < 3; ++team) {
    for (const char* zone : {"rack0", "rack1", "rack2"}) add_node(zone);
    run_rounds(3);
  }
  label_machines("abc");
  run_rounds(200);
  EXPECT_EQ(count_teams_with_skew(0), 3);
  expect_no_further_changes();
}

TEST_F(LabelledCluster, DissolvesNoTeamWhoseDataWouldFillTheOthers) {
  for (uint64_t index = 0; index < 1000; ++index) {
    rows[make_absolute_key(tenant, encode_big_endian(index))].byte_count = 100 * kMebibyte;
  }
  add_nodes(6);
  run_rounds(200);
  for (NodeStatus& node : nodes) {
    node.report.disk_space = {100 * kGibibyte, 45 * kGibibyte};
    node.report.node.availability_zone =
        std::to_string(metadata.find_team_of_node(node.report.node.id)->id);
  }
  run_rounds(1);
  expect_no_further_changes();
  for (NodeStatus& node : nodes) node.report.disk_space = {1000 * kGibibyte, 900 * kGibibyte};
  run_rounds(200);
  EXPECT_EQ(count_teams_with_skew(1), 2);
}

TEST_F(PlannerTest, EvacuatesOneTeamForTheFirstLostMachineAndNoneForLaterOnes) {
  add_machines(10);
  run_rounds(3);
  ASSERT_EQ(metadata.get_teams().size(), 10);
  const TeamId next_team_id = metadata.get_next_team_id();
  for (size_t machine = 0; machine < 10; ++machine) {
    for (size_t index = 0; index < 3; ++index) nodes[3 * machine + index].is_alive = false;
    run_rounds(60);
    for (const auto& [id, team] : metadata.get_teams()) {
      EXPECT_EQ(health_table.count_members(team, {MemberState::serving}), 3);
    }
    add_machines(1);
    run_rounds(10);
    EXPECT_EQ(metadata.get_teams().size(), 9);
    EXPECT_EQ(metadata.get_next_team_id(), next_team_id);
  }
}

class LostMachine : public PlannerTest, public testing::WithParamInterface<size_t> {};

TEST_P(LostMachine, CostsOneTeamAlthoughItsNodesTimeOutOneByOne) {
  random = Random(GetParam());
  add_machines(10);
  run_rounds(3);
  can_finish_moves = false;
  for (size_t index = 0; index < 3; ++index) {
    nodes[3 * GetParam() + index].is_alive = false;
    run_rounds(1);
  }
  run_rounds(40);
  can_finish_moves = true;
  run_rounds(20);
  EXPECT_EQ(metadata.get_teams().size(), 9);
  EXPECT_TRUE(find_teams_to_evacuate(metadata, health_table).empty());
}

INSTANTIATE_TEST_SUITE_P(Each, LostMachine, testing::Range<size_t>(0, 10));

TEST_F(PlannerTest, RetainsADeadMemberForAnHourWhileTheLogsHaveRoom) {
  add_nodes(3);
  run_rounds(3);
  get_member(0).is_alive = false;
  run_rounds(3599);
  EXPECT_EQ(count_released_members(), 0);
  run_rounds(1);
  EXPECT_EQ(count_released_members(), 1);
}

TEST_F(PlannerTest, ReleasesADeadMemberAfterTheHoldTimeoutAndRetainsItWhenItReturns) {
  add_nodes(3);
  for (NodeStatus& node : nodes) node.report.roles = {{.reclaimable_bytes = 1001 * kGibibyte}};
  run_rounds(3);
  get_member(0).is_alive = false;
  run_rounds(59);
  EXPECT_EQ(count_released_members(), 0);
  run_rounds(1);
  EXPECT_EQ(count_released_members(), 1);
  expect_no_further_changes();

  const Version release_end_version = version;
  get_member(0).is_alive = true;
  run_rounds(1);
  EXPECT_EQ(count_released_members(), 0);
  EXPECT_GT(get_first_team().members[0].retention_version, release_end_version);
}

TEST_F(PlannerTest, ReleasesNoMemberUnlessAMajorityOfCopiesRemains) {
  options.reboot_trim_hold_timeout = 60s;
  add_nodes(3);
  run_rounds(3);
  get_member(0).is_alive = get_member(1).is_alive = false;
  run_rounds(200);
  EXPECT_EQ(count_released_members(), 0);
  get_member(1).is_alive = true;
  run_rounds(1);
  EXPECT_TRUE(get_first_team().members[0].is_released());
  EXPECT_EQ(count_released_members(), 1);
}

// The two members resume after a pause, so they have the trimmed versions in memory only.
TEST_F(PlannerTest, KeepsASurplusCopyUntilReturningMembersHavePersisted) {
  options.reboot_trim_hold_timeout = 60s;
  add_nodes(4);
  run_rounds(3);
  get_member(0).is_alive = get_member(1).is_alive = false;
  run_rounds(70);
  ASSERT_EQ(count_released_members(), 2);

  stalled_disks = {get_member(0).report.node.id, get_member(1).report.node.id};
  get_member(0).is_alive = get_member(1).is_alive = true;
  run_rounds(10);
  EXPECT_EQ(count_released_members(), 0);
  EXPECT_EQ(get_first_team().members.size(), 4);
  stalled_disks.clear();
  run_rounds(1);
  EXPECT_EQ(get_first_team().members.size(), 3);
}

TEST_F(PlannerTest, KeepsADrainedCopyUntilARestartedMemberHasPersisted) {
  add_nodes(4);
  run_rounds(3);
  NodeReport& restarted_node = get_member(0).report;
  ++restarted_node.boot_id;
  stalled_disks = {restarted_node.node.id};
  configuration.drained_nodes = {get_member(1).report.node.id};
  run_rounds(10);
  EXPECT_EQ(get_first_team().members.size(), 4);
  stalled_disks.clear();
  run_rounds(1);
  EXPECT_EQ(get_first_team().members.size(), 3);
}

TEST_F(PlannerTest, TriesEverySpareButKeepsOnlyTwoStalledJoiners) {
  add_nodes(3);
  run_rounds(3);
  configuration.spare_storage_count = 10;
  for (int index = 0; index < 8; ++index) isolated_nodes.insert(add_node("isolated"));
  get_member(0).is_alive = false;
  std::set<NodeId> joiners;
  for (int round = 0; round < 800; ++round) {
    run_rounds(1);
    ASSERT_LE(get_first_team().members.size(), 5);
    for (const TeamMember& member : get_first_team().members) {
      if (!member.is_ready) joiners.insert(member.node.id);
    }
  }
  EXPECT_EQ(joiners, isolated_nodes);
}

TEST_F(PlannerTest, PrefersSparesThatHaveNotStalled) {
  add_nodes(3);
  run_rounds(3);
  const NodeId isolated_node = add_node("isolated");
  isolated_nodes = {isolated_node};
  get_member(0).is_alive = false;
  run_rounds(70);
  add_nodes(1);
  run_rounds(5);
  for (int index = 0; index < 8; ++index) {
    add_nodes(1);
    configuration.drained_nodes = {get_member(0).report.node.id};
    get_member(0).is_alive = false;
    run_rounds(5);
    ASSERT_EQ(metadata.find_team_of_node(isolated_node), nullptr) << "replacement " << index;
  }
  for (size_t team_count = 2; team_count < 6; ++team_count) {
    add_nodes(3);
    run_rounds(5);
    ASSERT_EQ(metadata.get_teams().size(), team_count);
    ASSERT_EQ(metadata.find_team_of_node(isolated_node), nullptr);
  }
}

TEST_F(PlannerTest, RemovesADeadMemberOnlyAfterItsReplacementIsDurable) {
  add_nodes(4);
  run_rounds(3);
  can_finish_copies = false;
  NodeStatus& dead_node = get_member(0);
  dead_node.is_alive = false;
  run_rounds(20);
  EXPECT_EQ(get_first_team().members.size(), 3);
  run_rounds(20);
  EXPECT_EQ(get_first_team().members.size(), 4);
  can_finish_copies = true;
  run_rounds(1);
  EXPECT_EQ(get_first_team().members.size(), 3);
  EXPECT_EQ(get_first_team().find_member(dead_node.report.node.id), nullptr);
}

TEST_F(PlannerTest, EvacuatesATeamWhenThereIsNoSpare) {
  add_nodes(9);
  run_rounds(3);
  for (const auto& [id, team] : metadata.get_teams()) {
    nodes[team.members[0].node.id - 1].is_alive = false;
  }
  run_rounds(100);
  ASSERT_EQ(metadata.get_teams().size(), 2);
  for (const auto& [id, team] : metadata.get_teams()) {
    EXPECT_EQ(health_table.count_members(team, {MemberState::serving}), 3);
  }
}

TEST_F(PlannerTest, EvacuatesSuspectsAfterLossesAndOneZoneAtATime) {
  add_nodes(12);
  run_rounds(3);
  std::vector<Team> teams;
  for (const auto& [id, team] : metadata.get_teams()) teams.push_back(team);
  nodes[teams[0].members[0].node.id - 1].is_suspect = true;
  nodes[teams[1].members[0].node.id - 1].is_suspect = true;
  nodes[teams[2].members[0].node.id - 1].is_alive = false;
  // Such nodes are no use as spares, so only evacuation can replace a suspect.
  for (NodeStatus& node : nodes) node.report.disk_space.available_bytes = 3 * kGibibyte;
  for (const TeamMember& member : teams[3].members) {
    nodes[member.node.id - 1].report.disk_space.available_bytes = 1000 * kGibibyte;
  }
  for (int round = 0; round < 60; ++round) {
    const size_t team_count = metadata.get_teams().size();
    run_rounds(1);
    ASSERT_GE(metadata.get_teams().size(), team_count - 1);
    ASSERT_EQ(metadata.get_teams().size() == 4, metadata.find_team(teams[2].id) != nullptr);
  }
  EXPECT_EQ(metadata.get_teams().size(), 1);
}

TEST_F(PlannerTest, EvacuatesManySmallShardsInFewMoves) {
  options.min_split_bytes = options.max_split_bytes = 1000;
  options.max_moves_per_team = 8;
  options.failure_timeout = 1s;
  add_nodes(3);
  for (int index = 0; index < 1500; ++index) {
    rows[make_absolute_key(tenant, encode_big_endian(index))] = {.byte_count = 600};
  }
  run_rounds(30);
  ASSERT_GE(metadata.get_shards().size(), 1500);
  const TeamId old_team = get_first_team().id;
  add_nodes(3);
  run_rounds(3);
  ASSERT_EQ(metadata.get_teams().size(), 2);
  get_member(0).is_alive = false;
  // One shard in each move would take over 180 rounds.
  run_rounds(20);
  EXPECT_EQ(metadata.find_team(old_team), nullptr);
}

TEST_F(PlannerTest, AnAddedNodeEndsAFullDisk) {
  add_nodes(3);
  run_rounds(3);
  get_member(0).report.disk_space.available_bytes = kMebibyte;
  run_rounds(3);
  EXPECT_TRUE(get_first_team().is_full);
  add_nodes(1);
  run_rounds(3);
  EXPECT_FALSE(get_first_team().is_full);
  EXPECT_EQ(get_first_team().members.size(), 3);
}

TEST_F(PlannerTest, NeitherLogsNorTheEndOfCompactionsChangeWhetherADiskIsFull) {
  add_nodes(3);
  const auto is_full = [&](uint64_t available_gibibytes, uint64_t log_gibibytes, bool was_full) {
    for (NodeStatus& node : nodes) {
      node.report.disk_space.available_bytes = available_gibibytes * kGibibyte;
      node.report.storage = {.compaction_bytes = 4 * kGibibyte};
    }
    nodes[1].report.roles = {{.reclaimable_bytes = log_gibibytes * kGibibyte}};
    health_table.update(nodes, configuration, now);
    return health_table.is_disk_full(nodes[0].report, was_full);
  };
  EXPECT_FALSE(is_full(5, 2, false));
  EXPECT_TRUE(is_full(5, 0, false));
  EXPECT_TRUE(is_full(5 + 3 * 4, 0, true));
  EXPECT_FALSE(is_full(5 + 4 * 4, 0, true));
  now += 5min;
  EXPECT_TRUE(is_full(6, 0, true));
  EXPECT_FALSE(is_full(7, 0, true));
}

TEST_F(PlannerTest, ClosedLogsCountAsFreeSpaceOnlyOnADiskWithAnOpenLog) {
  add_nodes(3);
  for (NodeStatus& node : nodes) node.report.disk_space.available_bytes = 5 * kGibibyte;
  nodes[0].report.storage = {.compaction_bytes = 4 * kGibibyte};
  nodes[2].report.roles = {
      {.failure = Error{ErrorCode::generation_ended, {}}, .reclaimable_bytes = 2 * kGibibyte}};
  health_table.update(nodes, configuration, now);
  EXPECT_TRUE(health_table.is_disk_full(nodes[0].report, false));
  nodes[1].report.roles = {{.reclaimable_bytes = kMebibyte}};
  health_table.update(nodes, configuration, now);
  EXPECT_FALSE(health_table.is_disk_full(nodes[0].report, false));
}

TEST_F(PlannerTest, ClosedLogsShortenTheHoldTimeoutButAReleaseNeedsAMajority) {
  add_nodes(3);
  const RoleHealth closed_log{.failure = Error{ErrorCode::generation_ended, {}},
                              .reclaimable_bytes = 501 * kGibibyte};
  run_rounds(3);
  get_member(2).report.roles = {closed_log, closed_log};
  get_member(0).is_alive = get_member(1).is_alive = false;
  run_rounds(100);
  EXPECT_EQ(count_released_members(), 0);
  get_member(1).is_alive = true;
  run_rounds(1);
  EXPECT_EQ(count_released_members(), 1);
}

// Member 0 shares a 1 GiB disk with closed logs, which are retained for the dead member 2.
class RetainedClosedLogs : public PlannerTest {
 protected:
  static constexpr uint64_t kClosedLogBytes = 338 * kMebibyte;
  static constexpr uint64_t kTemporaryFileBytes = 200 * kMebibyte;

  void SetUp() override {
    add_nodes(3);
    run_rounds(3);
    NodeReport& report = get_member(0).report;
    // Prevents run_rounds from resetting compaction_bytes.
    stalled_disks.insert(report.node.id);
    report.storage->compaction_bytes = 200 * kMebibyte;
    report.disk_space.device_id = 1;
    report.disk_space.total_bytes = kGibibyte;
    report.disk_space.available_bytes = 482 * kMebibyte;
    report.roles = {
        {.failure = Error{ErrorCode::generation_ended, {}}, .reclaimable_bytes = kClosedLogBytes}};
    get_member(2).is_alive = false;
    // After trim_hold_timeout, the temporary file itself would cause the release.
    run_rounds_with_trimming(40);
    ASSERT_FALSE(get_first_team().is_full);
  }

  // Deletes the closed logs once the dead member is released.
  void run_rounds_with_trimming(int round_count) {
    for (int round = 0; round < round_count; ++round) {
      run_rounds(1);
      NodeReport& report = get_member(0).report;
      if (count_released_members() == 0 || report.roles.empty()) continue;
      report.roles.clear();
      report.disk_space.available_bytes += kClosedLogBytes;
    }
  }

  void create_and_delete_temporary_file() {
    get_member(0).report.disk_space.available_bytes -= kTemporaryFileBytes;
    run_rounds_with_trimming(4);
    get_member(0).report.disk_space.available_bytes += kTemporaryFileBytes;
  }
};

TEST_F(RetainedClosedLogs, TeamIsNotFullAfterTheHoldTimeout) {
  create_and_delete_temporary_file();
  options.reboot_trim_hold_timeout = options.trim_hold_timeout;
  run_rounds_with_trimming(70);
  EXPECT_EQ(count_released_members(), 1);
  EXPECT_FALSE(get_first_team().is_full);
}

TEST_F(RetainedClosedLogs, TeamIsNotFullAfterTheHysteresis) {
  create_and_delete_temporary_file();
  run_rounds_with_trimming(300);
  EXPECT_FALSE(get_first_team().is_full);
}

// Without an open log on the disk, the closed logs do not count as space for growth. They are
// smaller than available_bytes, but make the team full.
TEST_F(RetainedClosedLogs, AreTrimmedIfTheyFillADiskWithoutAnOpenLog) {
  create_and_delete_temporary_file();
  run_rounds_with_trimming(70);
  EXPECT_EQ(count_released_members(), 1);
  EXPECT_FALSE(get_first_team().is_full);
}

TEST_F(PlannerTest, TeamWithoutAMajorityBlocksTheTrimOnlyWhileLogsAreShortOfSpace) {
  add_nodes(4);
  NodeReport& log_node = nodes.back().report;
  stalled_disks.insert(log_node.node.id);
  log_node.storage.reset();
  log_node.disk_space.device_id = 1;
  log_node.roles = {{.reclaimable_bytes = kGibibyte}};
  run_rounds(3);
  get_member(0).is_alive = get_member(1).is_alive = false;
  run_rounds(10);
  EXPECT_FALSE(get_first_team().is_blocking_trim);
  log_node.disk_space.available_bytes = 4 * kGibibyte;
  run_rounds(1);
  EXPECT_TRUE(get_first_team().is_blocking_trim);
  EXPECT_EQ(count_released_members(), 0);
  get_member(1).is_alive = true;
  run_rounds(1);
  EXPECT_FALSE(get_first_team().is_blocking_trim);
  EXPECT_EQ(count_released_members(), 1);
}

// Otherwise the loss of its two teammates would lose commits, although it has not failed.
TEST_F(PlannerTest, TrailingMemberIsReleasedForLogSpaceOnlyWithoutARecoverableCopy) {
  add_nodes(4);
  NodeReport& log_node = nodes.back().report;
  stalled_disks.insert(log_node.node.id);
  log_node.storage.reset();
  log_node.disk_space.device_id = 1;
  log_node.roles = {{.reclaimable_bytes = kGibibyte}};
  run_rounds(3);
  stalled_disks.insert(get_member(0).report.node.id);
  log_node.disk_space.available_bytes = 4 * kGibibyte;
  run_rounds(10);
  EXPECT_EQ(count_released_members(), 0);
  get_member(0).report.storage->has_complete_copy = false;
  run_rounds(1);
  EXPECT_EQ(count_released_members(), 1);
}

TEST_F(PlannerTest, NodesOnOneDiskReserveAllUnpersistedBytesButOneCompaction) {
  add_nodes(3);
  for (NodeStatus& node : nodes) {
    node.report.disk_space.available_bytes = 20 * kGibibyte;
    node.report.storage = {.unpersisted_bytes = kGibibyte, .compaction_bytes = 4 * kGibibyte};
  }
  nodes[2].report.disk_space.device_id = 1;
  health_table.update(nodes, configuration, now);
  EXPECT_EQ(health_table.get_usable_bytes(nodes[0].report), (20 - 2 - 2 - 4) * kGibibyte);
  EXPECT_EQ(health_table.get_usable_bytes(nodes[2].report), (20 - 2 - 1 - 4) * kGibibyte);
}

TEST_F(PlannerTest, AddedTeamsTakeTheirShareOfOneTenantAndShardsMergeAfterAClear) {
  add_nodes(3);
  for (uint64_t index = 0; index < 2000; ++index) {
    rows[make_absolute_key(tenant, encode_big_endian(index))] = {10 * kMebibyte};
  }
  run_rounds(20);
  add_nodes(9);
  run_rounds(60);
  EXPECT_LT(get_imbalance(&ShardLoad::stored_bytes), 1.25);
  for (const auto entry : metadata.get_shards()) {
    EXPECT_LE(measure(entry.get_range()).stored_bytes, options.max_split_bytes);
  }
  expect_no_further_changes();

  rows.clear();
  run_rounds(100);
  EXPECT_LE(metadata.get_shards().size(), 20);
  expect_no_further_changes();
}

TEST_F(PlannerTest, SpreadsTheShardsOfAStagingTenantOnceAndMergesThemAfterItsPublication) {
  add_nodes(15);
  run_rounds(60);
  const size_t initial_shard_count = metadata.get_shards().size();
  apply({PutTenant{{tenant, make_staging_name(1, "shop")}}});
  StagingSplit split{tenant};
  for (uint64_t index = 1; index < 60; ++index) split.keys.push_back(encode_big_endian(index));
  EXPECT_TRUE(plan_staging_split(metadata, 2, split).has_error(ErrorCode::tenant_not_found));
  apply(*plan_staging_split(metadata, 1, split));
  EXPECT_TRUE(plan_staging_split(metadata, 1, split)->empty());
  can_finish_moves = false;
  run_rounds(1);
  EXPECT_TRUE(plan_staging_split(metadata, 1, {tenant, {get_key_after(split.keys[0])}})
                  .has_error(ErrorCode::unavailable));
  can_finish_moves = true;
  run_rounds(10);
  expect_no_further_changes();

  // A restore's traffic moves no shard.
  for (uint64_t index = 0; index < 60; ++index)
    rows[make_absolute_key(tenant, encode_big_endian(index))] = {kMebibyte, index < 3 ? 1e5 : 0};
  expect_no_further_changes();
  EXPECT_LT(get_imbalance(&ShardLoad::stored_bytes), 1.01);

  rows.clear();
  apply({PutTenant{{tenant, "shop"}}});
  run_rounds(100);
  EXPECT_LE(metadata.get_shards().size(), initial_shard_count + 2);
}

TEST_F(PlannerTest, SpreadsTheTrafficOfASmallBusyTenant) {
  add_nodes(12);
  for (uint64_t index = 0; index < 1000; ++index) {
    rows[make_absolute_key(tenant, encode_big_endian(index))] = {100, 200};
  }
  run_rounds(60);
  EXPECT_LT(get_imbalance(&ShardLoad::reads_per_second), 1.4);
  expect_no_further_changes();
}

TEST_F(PlannerTest, SpreadsTheTrafficOfAWholeTeamWithoutUnbalancingSizes) {
  add_nodes(6);
  for (uint64_t index = 0; index < 2000; ++index) {
    rows[make_absolute_key(tenant, encode_big_endian(index))] = {2 * kMebibyte};
  }
  run_rounds(60);
  for (auto& [key, row] : rows) {
    if (metadata.get_shards().find(key).value.owner == get_first_team().id)
      row.reads_per_second = 100;
  }
  for (int round = 0; round < 60; ++round) {
    run_rounds(1);
    // The tolerance of a fifth, and one shard of an eighth.
    ASSERT_LT(get_imbalance(&ShardLoad::stored_bytes), 1.33);
  }
  EXPECT_LT(get_imbalance(&ShardLoad::reads_per_second), 1.4);
  expect_no_further_changes();
}

TEST_F(PlannerTest, AShortBurstOfTrafficMovesNoLargeShard) {
  add_nodes(6);
  for (uint64_t index = 0; index < 2000; ++index) {
    rows[make_absolute_key(tenant, encode_big_endian(index))] = {2 * kMebibyte};
  }
  run_rounds(60);
  const auto get_owner = [this](const Bytes& key) {
    return metadata.get_shards().find(key).value.owner;
  };
  std::map<Bytes, TeamId> owners;
  for (auto& [key, row] : rows) {
    owners[key] = get_owner(key);
    row.reads_per_second = owners[key] == get_first_team().id ? 10 : 0;
  }
  run_rounds(5);
  for (auto& [key, row] : rows) row.reads_per_second = 0;
  run_rounds(30);
  for (const auto& [key, owner] : owners) ASSERT_EQ(get_owner(key), owner);
}

TEST_F(PlannerTest, ARepeatedTenantCreationIsIdempotentAndNeverResurrects) {
  const ChangeTenantsRequest request{.request_id = 5, .created_names = {"shop", "shop"}};
  const auto plan_changes = [this](const ChangeTenantsRequest& planned) {
    return plan_tenant_changes(metadata, planned, metadata.get_next_tenant_number() + 10);
  };
  apply(*plan_changes(request));
  EXPECT_EQ(metadata.get_removed_tenant_count(), 0);
  EXPECT_TRUE(plan_changes(request)->empty());
  EXPECT_TRUE(plan_changes({.request_id = 6, .created_names = {"shop"}})
                  .has_error(ErrorCode::tenant_already_exists));
  apply({RemoveTenant{metadata.find_tenant_by_name("shop")->id}});
  EXPECT_TRUE(plan_changes(request).has_error(ErrorCode::not_committed));
}

TEST(ShardBoundary, NeverDividesAnOutcomeBucket) {
  const TenantId bucket = make_tenant_id(1);
  const Bytes key = make_absolute_key(bucket, "r");
  const Bytes begin = encode_big_endian(bucket);
  EXPECT_EQ(choose_boundary({"", Bytes(kAbsoluteKeyEnd)}, key), begin);
  EXPECT_EQ(choose_boundary({begin, Bytes(kAbsoluteKeyEnd)}, key), encode_big_endian(bucket + 1));
  EXPECT_EQ(choose_boundary({begin, encode_big_endian(bucket + 1)}, key), std::nullopt);
}

}  // namespace
}  // namespace cirrus::distributor
