// Repairs, moves and dissolutions on disks that are too small for some of them.

#include "cluster/status/cluster_status.h"
#include "simulator/scenarios/loaded_cluster.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class TransferSpace : public testing::Test {
 protected:
  // Adds one storage node for each character of `labels`, where '-' is no availability zone.
  ProcessList add_nodes(std::string_view labels,
                        uint64_t capacity_bytes = DiskDevice::kDefaultCapacityBytes) {
    ProcessList nodes;
    for (const char label : labels) {
      nodes.push_back(&cluster->add_storage_node(label == '-' ? "" : fmt::format("az{}", label),
                                                 capacity_bytes));
    }
    return nodes;
  }

  void start(std::string_view labels, bool is_compressible = false) {
    cluster.emplace(1, LoadedCluster::make_options(labels.front() != '-'));
    add_nodes(labels);
    ASSERT_EQ(describe(cluster->append_rows(500, is_compressible)), "ok");
    await_idle_cluster();
    for (Process* node : cluster->get_storage_nodes())
      total_bytes += LoadedCluster::count_table_bytes(*node) / 3;
    cluster->reset_event_counts();
  }

  void TearDown() override { EXPECT_EQ(describe(cluster->check_rows()), "ok"); }

  void await_idle_cluster() { ASSERT_TRUE(cluster->wait_until_idle()); }

  // Returns this multiple of one copy of all rows.
  uint64_t scale_bytes(double factor) const {
    return static_cast<uint64_t>(factor * static_cast<double>(total_bytes));
  }

  void resize_disks(const ProcessList& nodes, uint64_t capacity_bytes) {
    for (Process* node : nodes) LoadedCluster::resize_disk(*node, capacity_bytes);
    // The nodes measure their disks again.
    cluster->get_cluster().get_world().run_for(3s);
  }

  std::vector<ProcessList> list_teams() {
    const Metadata metadata = cluster->get_metadata();
    std::vector<ProcessList> teams;
    for (const auto& [id, team] : metadata.get_teams())
      teams.push_back(cluster->list_members(team));
    return teams;
  }

  size_t count_fewest_running_members() {
    size_t count = SIZE_MAX;
    for (const ProcessList& members : list_teams())
      count = std::min<size_t>(count, std::ranges::count_if(members, &Process::is_running));
    return count;
  }

  ClusterStatus fetch_status() {
    SimulatedCluster& nodes = cluster->get_cluster();
    return nodes.run(fetch_cluster_status(nodes.get_transport(), nodes.get_cluster_file()));
  }

  void begin_maintenance(Maintenance maintenance) {
    maintenance.end_version = std::numeric_limits<Version>::max() / 2;
    ASSERT_EQ(describe(cluster->configure({.maintenance = std::move(maintenance)})), "ok");
  }

  std::optional<LoadedCluster> cluster;
  uint64_t total_bytes = 0;
};

TEST_F(TransferSpace, SpareNeedsRoomOnlyForTheCompressedCopy) {
  ASSERT_NO_FATAL_FAILURE(start("----", /*is_compressible=*/true));
  // Two reserves leave 80% of the disk for the copy and its compaction.
  ASSERT_LT(scale_bytes(0.8 * 3.2), 2 * 500 * LoadedCluster::kRowBytes);
  resize_disks(cluster->get_storage_nodes(), scale_bytes(3.2));
  list_teams()[0][0]->lose_power();
  await_idle_cluster();
  EXPECT_EQ(count_fewest_running_members(), 3);
}

TEST_F(TransferSpace, EvacuationNeedsRoomOnlyForTheCompressedShards) {
  ASSERT_NO_FATAL_FAILURE(start("------", /*is_compressible=*/true));
  resize_disks(cluster->get_storage_nodes(), scale_bytes(3.2));
  list_teams()[0][0]->lose_power();
  await_idle_cluster();
  EXPECT_EQ(count_fewest_running_members(), 3);
  EXPECT_EQ(cluster->count_events("team_full"), 0);
}

TEST_F(TransferSpace, FullTeamRegainsACopyOnADiskOfTheSameSize) {
  ASSERT_NO_FATAL_FAILURE(start("----"));
  resize_disks(cluster->get_storage_nodes(), scale_bytes(1.8));
  list_teams()[0][0]->lose_power();
  await_idle_cluster();
  EXPECT_EQ(count_fewest_running_members(), 3);
}

// A compaction of the native engine does not rewrite the whole copy.
TEST_F(TransferSpace, EvacuationMayFillHalfOfADisk) {
  ASSERT_NO_FATAL_FAILURE(start("------"));
  resize_disks(cluster->get_storage_nodes(), scale_bytes(2.1));
  list_teams()[0][0]->lose_power();
  await_idle_cluster();
  EXPECT_EQ(count_fewest_running_members(), 3);
  EXPECT_EQ(cluster->count_events("team_full"), 0);
}

TEST_F(TransferSpace, EvacuationThatDoesNotFitFillsNoTeam) {
  ASSERT_NO_FATAL_FAILURE(start("------"));
  resize_disks(cluster->get_storage_nodes(), scale_bytes(1.6));
  Process& node = *list_teams()[0][0];
  node.lose_power();
  await_idle_cluster();
  EXPECT_TRUE(std::ranges::any_of(fetch_status().problems, [](const std::string& problem) {
    return problem.find("have room for its") != std::string::npos;
  }));
  node.restart();
  await_idle_cluster();
  EXPECT_EQ(cluster->count_events("team_full"), 0);
}

TEST_F(TransferSpace, HeldMovesStartOnlyIfTheWholeTransferFits) {
  ASSERT_NO_FATAL_FAILURE(start("------"));
  resize_disks(cluster->get_storage_nodes(), scale_bytes(2.2));
  for (const ProcessList& members : list_teams()) members[0]->lose_power();
  await_idle_cluster();
  EXPECT_EQ(cluster->count_events("shard_move_started"), 0);
  resize_disks(cluster->get_storage_nodes(), scale_bytes(4));
  await_idle_cluster();
  EXPECT_EQ(count_fewest_running_members(), 3);
  EXPECT_EQ(cluster->count_events("team_full"), 0);
}

TEST_F(TransferSpace, FullTeamUnloadsOnlyItsDeficit) {
  ASSERT_NO_FATAL_FAILURE(start("------"));
  // A team with less than half of the rows may fit.
  const ProcessList members = std::ranges::max(list_teams(), {}, [](const ProcessList& team) {
    return LoadedCluster::count_table_bytes(*team[0]);
  });
  resize_disks(members, scale_bytes(1));
  await_idle_cluster();
  EXPECT_EQ(cluster->count_events("team_full"), 1);
  EXPECT_GT(LoadedCluster::count_table_bytes(*members[0]), scale_bytes(0.05));
  EXPECT_LT(LoadedCluster::count_table_bytes(*members[0]), scale_bytes(0.3));
}

TEST_F(TransferSpace, TeamWhoseNodesCannotHoldAnotherCopyIsNotDissolved) {
  ASSERT_NO_FATAL_FAILURE(start("000"));
  add_nodes("012", scale_bytes(2.7));
  await_idle_cluster();
  EXPECT_EQ(cluster->count_events("team_removed"), 0);
  EXPECT_EQ(list_teams().size(), 2);
}

TEST_F(TransferSpace, TeamWithoutRoomDoesNotBlockTheBalancingOfOthers) {
  ASSERT_NO_FATAL_FAILURE(start("---"));
  add_nodes("---", scale_bytes(0.1));
  await_idle_cluster();
  const ProcessList added_nodes = add_nodes("---");
  await_idle_cluster();
  EXPECT_GT(LoadedCluster::count_table_bytes(*added_nodes[0]), scale_bytes(0.3));
}

// The survivors of the evacuated team have no room for their former copy and the new one.
TEST_F(TransferSpace, DeadDrainedMembersDoNotDelayTheDeletionOfFormerCopies) {
  ASSERT_NO_FATAL_FAILURE(start("------"));
  resize_disks(cluster->get_storage_nodes(), scale_bytes(2.85));
  for (const ProcessList& members : list_teams()) {
    members[0]->lose_power();
    ASSERT_EQ(describe(cluster->drain_node(*members[0])), "ok");
  }
  await_idle_cluster();
  EXPECT_EQ(count_fewest_running_members(), 3);
}

TEST_F(TransferSpace, SmallSpareReleasesTheLargeMemberOfASmallTeam) {
  ASSERT_NO_FATAL_FAILURE(start("---"));
  const ProcessList large_members = list_teams()[0];
  add_nodes("--", scale_bytes(0.6));
  add_nodes("-");
  await_idle_cluster();
  add_nodes("-", scale_bytes(0.6));
  large_members[0]->lose_power();
  await_idle_cluster();
  EXPECT_EQ(list_teams().size(), 2);
  EXPECT_EQ(count_fewest_running_members(), 3);
}

TEST_F(TransferSpace, SpareCopiesTheMemberThatCompresses) {
  for (size_t large_index = 0; large_index < 2; ++large_index) {
    cluster.emplace(1, LoadedCluster::make_options(false));
    ProcessList members = add_nodes("---", 12 * kMebibyte);
    resize_disks({members[large_index]}, DiskDevice::kDefaultCapacityBytes);
    ASSERT_EQ(describe(cluster->append_rows(800, /*is_compressible=*/true)), "ok");
    await_idle_cluster();
    total_bytes = LoadedCluster::count_table_bytes(*members[1 - large_index]);
    ASSERT_GT(LoadedCluster::count_table_bytes(*members[large_index]), scale_bytes(1.3));
    const ProcessList spares = add_nodes("-", scale_bytes(2.8));
    members[2]->lose_power();
    await_idle_cluster();
    EXPECT_EQ(count_fewest_running_members(), 3);
    EXPECT_LT(LoadedCluster::count_table_bytes(*spares[0]), scale_bytes(1.2));
  }
}

TEST_F(TransferSpace, StatusIsNotFullyReplicatedDuringADissolution) {
  ASSERT_NO_FATAL_FAILURE(start("------"));
  resize_disks(cluster->get_storage_nodes(), scale_bytes(8));
  SimulatedCluster& nodes = cluster->get_cluster();
  std::string_view labels = "001122";
  for (const ProcessList& members : list_teams()) {
    for (Process* node : members) {
      const size_t index =
          std::ranges::find(nodes.get_machines(), nodes.get_machine(*node).zone, &Machine::zone) -
          nodes.get_machines().begin();
      nodes.set_availability_zone(index, fmt::format("az{}", labels.front()));
      labels.remove_prefix(1);
    }
  }
  for (Process* node : cluster->get_storage_nodes()) node->restart();
  ASSERT_TRUE(nodes.get_world().run_until(
      [&] { return cluster->count_events("shard_move_started") > 0; }, 60s));
  for (int count = 0; count < 100 && cluster->count_events("team_removed") == 0; ++count) {
    nodes.get_world().run_for(300ms);
    ASSERT_FALSE(fetch_status().is_fully_replicated);
  }
  EXPECT_EQ(cluster->count_events("team_removed"), 1);
}

using MaintenanceRepair = TransferSpace;

TEST_F(MaintenanceRepair, OutageOfAnotherAvailabilityZoneIsNotAwaitedToo) {
  for (size_t maintained_index : {0, 2}) {
    ASSERT_NO_FATAL_FAILURE(start("012"));
    SimulatedCluster& nodes = cluster->get_cluster();
    const ProcessList members = list_teams()[0];
    cluster->add_storage_node(nodes.get_machine(*members[1]).availability_zone);
    await_idle_cluster();
    begin_maintenance({.zone = nodes.get_machine(*members[maintained_index]).zone});
    members[maintained_index]->lose_power();
    const std::string name = nodes.get_machine(*members[2 - maintained_index]).availability_zone;
    for (Process* node : nodes.get_nodes()) {
      if (nodes.get_machine(*node).availability_zone == name) node->lose_power();
    }
    await_idle_cluster();
    EXPECT_EQ(count_fewest_running_members(), 2);
  }
}

TEST_F(MaintenanceRepair, TeamWithAMemberInMaintenanceReceivesAnEvacuation) {
  ASSERT_NO_FATAL_FAILURE(start("------"));
  const std::vector<ProcessList> teams = list_teams();
  begin_maintenance({.zone = cluster->get_cluster().get_machine(*teams[0][0]).zone});
  for (Process* node : {teams[0][0], teams[1][0], teams[1][1]}) node->lose_power();
  for (Process* node : {teams[1][0], teams[1][1]})
    ASSERT_EQ(describe(cluster->drain_node(*node)), "ok");
  await_idle_cluster();
  EXPECT_EQ(count_fewest_running_members(), 2);
}

TEST_F(MaintenanceRepair, MajorityOfATeamIsAwaited) {
  ASSERT_NO_FATAL_FAILURE(start("001011"));
  begin_maintenance({.availability_zone = "az0"});
  for (Process* node : cluster->get_storage_nodes()) {
    if (cluster->get_cluster().get_machine(*node).availability_zone == "az0") node->lose_power();
  }
  await_idle_cluster();
  EXPECT_EQ(cluster->count_events("shard_move_started"), 0);
  EXPECT_EQ(cluster->count_events("storage_checkpoint_started"), 0);
}

TEST_F(MaintenanceRepair, JoinerInTheZoneTimesOut) {
  ASSERT_NO_FATAL_FAILURE(start("---"));
  Process& joiner = *add_nodes("-")[0];
  await_idle_cluster();
  begin_maintenance({.zone = cluster->get_cluster().get_machine(joiner).zone});
  joiner.get_device().engine_opening_end_time = Duration::max() / 2;
  list_teams()[0][0]->lose_power();
  cluster->get_cluster().get_world().run_for(8s);
  ASSERT_EQ(list_teams()[0].size(), 4);
  joiner.lose_power();
  add_nodes("-");
  await_idle_cluster();
  EXPECT_EQ(count_fewest_running_members(), 3);
}

}  // namespace
}  // namespace cirrus::simulator
