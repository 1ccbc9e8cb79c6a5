#include "cluster/disaster_recovery/quarantine.h"
#include "protocol/salvage_messages.h"
#include "roles/storage/persistence/readable_rows.h"
#include "simulator/engines/engine_openers.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

// A range moves from kTeam to kOtherTeam, whose node 2 can fetch nothing.
class DurableCopy : public StorageFixture {
 protected:
  void SetUp() override {
    start_cluster();
    set("key", "value");
    world_.get_network().partition({nodes_[2].process},
                                   {nodes_[0].process, nodes_[1].process, nodes_[3].process});
    log_.append_delta({AssignShard{range_, {kTeam, kOtherTeam}}});
    world_.run_for(2 * kPersistenceDelay);
    log_.append_delta({AssignShard{range_, {kOtherTeam}}});
    world_.run_for(100ms);
  }

  bool has_engine(size_t index) {
    return std::ranges::any_of(
        nodes_[index].process->get_device().image.list_files(),
        [](const std::string& path) { return path.starts_with("storage/engine-"); });
  }

  KeyRange range_{"", Bytes(kAbsoluteKeyEnd)};
};

TEST_F(DurableCopy, IsReportedCompleteOnlyOnceItSurvivesARestart) {
  ASSERT_FALSE(nodes_[2].role->get_progress().has_complete_copy);
  world_.get_network().heal();
  ASSERT_TRUE(
      world_.run_until([&] { return nodes_[2].role->get_progress().has_complete_copy; }, 30s));
  for (const size_t index : {0, 1, 3}) nodes_[index].process->crash();
  restart_node(2);
  world_.run_for(1s);
  EXPECT_EQ(get(2, "key"), "value");
}

TEST_F(DurableCopy, FormerOwnerKeepsItsRowsUntilAllOwnersConfirm) {
  world_.run_for(2 * kPersistenceDelay);
  EXPECT_GT(nodes_[0].role->get_progress().stored_bytes, 0);
  world_.get_network().heal();
  world_.run_for(3 * kPersistenceDelay);
  EXPECT_EQ(nodes_[0].role->get_progress().stored_bytes, 0);
}

TEST_F(DurableCopy, MemberOfARemovedTeamKeepsItsEngineUntilAllOwnersConfirm) {
  log_.append_delta({RemoveTeam{kTeam}});
  world_.run_for(2 * kPersistenceDelay);
  EXPECT_TRUE(has_engine(0));
  world_.get_network().heal();
  world_.run_for(3 * kPersistenceDelay);
  EXPECT_FALSE(has_engine(0));
}

TEST_F(DurableCopy, KeptRowsDoNotBlockTheReturnOfTheirRange) {
  set("key", "new");
  log_.append_delta({AssignShard{range_, {kOtherTeam, kTeam}}});
  world_.run_for(3 * kPersistenceDelay);
  EXPECT_EQ(get(0, "key"), "new");
}

TEST_F(DurableCopy, KeptEngineDoesNotBlockTheRepairOfTheOwner) {
  log_.append_delta({RemoveTeam{kTeam}});
  assign_members(kOtherTeam, {3, 2, 0});
  world_.run_for(3 * kPersistenceDelay);
  EXPECT_EQ(get(0, "key"), "value");
}

TEST_F(DurableCopy, FormerMemberReportsThatItsDamagedCopyMayHoldLostCommits) {
  nodes_[0].process->crash();
  simulator::DiskImage& image = nodes_[0].process->get_device().image;
  for (const std::string& path : image.list_files()) {
    if (path.starts_with("storage/engine-")) image.find(path)->content.flip_bit(0, 0);
  }
  log_.append_delta({Salvage{.abandoned_teams = {kTeam}}});
  restart_node(0);
  world_.run_for(kPersistenceDelay);
  const StorageProgress progress = nodes_[0].role->get_progress();
  ASSERT_EQ(progress.team, kNoTeam);
  ASSERT_FALSE(progress.is_stranded);
  EXPECT_TRUE(has_engine(0));
  EXPECT_TRUE(progress.may_hold_lost_commits);
}

// A range with a recent commit moves to kOtherTeam, whose disks stall after the fetch. Only the
// disks of kTeam can then have that commit if the logs are lost.
class UnflushedMove : public StorageFixture {
 protected:
  void SetUp() override {
    start_cluster();
    set("key", "old");
    log_.append_delta({AssignShard{range_, {kTeam, kOtherTeam}}});
    world_.run_for(2 * kPersistenceDelay);
    for (const size_t index : {2, 3}) nodes_[index].process->stall_disk(1h);
    set("key", "new");
    log_.append_delta({AssignShard{range_, {kOtherTeam}}});
  }

  // Whether the rows of the former owner include those from before the move.
  bool has_former_rows() {
    const Result<CopyDescription> copy = call(0, DescribeCopyRequest{});
    return std::ranges::any_of(copy->ranges, [&](const HeldRange& held) {
      const bool is_refetched =
          copy->state == CopyDescription::State::following && held.dropped_version == 0;
      return held.is_complete && !is_refetched && held.range.contains(range_.begin);
    });
  }

  void expect_deletion_only_after_flush() {
    world_.run_for(2 * kPersistenceDelay);
    EXPECT_TRUE(has_former_rows());
    for (const size_t index : {2, 3}) nodes_[index].process->stall_disk(0s);
    world_.run_for(kPersistenceDelay);
    EXPECT_FALSE(has_former_rows());
  }

  KeyRange range_{"", Bytes(kAbsoluteKeyEnd)};
};

TEST_F(UnflushedMove, FormerOwnerKeepsItsRows) { expect_deletion_only_after_flush(); }

TEST_F(UnflushedMove, FormerOwnerKeepsItsRowsIfTheRangeReturns) {
  log_.append_delta({AssignShard{range_, {kOtherTeam, kTeam}}});
  expect_deletion_only_after_flush();
}

TEST_F(UnflushedMove, MemberOfARemovedTeamKeepsItsEngine) {
  world_.run_for(kPersistenceDelay);
  log_.append_delta({RemoveTeam{kTeam}});
  expect_deletion_only_after_flush();
}

using MoveFromAFullDisk = StorageFixture;

// The batch before the move can never be written, unless it includes the deletion of its rows.
TEST_F(MoveFromAFullDisk, EndsTheWaitOfABatchForSpace) {
  start_cluster();
  world_.run_for(kPersistenceDelay);
  simulator::DiskDevice& device = nodes_[0].process->get_device();
  device.capacity_bytes = device.image.get_used_bytes() + 40 * kKibibyte;
  const Version blocked_version = set("key", Random(1).draw_bytes(90'000));
  const KeyRange range = get_tenant_range(tenant_);
  log_.append_delta({AssignShard{range, {kTeam, kOtherTeam}}});
  world_.run_for(2 * kPersistenceDelay);
  ASSERT_LT(nodes_[0].role->get_progress().durable_version, blocked_version);
  const Version version = log_.append_delta({AssignShard{range, {kOtherTeam}}});
  world_.run_for(3 * kPersistenceDelay);
  EXPECT_GE(nodes_[0].role->get_progress().durable_version, version);
}

// Node 0 leaves kTeam for kOtherTeam. The parameter tells whether its sources fail during the copy.
class TransferredMember : public StorageFixture, public testing::WithParamInterface<bool> {};

TEST_P(TransferredMember, KeepsItsFormerCopyIfThatBecomesTheLastOneDuringTheRebuild) {
  options_.max_replay_versions = kVersionsPerSecond;
  start_cluster();
  set("key", "value");
  world_.run_for(2 * kPersistenceDelay);
  bool has_copy_started = false;
  world_.get_trace().add_observer([&](const simulator::TraceEvent& event) {
    has_copy_started |= event.name == "storage_checkpoint_started";
  });
  nodes_[4].process->crash();
  assign_members(kTeam, {1, 4});
  assign_members(kOtherTeam, {2, 3, 0});
  ASSERT_TRUE(world_.run_until([&] { return has_copy_started; }, 30s));
  const std::vector<size_t> failed_indexes =
      GetParam() ? std::vector<size_t>{1, 2, 3} : std::vector<size_t>{1};
  for (const size_t index : failed_indexes) nodes_[index].process->crash();
  world_.run_for(60s);
  const Result<CopyDescription> copy = call(0, DescribeCopyRequest{});
  ASSERT_TRUE(copy.is_ok());
  EXPECT_EQ(copy->team, kTeam);
  EXPECT_EQ(copy->state, CopyDescription::State::stranded);
  EXPECT_GT(nodes_[0].role->get_progress().rebuild_stall, 30s);

  for (const size_t index : failed_indexes) restart_node(index);
  world_.run_for(3 * kPersistenceDelay);
  EXPECT_EQ(nodes_[0].role->get_progress().team, kOtherTeam);
  EXPECT_TRUE(nodes_[0].role->get_progress().has_complete_copy);
}

INSTANTIATE_TEST_SUITE_P(SourcesFail, TransferredMember, testing::Bool());

using JoinerWithoutSources = StorageFixture;

TEST_F(JoinerWithoutSources, KeepsItsFormerCopyIfTheLogsCannotFillAnEmptyOne) {
  options_.max_replay_versions = kVersionsPerSecond;
  start_cluster();
  const Version version = set("key", "value");
  world_.run_for(2 * kPersistenceDelay);
  empty_cache(2);
  empty_cache(3);
  log_.trim_teams(version);
  for (const size_t index : {2, 3, 4}) nodes_[index].process->crash();
  assign_members(kTeam, {1, 4});
  assign_members(kOtherTeam, {2, 3, 0});
  world_.run_for(30s);
  const Result<CopyDescription> copy = call(0, DescribeCopyRequest{});
  ASSERT_TRUE(copy.is_ok());
  EXPECT_EQ(copy->team, kTeam);

  for (const size_t index : {2, 3}) restart_node(index);
  world_.run_for(3 * kPersistenceDelay);
  EXPECT_TRUE(nodes_[0].role->get_progress().has_complete_copy);
}

class CheckpointFixture : public StorageFixture {
 protected:
  // Node 0 leaves kTeam for kOtherTeam. All other members fail once its checkpoint has arrived.
  void fail_members_during_verification(bool does_new_team_have_all_ranges) {
    options_.max_replay_versions = kVersionsPerSecond;
    start_cluster();
    set("a", "former");
    set("z", "new");
    for (const auto& [key, value] : additional_rows_) set(key, value);
    const KeyRange moved_range{
        does_new_team_have_all_ranges ? Bytes() : make_absolute_key(tenant_, "m"),
        Bytes(kAbsoluteKeyEnd)};
    log_.append_delta({AssignShard{moved_range, {kTeam, kOtherTeam}}});
    world_.run_for(2 * kPersistenceDelay);
    world_.get_trace().add_observer([this](const simulator::TraceEvent& event) {
      has_copy_arrived_ |= event.name == "storage_checkpoint_received";
    });
    nodes_[4].process->crash();
    assign_members(kTeam, {1, 4});
    assign_members(kOtherTeam, {2, 3, 0});
    ASSERT_TRUE(world_.run_until([&] { return has_copy_arrived_; }, 30s));
    for (const size_t index : {1, 2, 3}) nodes_[index].process->crash();
    log_.append_delta({AssignShard{moved_range, {kOtherTeam}}});
  }

  bool has_quarantine() {
    return std::ranges::any_of(
        nodes_[0].process->get_device().image.list_files(),
        [](const std::string& path) { return path.starts_with("quarantine-"); });
  }

  std::map<Bytes, Bytes> additional_rows_;
  bool has_copy_arrived_ = false;
};

// The sources of node 0 have only restarted, so its quarantined copy of kTeam is the last one.
class LastFormerCopy : public CheckpointFixture {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(fail_members_during_verification(false));
    world_.run_for(6s);
    for (const size_t index : {2, 3}) restart_node(index);
    world_.run_for(30s);
  }

  CopyDescription describe_copy() { return *call(0, DescribeCopyRequest{}); }
  std::vector<FormerCopy> list_former_copies() {
    return call(0, ListFormerCopiesRequest{})->copies;
  }

  // Appends what a salvage plans for `copy` of node 0.
  void seed_team(const FormerCopy& copy) {
    constexpr TeamId kSeededTeam = kOtherTeam + 1;
    const KeyRange range{"", make_absolute_key(tenant_, "m")};
    Team other_team = *log_.get_metadata().find_team(kOtherTeam);
    std::erase_if(other_team.members,
                  [&](const TeamMember& member) { return member.node.id == nodes_[0].info.id; });
    log_.append_delta(
        {PutTeam{other_team},
         PutTeam{{.id = kSeededTeam,
                  .members = {{nodes_[0].info}},
                  .seed_version = copy.description.point.version,
                  .seed_copy_id = copy.id}},
         Salvage{.abandoned_teams = {kTeam},
                 .shards = {{range, {kSeededTeam}}},
                 .controls = {{kSeededTeam, {TeamControl::Kind::restore_range, range}}}}});
  }
};

// The teammates may fail before they answer the same inventory, so their copies are no substitute.
TEST_F(LastFormerCopy, DoesNotHideTheOpenCopyFromAnInventory) {
  ASSERT_TRUE(has_quarantine());
  const CopyDescription copy = describe_copy();
  EXPECT_EQ(copy.team, kOtherTeam);
  EXPECT_EQ(copy.state, CopyDescription::State::following);
}

TEST_F(LastFormerCopy, DoesNotHideTheLastCopyOfTheCurrentTeam) {
  for (const size_t index : {2, 3}) nodes_[index].process->crash();
  EXPECT_EQ(describe_copy().team, kOtherTeam);
}

TEST_F(LastFormerCopy, SeedsATeamAndMakesTheOpenCopyAFormerOne) {
  seed_team(list_former_copies().at(0));
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(get(0, "a"), "former");
  EXPECT_EQ(get(2, "z"), "new");
  const std::vector<FormerCopy> copies = list_former_copies();
  ASSERT_EQ(copies.size(), 1);
  EXPECT_EQ(copies[0].description.team, kOtherTeam);
}

TEST_F(LastFormerCopy, SeedsATeamDespitePowerLosses) {
  seed_team(list_former_copies().at(0));
  for (Duration uptime = 1ms; uptime < 2s; uptime += uptime / 8) {
    nodes_[0].process->lose_power();
    restart_node(0);
    world_.run_for(uptime);
  }
  // The client detects the loss of its connection with this call.
  static_cast<void>(call(0, DescribeCopyRequest{}));
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(get(0, "a"), "former");
}

TEST_F(LastFormerCopy, SeedsATeamAfterTheNodeHasDeletedItsOpenCopy) {
  assign_members(kOtherTeam, {2, 3});
  world_.run_for(3 * kPersistenceDelay);
  ASSERT_EQ(describe_copy().state, CopyDescription::State::absent);
  seed_team(list_former_copies().at(0));
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(get(0, "a"), "former");
}

TEST_F(LastFormerCopy, IsUnusedWhileAnOperatorHasMovedIt) {
  const FormerCopy copy = list_former_copies().at(0);
  simulator::SimulatedFileSystem file_system(nodes_[0].process->get_device());
  ASSERT_TRUE(file_system.rename(get_quarantine_name(copy.id), "moved").is_ok());
  EXPECT_TRUE(list_former_copies().empty());
  seed_team(copy);
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(describe_copy().team, kOtherTeam);

  ASSERT_TRUE(file_system.rename("moved", get_quarantine_name(copy.id)).is_ok());
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(get(0, "a"), "former");
}

TEST_F(LastFormerCopy, IsNotListedAfterItHasFailedToOpen) {
  const FormerCopy copy = list_former_copies().at(0);
  simulator::DiskImage& image = nodes_[0].process->get_device().image;
  for (const std::string& path : image.list_files()) {
    if (path.starts_with(kQuarantinePrefix) && !path.ends_with("former-copy")) image.remove(path);
  }
  seed_team(copy);
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(describe_copy().team, kOtherTeam);
  EXPECT_TRUE(list_former_copies().empty());
}

class DamagedLastFormerCopy : public LastFormerCopy {
 protected:
  DamagedLastFormerCopy() {
    open_engine_ = simulator::make_simulated_native_opener(1);
    for (size_t index = 0; index < 100; ++index) {
      additional_rows_[fmt::format("b{:02}", index)] = Random(index).draw_bytes(4000);
    }
  }

  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(LastFormerCopy::SetUp());
    const Bytes pattern = additional_rows_.at("b50").substr(2000, 16);
    simulator::SimulatedFileSystem file_system(nodes_[0].process->get_device());
    size_t damaged_file_count = 0;
    for (const std::string& path : nodes_[0].process->get_device().image.list_files()) {
      if (!path.starts_with(kQuarantinePrefix)) continue;
      const auto file = *file_system.open_file(path, OpenMode::existing);
      const size_t offset = file->read(0, kMebibyte)->find(pattern);
      if (offset == Bytes::npos) continue;
      ASSERT_TRUE(file->write(offset, Bytes(pattern.size(), 'x')).is_ok());
      ++damaged_file_count;
    }
    ASSERT_GT(damaged_file_count, 0);
  }
};

TEST_F(DamagedLastFormerCopy, SeedsNoTeam) {
  const FormerCopy damaged = list_former_copies().at(0);
  seed_team(damaged);
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(describe_copy().team, kOtherTeam);
  // Only a copy of its readable rows is listed.
  const std::vector<FormerCopy> copies = list_former_copies();
  ASSERT_EQ(copies.size(), 1);
  EXPECT_NE(copies[0].id, damaged.id);
  for (const HeldRange& held : copies[0].description.ranges)
    EXPECT_FALSE(held.is_complete && held.range.contains(make_absolute_key(tenant_, "b50")));
}

// A salvage has chosen the stranded copy of node 0, which has a damaged table.
class DamagedStrandedSeed : public StorageFixture {
 protected:
  static constexpr TeamId kSeededTeam = kOtherTeam + 1;

  void SetUp() override {
    open_engine_ = simulator::make_simulated_native_opener(1);
    start_cluster();
    set("a", "0");
    for (size_t index = 0; index < 100; ++index) {
      set(fmt::format("b{:02}", index), Random(index).draw_bytes(4000));
    }
    world_.run_for(2 * kPersistenceDelay);
    nodes_[1].process->crash();
    ASSERT_TRUE(call(0, DescribeCopyRequest{.should_strand = true}).is_ok());
    world_.run_for(1s);
    const CopyDescription copy = *call(0, DescribeCopyRequest{});
    ASSERT_EQ(copy.state, CopyDescription::State::stranded);
    ASSERT_GT(replace_bytes(intact_bytes_, damaged_bytes_), 0);
    const KeyRange all_keys{"", Bytes(kAbsoluteKeyEnd)};
    log_.append_delta(
        {PutTeam{{.id = kSeededTeam,
                  .members = {{nodes_[0].info}},
                  .seed_version = copy.point.version}},
         Salvage{.abandoned_teams = {kTeam},
                 .shards = {{all_keys, {kSeededTeam}}},
                 .controls = {{kSeededTeam, {TeamControl::Kind::restore_range, all_keys}}}}});
  }

  // Returns the number of files of node 0 in which it has replaced `pattern`.
  size_t replace_bytes(const Bytes& pattern, const Bytes& replacement) {
    simulator::SimulatedFileSystem file_system(nodes_[0].process->get_device());
    size_t file_count = 0;
    for (const std::string& path : nodes_[0].process->get_device().image.list_files()) {
      const auto file = *file_system.open_file(path, OpenMode::existing);
      const size_t offset = file->read(0, kMebibyte)->find(pattern);
      if (offset != Bytes::npos && file->write(offset, replacement).is_ok()) ++file_count;
    }
    return file_count;
  }

  Bytes intact_bytes_ = Random(50).draw_bytes(4000).substr(2000, 16);
  Bytes damaged_bytes_ = Bytes(16, 'x');
};

TEST_F(DamagedStrandedSeed, NeverOpensAndOffersOnlyItsReadableRanges) {
  const auto open_count = std::make_shared<size_t>(0);
  world_.get_trace().add_observer([open_count](const simulator::TraceEvent& event) {
    if (event.name == "storage_opened") ++*open_count;
  });
  world_.run_for(kPersistenceDelay);
  EXPECT_EQ(*open_count, 0);
  const CopyDescription copy = *call(0, DescribeCopyRequest{});
  EXPECT_TRUE(copy.is_damaged);
  const auto is_offered = [&](BytesView key) {
    return std::ranges::any_of(copy.ranges, [&](const HeldRange& held) {
      return held.is_complete && held.range.contains(make_absolute_key(tenant_, key));
    });
  };
  EXPECT_TRUE(is_offered("b40"));
  EXPECT_FALSE(is_offered("b50"));
  EXPECT_TRUE(is_offered("b60"));
}

TEST_F(DamagedStrandedSeed, SeedsItsTeamAfterATransientReadError) {
  world_.run_for(kPersistenceDelay);
  ASSERT_GT(replace_bytes(damaged_bytes_, intact_bytes_), 0);
  world_.run_for(3 * kPersistenceDelay);
  EXPECT_EQ(call(0, DescribeCopyRequest{})->team, kSeededTeam);
  EXPECT_EQ(get(0, "a"), "0");
}

TEST(UnreadableRange, ExtendsToShardBoundaries) {
  const TenantId bucket = make_tenant_id(1);
  const TenantId tenant = make_tenant_id(kOutcomeBucketCount);
  const KeyRange rows = make_absolute_range(tenant, "a", "b");
  EXPECT_EQ(extend_to_shard_boundaries(rows), rows);
  EXPECT_EQ(extend_to_shard_boundaries(make_absolute_range(bucket, "a", "b")),
            (KeyRange{make_absolute_key(bucket, {}), make_absolute_key(bucket + 1, {})}));
  EXPECT_EQ(extend_to_shard_boundaries(get_tenant_range(tenant)).end,
            make_absolute_key(tenant + 1, {}));
  EXPECT_EQ(extend_to_shard_boundaries({"", "a"}).end,
            Bytes("a\0\0\0\0\0\0\0", kTenantPrefixBytes));
  EXPECT_EQ(extend_to_shard_boundaries({"", Bytes(kAbsoluteKeyEnd)}).end, kAbsoluteKeyEnd);
}

// The parameter tells whether the new team has received all ranges of the former one.
class LastCheckpoint : public CheckpointFixture, public testing::WithParamInterface<bool> {};

TEST_P(LastCheckpoint, ServesAndDeletesNoRowThatOnlyTheFormerCopyHas) {
  ASSERT_NO_FATAL_FAILURE(fail_members_during_verification(GetParam()));
  world_.run_for(30s);
  EXPECT_EQ(get(0, "z"), "new");
  EXPECT_EQ(has_quarantine(), !GetParam());
}

INSTANTIATE_TEST_SUITE_P(HasAllRanges, LastCheckpoint, testing::Bool());

}  // namespace
}  // namespace cirrus::storage
