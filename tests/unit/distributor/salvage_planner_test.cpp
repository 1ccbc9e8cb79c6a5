#include "roles/distributor/disaster_recovery/salvage_planner.h"

#include <gtest/gtest.h>

#include <ctime>

#include "cluster/disaster_recovery/moved_rows.h"
#include "cluster/disaster_recovery/salvage_former_copies.h"
#include "cluster/disaster_recovery/salvage_losses.h"
#include "protocol/metadata_snapshot.h"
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
    inventory[node] = {{.node = {node}}, {state, team, point, {{range, true, true}}}};
  }

  SalvageSources get_sources() const { return {metadata, cluster_state, inventory}; }

  std::vector<KeyRange> list_lost_ranges() const {
    std::vector<KeyRange> ranges;
    for (const auto& [team, loss] : find_losses(get_sources())) {
      for (const auto& [range, source] : loss.ranges) ranges.push_back(range);
    }
    return ranges;
  }

  LossId get_loss_id(TeamId team) const { return find_losses(get_sources()).at(team).id; }

  void apply_changes(const Changes& changes, Version version) {
    std::vector<AddressedControl> controls;
    metadata.apply({metadata.get_version(), changes}, version, &controls);
    size_t id_count = 0;
    for (const AddressedControl& entry : controls) id_count += entry.control.tenants.size();
    max_streamed_id_count = std::max(max_streamed_id_count, id_count);
  }

  // Returns the ranges that no copy held at the newest version.
  std::vector<KeyRange> apply_salvage(const std::vector<LossId>& accepted_losses = {}) {
    max_streamed_id_count = 0;
    std::vector<KeyRange> lost_ranges = list_lost_ranges();
    const SalvageSources sources = get_sources();
    const std::set<TeamId> deferred =
        find_blocked_teams(sources, find_losses(sources), accepted_losses);
    for (Changes changes; !(changes = plan_tenant_step(metadata, select_tenants(sources, deferred),
                                                       {}, sources.get_newest_version()))
                               .empty();) {
      apply_changes(changes, history.branch_version + 1);
    }
    apply_changes(plan_salvage(sources, deferred, kNextTeam).value(), history.branch_version + 2);
    EXPECT_FALSE(metadata.is_salvage_pending(history));
    return lost_ranges;
  }

  NodeId get_first_holder(BytesView key) const {
    return metadata.find_team(metadata.get_shards().find(key).value.owner)->members[0].node.id;
  }

  const KeyRange all_keys{"", Bytes(kAbsoluteKeyEnd)};
  ClusterState cluster_state{.configuration = {.replica_count = 2},
                             .history = {{{10, 0}, {1000, 100}}, 1000, {1000, 100}}};
  History& history = cluster_state.history;
  Metadata metadata;
  CopyInventory inventory;
  size_t max_streamed_id_count = 0;  // In one version.
};

TEST_F(SalvageTest, PrefersNewerRowsToThePositionOfAnUncorrectedSeed) {
  add_copy(1, stranded, 4, 99, all_keys);
  inventory[1].description.uncorrected_seed = {100, {40, true}};
  add_copy(2, stranded, 3, 50, all_keys);
  apply_salvage({get_loss_id(3)});
  EXPECT_EQ(get_first_holder(""), 2);
}

// An interrupted fetch can end before the first tenant's keys.
TEST_F(SalvageTest, LostRangeBeforeAllTenantsListsNoTenant) {
  apply_changes({PutTenant{{.id = make_tenant_id(64), .name = "intact"}}}, 30);
  add_copy(1, stranded, 3, 100, {get_tenant_range(0).begin, all_keys.end});
  const std::vector<LossReport> reports =
      describe_losses(get_sources(), find_losses(get_sources()), {});
  EXPECT_EQ(reports.at(0).parts.at(0).tenants, std::vector<Bytes>{});
}

TEST_F(SalvageTest, PrefersMovedRowsToAnOlderCopyOfTheirDestination) {
  add_copy(1, stranded, 3, 50, all_keys);
  add_copy(2, stranded, 4, 99, all_keys);
  inventory[2].description.ranges = {{all_keys, false, true, 60}};
  apply_salvage({get_loss_id(3)});
  EXPECT_EQ(get_first_holder(""), 2);
}

TEST_F(SalvageTest, PrefersAnOlderCopyToRowsThatASalvageMayHaveDropped) {
  history.timelines.insert(
      history.timelines.begin() + 1,
      {.start_version = 55, .fork_version = 54, .recovery_kind = RecoveryKind::forced});
  apply_changes({Salvage{}}, 60);
  add_copy(1, stranded, 3, 50, all_keys);
  add_copy(2, stranded, 4, 99, all_keys);
  inventory[2].description.point.timeline = 55;
  inventory[2].description.ranges = {{all_keys, false, true, 60}};
  apply_salvage({get_loss_id(3)});
  EXPECT_EQ(get_first_holder(""), 1);
}

TEST_F(SalvageTest, UnscannedMemberDefersAnAcceptedLoss) {
  const auto find_deferred = [&] {
    return find_blocked_teams(get_sources(), find_losses(get_sources()), {get_loss_id(3)});
  };
  inventory[9] = {{.node = {9}}, {.is_scan_pending = true}};
  EXPECT_TRUE(find_deferred().empty());
  inventory[1] = {{.node = {1}}, {.is_scan_pending = true}};
  EXPECT_EQ(find_deferred(), std::set<TeamId>{3});
}

TEST_F(SalvageTest, KeepsTheRowVersionOfAnUncorrectedSeedInItsNextTeam) {
  const RowVersion row_version{30, false, 40};
  add_copy(1, stranded, 3, 99, all_keys);
  inventory[1].description.uncorrected_seed = {100, row_version, 7};
  apply_salvage({get_loss_id(3)});
  EXPECT_EQ(metadata.find_team(kNextTeam)->seed_version, 99);
  EXPECT_EQ(metadata.find_team(kNextTeam)->seed_row_version, row_version);
  EXPECT_EQ(metadata.find_team(kNextTeam)->seed_fork_tenant_number, 7);
}

TEST_F(SalvageTest, CountsASeedBeyondItsFirstEntryAsCurrentUnlessThatEntryIsLost) {
  add_copy(1, following, 3, 1500, all_keys);
  CopyDescription& copy = inventory[1].description;
  copy.uncorrected_seed = {100, {40, true}};
  EXPECT_EQ(get_sources().get_row_version(copy), (RowVersion{100, true}));
  copy.uncorrected_seed = {101, {40, true}};
  EXPECT_EQ(get_sources().get_row_version(copy), (RowVersion{40, true}));
}

TEST_F(SalvageTest, CountsAnUncorrectedSeedOfAnAbandonedHistoryOnlyUpToTheFork) {
  history.timelines = {{10, 0}, {90, 30}, {1000, 100}};
  add_copy(1, stranded, 3, 59, all_keys);
  CopyDescription& copy = inventory[1].description;
  copy.uncorrected_seed = {60, {40, true}};
  EXPECT_EQ(get_sources().get_row_version(copy), (RowVersion{30, false, 40}));
  copy.uncorrected_seed = {60, {25, true}};
  EXPECT_EQ(get_sources().get_row_version(copy), (RowVersion{25, true}));
}

TEST_F(SalvageTest, KeepsATeamThatFollowsItsStream) {
  add_copy(1, following, 3, 1500, all_keys);
  add_copy(2, stranded, 3, 50, all_keys);
  EXPECT_TRUE(metadata.is_salvage_pending(history));
  EXPECT_TRUE(find_copies_to_strand(get_sources(), {}).empty());
  EXPECT_TRUE(apply_salvage().empty());
  EXPECT_FALSE(metadata.is_abandoned(3));
}

TEST_F(SalvageTest, StrandsAnOlderOrContradictingCopy) {
  add_copy(1, following, 3, 1500, {"", "m1"});
  EXPECT_EQ(find_copies_to_strand(get_sources(), {}), std::set<NodeId>{1});
  add_copy(1, following, 3, 1500, all_keys);
  add_copy(2, stranded, 3, 150, all_keys);
  EXPECT_EQ(find_copies_to_strand(get_sources(), {}), std::set<NodeId>{1});
}

TEST_F(SalvageTest, GivesEachRangeToItsNewestCopyAndRestoresTenants) {
  add_copy(1, stranded, 3, 120, all_keys);
  add_copy(2, stranded, 3, 180, {"", "m1"});
  add_copy(7, stranded, 4, 170, {"m1", all_keys.end});
  inventory[2].description.tenants = {make_tenant_id(64)};
  EXPECT_EQ(apply_salvage({get_loss_id(3)}), (std::vector<KeyRange>{{"m1", all_keys.end}}));
  EXPECT_EQ(get_first_holder("a"), 2);
  EXPECT_EQ(get_first_holder("z"), 7);
  EXPECT_TRUE(metadata.is_abandoned(3));
  EXPECT_NE(metadata.find_tenant_by_name("recovered-0200000000000000"), nullptr);
}

// Node 2 receives a move, and has not been told of the tenant yet.
TEST_F(SalvageTest, RestoresATenantThatOnlyTheOlderOfTwoSourcesKnows) {
  add_copy(1, stranded, 3, 120, all_keys);
  add_copy(2, stranded, 3, 180, {"", "m1"});
  add_copy(7, stranded, 4, 170, {"m1", all_keys.end});
  inventory[2].description.ranges[0].is_owned = false;
  inventory[7].description.tenants = {make_tenant_id(64)};
  apply_salvage({get_loss_id(3)});
  EXPECT_EQ(get_first_holder("a"), 2);
  EXPECT_EQ(get_first_holder("z"), 7);
  EXPECT_NE(metadata.find_tenant_by_name("recovered-0200000000000000"), nullptr);
}

// An owner is told of every tenant, so this one was deleted between versions 170 and 180.
TEST_F(SalvageTest, RestoresNoTenantThatANewerOwnerLacks) {
  add_copy(1, stranded, 3, 120, all_keys);
  add_copy(2, stranded, 3, 180, {"", "m1"});
  add_copy(7, stranded, 4, 170, {"m1", all_keys.end});
  inventory[7].description.tenants = {make_tenant_id(64)};
  apply_salvage({get_loss_id(3)});
  EXPECT_EQ(get_first_holder("z"), 7);
  EXPECT_EQ(metadata.get_tenant_names().size(), 0);
}

TEST_F(SalvageTest, ReportsARangeWithoutACopy) {
  add_copy(2, stranded, 3, 180, {"", "m1"});
  EXPECT_EQ(apply_salvage(), (std::vector<KeyRange>{{"m1", all_keys.end}}));
}

TEST_F(SalvageTest, LeavesATeamWhoseMembersAreAllDown) {
  add_copy(7, stranded, 3, 70, all_keys);
  EXPECT_EQ(apply_salvage(), std::vector<KeyRange>{all_keys});
  EXPECT_EQ(get_first_holder("z"), 1);
}

TEST_F(SalvageTest, LeavesADownTeamBesideAPartialCopyOfAnotherTeam) {
  add_copy(7, stranded, 4, 170, {"m1", all_keys.end});
  EXPECT_EQ(apply_salvage(), (std::vector<KeyRange>{{"", "m1"}}));
  EXPECT_EQ(get_first_holder("a"), 1);
  EXPECT_EQ(get_first_holder("z"), 1);
  EXPECT_FALSE(metadata.is_abandoned(3));
}

TEST_F(SalvageTest, LossIdChangesOnlyWithTheLoss) {
  add_copy(1, stranded, 3, 50, all_keys);
  const LossId id = get_loss_id(3);
  add_copy(2, stranded, 3, 50, all_keys);
  apply_changes({AssignShard{{"", "m1"}, {3}}}, 30);
  EXPECT_EQ(get_loss_id(3), id);
  inventory.clear();
  EXPECT_NE(get_loss_id(3), id);
}

// Node 7 proves that the logs are old, so no commit can follow before the salvage.
TEST_F(SalvageTest, LossIdChangesIfANewerCopyOfOtherRangesReturns) {
  add_copy(1, stranded, 3, 120, all_keys);
  add_copy(7, stranded, 4, 150, {"", "m1"});
  const LossId id = get_loss_id(3);
  add_copy(8, stranded, 4, 180, {"", "m1"});
  EXPECT_NE(get_loss_id(3), id);
}

// A returning storage node quarantines its copy only if that is below the replacement version.
TEST_F(SalvageTest, RecordsTheReplacementVersionAfterAMetadataReset) {
  const Timeline forced{64 * kUnprovenJump, 100};
  history = {{{10, 0}, forced}, forced.start_version, forced};
  metadata = make_reset_snapshot(forced.fork_version, forced.start_version).metadata;
  inventory[7] = {{.node = {7}}, {absent}};
  EXPECT_EQ(apply_salvage({get_loss_id(kNoTeam)}), std::vector<KeyRange>{all_keys});
  EXPECT_GT(metadata.get_last_replacement_version(), forced.start_version);
}

TEST_F(SalvageTest, OnlyAnAbandonedTeamAdvancesTheReplacementVersion) {
  apply_changes({PutTeam{{.id = 4}}, Salvage{.abandoned_teams = {4}}}, 30);
  apply_changes({Salvage{}}, 40);
  EXPECT_EQ(metadata.get_last_replacement_version(), 30);
  SnapshotPart part = SnapshotSplitter(metadata).take_part(50, kMebibyte);
  const auto load_version = [&] {
    return (*SnapshotAssembler().add_entry(50, serialize(part)))
        ->metadata.get_last_replacement_version();
  };
  EXPECT_EQ(load_version(), 30);
  // Release 0.2.0 abandons a team, and copies the fields that it does not know.
  part.abandoned_teams.push_back(5);
  EXPECT_EQ(load_version(), 40);
}

TEST_F(SalvageTest, CountsMissingVersionsBeyondTheLogs) {
  add_copy(1, stranded, 3, 180, all_keys);
  EXPECT_EQ(get_sources().count_missing_versions(120), 60);
  EXPECT_EQ(get_sources().count_missing_versions(0), 170);  // Without the jump to version 10.
}

TEST_F(SalvageTest, TakesNoCopyFromABlockedTeam) {
  const KeyRange upper_keys{"m1", all_keys.end};
  apply_changes({PutTeam{{.id = 4, .members = {{.node = {7}}}}}, AssignShard{upper_keys, {3, 4}},
                 AssignShard{upper_keys, {4}}},
                60);
  add_copy(1, stranded, 3, 50, all_keys);
  apply_salvage({get_loss_id(4)});
  EXPECT_EQ(metadata.find_team_of_node(1)->id, 3);
  EXPECT_EQ(get_first_holder("z"), 7);
}

TEST_F(SalvageTest, UnlistedTimelineIsNewerOnlyIfItSharesTheLastBranch) {
  const Timeline restore{2 * kUnprovenJump, 100};
  const Timeline forced{64 * kUnprovenJump, restore.start_version + 100};
  history = {{{10, 0}, restore, forced}, forced.start_version, forced};
  add_copy(1, following, 3, forced.start_version, all_keys);
  inventory[1].description.point.timeline = forced.start_version;
  add_copy(7, stranded, 3, 4 * kUnprovenJump, all_keys);
  inventory[7].description.point.timeline = 4 * kUnprovenJump;
  EXPECT_TRUE(find_copies_to_strand(get_sources(), {}).empty());
  inventory[7].description.branch_version = restore.start_version;
  EXPECT_EQ(find_copies_to_strand(get_sources(), {}), std::set<NodeId>{1});
}

TEST_F(SalvageTest, OldCopyRestoresNoDeletedTenant) {
  add_copy(1, following, 3, 1500, all_keys);
  add_copy(7, stranded, 3, 50, all_keys);
  inventory[7].description.tenants = {make_tenant_id(64)};
  apply_salvage();
  EXPECT_EQ(metadata.get_tenant_names().size(), 0);
}

// Tenants 64 to 66 precede the restore, and only the abandoned history has created tenant 67.
TEST_F(SalvageTest, AbandonedCopyRestoresNoDeletedTenant) {
  const Timeline restore{2 * kUnprovenJump, 100};
  const Timeline forced{64 * kUnprovenJump, restore.start_version + 100};
  history = {{{10, 0}, restore, forced}, forced.start_version, forced};
  add_copy(1, stranded, 3, 150, all_keys);
  std::vector<TenantId>& known_tenants = inventory[1].description.tenants;
  known_tenants = {make_tenant_id(67)};
  for (const uint64_t number : {64, 65, 66}) {
    known_tenants.push_back(make_tenant_id(number));
    apply_changes({PutTenant{{.id = known_tenants.back(), .name = std::to_string(number)}}}, 30);
  }
  std::ranges::sort(known_tenants);
  apply_changes({RemoveTenant{make_tenant_id(64)}, RemoveTenant{make_tenant_id(66)}},
                restore.start_version + 1);
  apply_salvage({get_loss_id(3)});
  for (const uint64_t number : {64, 65, 66, 67}) {
    EXPECT_EQ(metadata.find_tenant(make_tenant_id(number)) != nullptr, number % 2 == 1) << number;
  }
}

TEST_F(SalvageTest, NewestSharedTenantStaysDeletedAfterALaterCreation) {
  const Timeline restore{2 * kUnprovenJump, 100};
  const Timeline forced{64 * kUnprovenJump, restore.start_version + 100};
  history = {{{10, 0}, restore, forced}, forced.start_version, forced};
  add_copy(1, stranded, 3, 150, all_keys);
  const TenantId deleted_id = make_tenant_id(64);
  const TenantId abandoned_id = make_tenant_id(65);
  inventory[1].description.tenants = {deleted_id, abandoned_id};
  std::ranges::sort(inventory[1].description.tenants);
  apply_changes({PutTenant{{.id = deleted_id, .name = "deleted"}}}, 30);
  apply_changes({PutTenant{{.id = make_tenant_id(restore.start_version), .name = "later"}},
                 RemoveTenant{deleted_id}},
                restore.start_version + 1);
  const Version snapshot_version = restore.start_version + 2;
  const Bytes payload = serialize(SnapshotSplitter(metadata).take_part(snapshot_version, 100'000));
  const Result<std::optional<Snapshot>> snapshot =
      SnapshotAssembler().add_entry(snapshot_version, payload);
  ASSERT_TRUE(snapshot.is_ok() && snapshot->has_value());
  metadata = (*snapshot)->metadata;
  apply_salvage({get_loss_id(3)});
  EXPECT_EQ(metadata.find_tenant(deleted_id), nullptr);
  EXPECT_NE(metadata.find_tenant(abandoned_id), nullptr);
}

// The current history has deleted the first shared tenant, and the abandoned history the last one.
TEST_F(SalvageTest, AbandonedCopyWithoutTheLastSharedTenantRestoresNoDeletedTenant) {
  const Timeline restore{2 * kUnprovenJump, 100};
  const Timeline forced{64 * kUnprovenJump, restore.start_version + 100};
  history = {{{10, 0}, restore, forced}, forced.start_version, forced};
  cluster_state.instance_id = uint64_t{1} << 60;
  const uint64_t first_number = cluster_state.get_min_tenant_number(10);
  const TenantId deleted_id = make_tenant_id(first_number);
  const TenantId abandoned_id = make_tenant_id(first_number + 2);
  const TenantId later_id =
      make_tenant_id(cluster_state.get_min_tenant_number(restore.start_version));
  apply_changes({PutTenant{{.id = deleted_id, .name = "deleted"}},
                 PutTenant{{.id = make_tenant_id(first_number + 1), .name = "last shared"}}},
                30);
  apply_changes({PutTenant{{.id = later_id, .name = "later"}}, RemoveTenant{deleted_id}},
                restore.start_version + 1);
  add_copy(1, stranded, 3, 150, all_keys);
  inventory[1].description.tenants = {deleted_id, abandoned_id};
  std::ranges::sort(inventory[1].description.tenants);
  // Only the abandoned history has had a recovery at version 120.
  for (const Version timeline : {10, 120}) {
    inventory[1].description.point.timeline = timeline;
    EXPECT_EQ(describe_losses(get_sources(), find_losses(get_sources()), {}).at(0).added_tenants,
              std::vector<Bytes>{make_recovered_name(abandoned_id)});
  }
  apply_salvage({get_loss_id(3)});
  EXPECT_EQ(metadata.find_tenant(deleted_id), nullptr);
  EXPECT_NE(metadata.find_tenant(abandoned_id), nullptr);
}

// Only the abandoned history has created both tenants. The later one has its rows on team 3.
TEST_F(SalvageTest, AcceptingOneAbandonedCopyKeepsTheTenantsOfABlockedTeam) {
  const Timeline restore{2 * kUnprovenJump, 100};
  const Timeline forced{64 * kUnprovenJump, restore.start_version + 100};
  history = {{{10, 0}, restore, forced}, forced.start_version, forced};
  const TenantId earlier_id = make_tenant_id(64);
  const TenantId later_id = make_tenant_id(65);
  const KeyRange deferred_keys = get_tenant_range(earlier_id);
  apply_changes({PutTeam{{.id = 4, .members = {{.node = {7}}}}}, AssignShard{deferred_keys, {3, 4}},
                 AssignShard{deferred_keys, {4}}},
                60);
  add_copy(1, stranded, 3, 150, {"", deferred_keys.begin});
  inventory[1].description.ranges.push_back({{deferred_keys.end, all_keys.end}, true, true});
  add_copy(7, stranded, 4, 150, deferred_keys);
  for (auto& [node, copy] : inventory) {
    copy.description.tenants = {std::min(earlier_id, later_id), std::max(earlier_id, later_id)};
  }
  apply_salvage({get_loss_id(3)});
  ASSERT_NE(metadata.find_tenant(later_id), nullptr);

  const Timeline next_forced{128 * kUnprovenJump, forced.start_version + 100};
  history = {{{10, 0}, restore, forced, next_forced}, next_forced.start_version, next_forced};
  inventory[1].description.state = following;
  inventory[1].description.team = kNextTeam;
  inventory[1].description.point = {next_forced.start_version, next_forced.start_version};
  apply_salvage({get_loss_id(4)});
  EXPECT_EQ(get_first_holder(deferred_keys.begin), 7);
  EXPECT_NE(metadata.find_tenant(earlier_id), nullptr);
}

// Team 3 has swapped its keys with team 4 of node 7, which also owns `other_keys`. Both teams'
// copies of `swapped_keys` have `is_owned` set. Only node 1 is running.
class SwappedShardSalvage : public SalvageTest {
 protected:
  SwappedShardSalvage() {
    apply_changes({PutTeam{{.id = 4, .members = {{.node = {7}}}}}, AssignShard{all_keys, {3, 4}},
                   AssignShard{other_keys, {4}}, AssignShard{swapped_keys, swapped_shard}},
                  30);
    add_copy(1, following, 3, 1500, swapped_keys);
  }

  const KeyRange swapped_keys{"", "m1"};
  const KeyRange other_keys{"m1", all_keys.end};
  const Shard swapped_shard = Shard{3, 4}.swap_teams();
};

TEST_F(SwappedShardSalvage, KeepsTheFormerOwnerIfBothTeamsFollowTheirStreams) {
  add_copy(7, following, 4, 1500, all_keys);
  ASSERT_EQ(find_copies_to_strand(get_sources(), {}), std::set<NodeId>{});
  EXPECT_TRUE(apply_salvage().empty());
  EXPECT_EQ(metadata.get_shards().find("a").value, swapped_shard);
}

TEST_F(SwappedShardSalvage, KeepsTheFormerOwnerIfTheOwnerIsBlocked) {
  ASSERT_EQ(find_copies_to_strand(get_sources(), {4}), std::set<NodeId>{});
  EXPECT_EQ(apply_salvage(), std::vector<KeyRange>{other_keys});
  EXPECT_EQ(metadata.get_shards().find("a").value, swapped_shard);
}

// Only a stranded copy can seed a team, so the range would otherwise become empty.
TEST_F(SwappedShardSalvage, FormerOwnerSeedsTheRangeIfTheOwnerIsAbandoned) {
  ASSERT_EQ(find_copies_to_strand(get_sources(), {}), std::set<NodeId>{1});
  add_copy(1, stranded, 3, 100, swapped_keys);
  EXPECT_EQ(apply_salvage({get_loss_id(4)}), std::vector<KeyRange>{other_keys});
  EXPECT_EQ(get_first_holder("a"), 1);
}

TEST_F(SwappedShardSalvage, StrandsAnIncompleteOrOlderOrContradictingFormerOwner) {
  inventory[1].description.ranges[0].is_complete = false;
  EXPECT_EQ(find_copies_to_strand(get_sources(), {4}), std::set<NodeId>{1});
  add_copy(1, following, 3, 1500, all_keys);
  EXPECT_EQ(find_copies_to_strand(get_sources(), {4}), std::set<NodeId>{1});
  add_copy(1, following, 3, 1500, {"", "c1"});
  EXPECT_EQ(find_copies_to_strand(get_sources(), {4}), std::set<NodeId>{1});
  add_copy(1, following, 3, 1500, swapped_keys);
  add_copy(7, stranded, 4, 150, all_keys);
  EXPECT_EQ(find_copies_to_strand(get_sources(), {4}), std::set<NodeId>{1});
}

// The copy's history has had a lossy recovery of its own, so its fork is unknown, and it has
// deleted tenant 65. The copy thus shares no tenant with the metadata.
TEST_F(SalvageTest, AbandonedCopyWithAnUnknownForkRestoresNoDeletedTenant) {
  const Timeline restore{2 * kUnprovenJump, 100};
  const Timeline forced{64 * kUnprovenJump, restore.start_version + 100};
  history = {{{10, 0}, restore, forced}, forced.start_version, forced};
  const TenantId deleted_id = make_tenant_id(64);
  apply_changes({PutTenant{{.id = deleted_id, .name = "deleted"}},
                 PutTenant{{.id = make_tenant_id(65), .name = "last shared"}}},
                30);
  apply_changes({PutTenant{{.id = make_tenant_id(restore.start_version), .name = "later"}},
                 RemoveTenant{deleted_id}},
                restore.start_version + 1);
  add_copy(1, stranded, 3, 4 * kUnprovenJump, all_keys);
  inventory[1].description.point.timeline = 4 * kUnprovenJump;
  inventory[1].description.branch_version = 4 * kUnprovenJump;
  inventory[1].description.tenants = {deleted_id};
  EXPECT_EQ(describe_losses(get_sources(), find_losses(get_sources()), {}).at(0).added_tenants,
            std::vector<Bytes>{});
  apply_salvage({get_loss_id(3)});
  EXPECT_EQ(metadata.find_tenant(deleted_id), nullptr);
}

// A step blocks the event loop. The CPU time of the setup is the unit, whatever the machine's
// speed.
TEST_F(SalvageTest, StepTakesFarLessTimeThanAnnouncingAllTenantsToAllTeams) {
  const std::clock_t start_time = std::clock();
  Changes changes;
  for (uint64_t number = 64; number < 20'000; ++number) {
    changes.emplace_back(PutTenant{{.id = make_tenant_id(number), .name = std::to_string(number)}});
  }
  apply_changes(changes, 25);
  for (TeamId id = 4; id < 84; ++id) {
    apply_changes({PutTeam{{.id = id, .members = {{.node = {id}}}}}}, 30);
    add_copy(id, following, id, 1500, all_keys);
    inventory[id].description.ranges.clear();
    inventory[id].description.tenants = list_sorted_tenant_ids(metadata);
  }
  const std::clock_t step_start_time = std::clock();
  const std::vector<LossReport> reports =
      describe_losses(get_sources(), find_losses(get_sources()), {});
  EXPECT_EQ(reports.at(0).parts.at(0).tenants.size(), changes.size());
  apply_salvage();
  EXPECT_LT(std::clock() - step_start_time, (step_start_time - start_time) / 2);
}

TEST_F(SalvageTest, NoVersionAnnouncesAllTenantsToAllTeams) {
  constexpr TeamId kTeamCount = 40;
  constexpr uint64_t kTenantCount = 10'000;
  for (TeamId id = 4; id < 3 + kTeamCount; ++id) {
    apply_changes({PutTeam{{.id = id, .members = {{.node = {id}}}}}}, 30);
    add_copy(id, following, id, 1500, all_keys);
    inventory[id].description.ranges.clear();
  }
  add_copy(1, stranded, 3, 150, all_keys);
  std::set<TenantId> tenants;
  for (uint64_t index = 0; index < kTenantCount; ++index)
    tenants.insert(make_tenant_id(64 + index));
  for (auto& [node, copy] : inventory)
    copy.description.tenants.assign(tenants.begin(), tenants.end());
  apply_salvage();
  EXPECT_EQ(metadata.get_tenant_names().size(), kTenantCount);
  EXPECT_LE(max_streamed_id_count, 100'000);
}

TEST_F(SalvageTest, TeamWithoutShardsStaysUnannounced) {
  apply_changes({PutTenant{{.id = make_tenant_id(64), .name = "shop"}}}, 30);
  apply_changes({PutTeam{{.id = 4, .members = {{.node = {7}}}, .unannounced_name = Bytes()}}}, 40);
  add_copy(1, following, 3, 1500, all_keys);
  inventory[1].description.tenants = {make_tenant_id(64)};
  add_copy(7, following, 4, 1500, all_keys);
  inventory[7].description.ranges.clear();
  apply_salvage();
  EXPECT_EQ(max_streamed_id_count, 0);
  EXPECT_EQ(metadata.find_team(4)->unannounced_name, Bytes());
}

TEST_F(SalvageTest, TeamIdsSkipOnlyAfterAPossibleLoss) {
  Random random(1);
  EXPECT_EQ(choose_next_team_id(metadata, {}, random), 4);
  EXPECT_GT(choose_next_team_id(metadata, history, random), 10'000);
}

// Team 3 is down. Team 4 of nodes 7 and 8 owns the keys from "m1" on, and follows its stream.
class FormerCopyChoice : public SalvageTest {
 protected:
  FormerCopyChoice() {
    const Team team{.id = 4, .members = {{.node = {7}}, {.node = {8}}}};
    metadata.apply({metadata.get_version(), {PutTeam{team}, Salvage{.shards = {{high_keys, {4}}}}}},
                   30);
    for (const NodeId node : {7, 8}) add_copy(node, following, 4, 1500, high_keys);
  }

  // The id of the copy equals `version`.
  void add_former_copy(NodeId node, Version version, const KeyRange& range) {
    inventory[node].former_copies.push_back(
        {static_cast<uint64_t>(version), {stranded, 3, {10, version}, {{range, true, true}}}});
  }

  std::set<NodeId> choose_nodes() {
    choose_former_copies(metadata, cluster_state, inventory);
    std::set<NodeId> nodes;
    for (const auto& [node, copy] : inventory) {
      if (copy.former_copy_id.has_value()) nodes.insert(node);
    }
    return nodes;
  }

  bool is_blocked_despite_acceptance(TeamId team) const {
    const SalvageSources sources = get_sources();
    return find_blocked_teams(sources, find_losses(sources), {get_loss_id(team)}).contains(team);
  }

  const KeyRange low_keys{"", "m1"};
  const KeyRange high_keys{"m1", all_keys.end};
};

TEST_F(FormerCopyChoice, SeedsATeamFromTheNewestOne) {
  add_former_copy(7, 60, all_keys);
  add_former_copy(8, 50, all_keys);
  EXPECT_EQ(choose_nodes(), std::set<NodeId>{7});
  EXPECT_EQ(apply_salvage({get_loss_id(3)}), std::vector{low_keys});
  EXPECT_EQ(get_first_holder("a"), 7);
  EXPECT_EQ(get_first_holder("z"), 8);
  EXPECT_EQ(metadata.find_team_of_node(7)->seed_copy_id, 60);
  EXPECT_FALSE(metadata.is_abandoned(4));
}

TEST_F(FormerCopyChoice, ChangesNoTeamUntilItsAgeIsAccepted) {
  const LossId emptying_id = get_loss_id(3);
  add_former_copy(7, 60, low_keys);
  EXPECT_EQ(choose_nodes(), std::set<NodeId>{7});
  apply_salvage({emptying_id});
  EXPECT_EQ(get_first_holder("a"), 1);
  EXPECT_EQ(metadata.find_team_of_node(7)->id, 4);
}

TEST_F(FormerCopyChoice, LeavesOneOpenCopyIfAllMembersHaveFormerCopies) {
  add_former_copy(7, 60, {"", "g1"});
  add_former_copy(8, 50, {"g1", "m1"});
  EXPECT_EQ(choose_nodes(), std::set<NodeId>{7});
  EXPECT_FALSE(find_losses(get_sources()).contains(4));
}

TEST_F(FormerCopyChoice, KeepsAnOpenCopyWhoseTeammateIsOlderChangingOrIncomplete) {
  add_former_copy(7, 60, all_keys);
  add_copy(8, stranded, 4, 90, high_keys);
  EXPECT_TRUE(choose_nodes().empty());
  add_copy(8, changing, 4, 100, high_keys);
  EXPECT_TRUE(choose_nodes().empty());
  add_copy(8, following, 4, 1500, {"m1", "t1"});
  EXPECT_TRUE(choose_nodes().empty());
}

TEST_F(FormerCopyChoice, LeavesAServingTeamAtMostOneReplicaShort) {
  cluster_state.configuration.replica_count = 3;
  add_former_copy(7, 60, low_keys);
  EXPECT_TRUE(choose_nodes().empty());
  add_copy(9, following, 4, 1500, high_keys);
  EXPECT_EQ(choose_nodes(), std::set<NodeId>{7});
}

// Node 8 cannot catch up before the salvage.
TEST_F(FormerCopyChoice, WaitsForASpareIfItsNodeHasTheOnlyCopyBeyondTheLogs) {
  add_copy(7, stranded, 4, 150, high_keys);
  add_former_copy(7, 60, low_keys);
  EXPECT_TRUE(choose_nodes().empty());
  EXPECT_TRUE(is_blocked_despite_acceptance(3));

  inventory[9] = {{.node = {9}}};
  add_former_copy(9, 60, low_keys);
  EXPECT_EQ(choose_nodes(), std::set<NodeId>{9});
  EXPECT_FALSE(is_blocked_despite_acceptance(3));
}

TEST_F(FormerCopyChoice, PartOfAnOutcomeBucketDefersNoTeam) {
  add_former_copy(7, 60, {"", make_absolute_key(make_tenant_id(2), "a")});
  EXPECT_EQ(choose_nodes(), std::set<NodeId>{7});
  EXPECT_FALSE(is_blocked_despite_acceptance(3));
}

// The first salvage removes node 7 from team 4 before that node has verified its former copy.
TEST_F(FormerCopyChoice, SecondCopyWaitsForAReplicaAfterTheFirstFailsItsVerification) {
  cluster_state.configuration.replica_count = 3;
  apply_changes({PutTeam{{.id = 4, .members = {{.node = {7}}, {.node = {8}}, {.node = {9}}}}}}, 40);
  add_copy(9, following, 4, 1500, high_keys);
  add_former_copy(8, 50, low_keys);
  const CopyInventory inventory_without_damaged_copy = inventory;
  ASSERT_EQ(choose_nodes(), std::set<NodeId>{8});

  inventory = inventory_without_damaged_copy;
  add_former_copy(7, 60, low_keys);
  ASSERT_EQ(choose_nodes(), std::set<NodeId>{7});
  apply_salvage({get_loss_id(3)});

  // After the failed verification, node 7 offers no former copy. If it has left team 4, its own
  // copy is stranded, and older than those of the members.
  inventory = inventory_without_damaged_copy;
  if (metadata.find_team_of_node(7)->id != 4) add_copy(7, stranded, 4, 90, high_keys);
  EXPECT_TRUE(choose_nodes().empty());
  EXPECT_TRUE(is_blocked_despite_acceptance(kNextTeam));

  add_copy(10, following, 4, 1500, high_keys);
  EXPECT_EQ(choose_nodes(), std::set<NodeId>{8});
  EXPECT_FALSE(is_blocked_despite_acceptance(kNextTeam));
}

TEST_F(FormerCopyChoice, KeepsTheOnlyCopyThatFollowsATeam) {
  add_former_copy(7, 60, low_keys);
  add_copy(8, following, 5, 1500, high_keys);
  EXPECT_TRUE(choose_nodes().empty());
}

TEST_F(FormerCopyChoice, DefersATeamWhoseBestCopyIsOlder) {
  add_copy(7, stranded, 4, 150, high_keys);
  add_former_copy(7, 60, low_keys);
  add_copy(1, stranded, 3, 40, low_keys);
  EXPECT_TRUE(choose_nodes().empty());
  EXPECT_TRUE(is_blocked_despite_acceptance(3));
  add_copy(1, stranded, 3, 60, low_keys);
  EXPECT_FALSE(is_blocked_despite_acceptance(3));
}

TEST_F(FormerCopyChoice, SuppliesOnlyRangesForWhichNoOtherCopyIsAsNew) {
  add_former_copy(7, 60, low_keys);
  add_copy(1, stranded, 3, 60, low_keys);
  EXPECT_TRUE(choose_nodes().empty());
  add_copy(1, stranded, 3, 60, {"", "g1"});
  add_copy(2, stranded, 3, 40, low_keys);
  EXPECT_EQ(choose_nodes(), std::set<NodeId>{7});
  apply_salvage({get_loss_id(3)});
  EXPECT_EQ(get_first_holder("a"), 1);
  EXPECT_EQ(get_first_holder("h"), 7);
}

// Both members have kept the rows of a move, and the logs continue those of either one.
TEST_F(FormerCopyChoice, DisplacesACopyWhoseMovedRowsATeammateHasToo) {
  const KeyRange moved_keys{"", "g1"};
  for (const NodeId node : {7, 8})
    inventory[node].description.ranges.push_back({moved_keys, false, true, 71});
  add_former_copy(8, 60, low_keys);
  const StreamScans scans{{3, {60, 100}}};
  const RowContinuations continuations =
      predict_best_sources(metadata, cluster_state, scans, inventory);
  EXPECT_EQ(inventory[8].former_copy_id, 60);
  EXPECT_EQ(continuations.size(), 2);
  EXPECT_TRUE(find_losses(get_sources()).empty());
}

TEST_F(FormerCopyChoice, RestoresNoDeletedTenant) {
  const TenantId tenant = make_tenant_id(64);
  apply_changes({PutTenant{{.id = tenant, .name = "deleted"}}}, 40);
  apply_changes({RemoveTenant{tenant}}, 70);
  add_former_copy(7, 60, low_keys);
  inventory[7].former_copies[0].description.tenants = {tenant};
  EXPECT_EQ(choose_nodes(), std::set<NodeId>{7});
  apply_salvage({get_loss_id(3)});
  EXPECT_EQ(metadata.find_tenant(tenant), nullptr);
}

}  // namespace
}  // namespace cirrus::distributor
