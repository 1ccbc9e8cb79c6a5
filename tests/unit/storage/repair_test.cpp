#include "simulator/engines/engine_openers.h"
#include "simulator/engines/forwarding_engine.h"
#include "unit/storage/storage_fixture.h"

namespace cirrus::storage {
namespace {

// Without a format, the test runs the model engine.
class StorageRepair : public StorageFixture,
                      public testing::WithParamInterface<std::optional<EngineFormat>> {
 protected:
  void SetUp() override {
    if (GetParam()) open_engine_ = simulator::make_simulated_opener(*GetParam(), 1);
    options_.checkpoint_chunk_bytes = 512;
    start_cluster();
    set("a", "0");
    world_.run_for(2 * kPersistenceDelay);
  }

  void trim_logs(size_t index = 1) {
    log_.trim_teams(nodes_[index].role->get_progress().retained_version);
  }

  void damage_manifests(size_t index) {
    nodes_[index].process->crash();
    simulator::SimulatedFileSystem file_system(nodes_[index].process->get_device());
    for (const char* path : {"storage/manifest", "storage/manifest.copy"}) {
      ASSERT_TRUE((*file_system.open_file(path, OpenMode::existing))->write(20, "damage").is_ok());
    }
  }

  // Returns the file's path.
  std::string flip_stored_bit(size_t index, BytesView pattern) {
    std::string damaged_path;
    simulator::SimulatedFileSystem file_system(nodes_[index].process->get_device());
    const auto directories = file_system.list_directory("storage");
    for (const std::string& directory : *directories) {
      if (!directory.starts_with("engine-")) continue;
      const auto names = file_system.list_directory("storage/" + directory);
      for (const std::string& name : *names) {
        std::string path = fmt::format("storage/{}/{}", directory, name);
        const auto file = *file_system.open_file(path, OpenMode::existing);
        const size_t offset = file->read(0, kMebibyte)->find(pattern);
        if (offset == Bytes::npos) continue;
        EXPECT_TRUE(file->write(offset, Bytes(1, static_cast<char>(pattern[0] ^ 1))).is_ok());
        // A compaction's input may await deletion, so the first match need not be a live table.
        damaged_path = std::move(path);
      }
    }
    return damaged_path;
  }
};

TEST_P(StorageRepair, SpareCopiesCheckpointAndFormerMemberDeletesItsData) {
  trim_logs();
  write(MutationType::append_if_fits, "a", "+");
  assign_members(kTeam, {0, 1, 4});
  world_.run_for(kPersistenceDelay);
  EXPECT_TRUE(nodes_[4].role->get_progress().has_complete_copy);
  assign_members(kTeam, {1, 4});
  empty_cache(4);
  EXPECT_EQ(scan(4), "a=0+");
  EXPECT_EQ(scan(0), "wrong_shard");
  EXPECT_EQ(nodes_[0].role->get_progress().team, kNoTeam);
  simulator::SimulatedFileSystem file_system(nodes_[0].process->get_device());
  EXPECT_TRUE(file_system.list_directory("storage")->empty());
}

TEST_P(StorageRepair, RebuildAsksAReleasedMemberLast) {
  trim_logs();
  for (const size_t released_index : {0, 1}) {
    Team team = *log_.get_metadata().find_team(kTeam);
    team.members = {team.members[0], team.members[1], {nodes_[4 - released_index].info}};
    for (TeamMember& member : team.members) member.retention_version = 0;
    team.members[released_index].retention_version = TeamMember::kReleased;
    ASSERT_TRUE(team.members[released_index].is_released());
    nodes_[released_index].process->stall_disk(60s);
    assign_members(kOtherTeam, {2});
    log_.append_delta({PutTeam{team}});
    world_.run_for(kPersistenceDelay);
    EXPECT_EQ(get(4 - released_index, "a"), "0") << "released_index " << released_index;
    nodes_[released_index].process->stall_disk(0s);
    world_.run_for(kPersistenceDelay);
  }
}

TEST_P(StorageRepair, RebuildAsksAHungSourceOnlyOnce) {
  trim_logs();
  const size_t first_source = std::ranges::min(
      {0, 1}, {}, [&](size_t index) { return nodes_[index].info.id ^ nodes_[4].info.id; });
  size_t failure_count = 0;
  world_.get_trace().add_observer([&](const simulator::TraceEvent& event) {
    if (event.name == "storage_copy_failed") ++failure_count;
  });
  nodes_[first_source].process->stall_disk(60s);
  assign_members(kTeam, {0, 1, 4});
  world_.run_for(30s);
  EXPECT_TRUE(nodes_[4].role->get_progress().has_complete_copy);
  EXPECT_EQ(failure_count, 1);
}

TEST_P(StorageRepair, OldDiskIsRebuiltAndNeverServesStaleData) {
  const simulator::DiskImage old_disk = nodes_[0].process->snapshot_disk();
  set("a", "1");
  world_.run_for(kPersistenceDelay);
  trim_logs();
  nodes_[0].process->crash();
  nodes_[0].process->restore_disk(old_disk);
  restart_node(0);
  EXPECT_NE(get(0, "a"), "0");
  world_.run_for(3s);
  EXPECT_EQ(get(0, "a"), "1");
  EXPECT_EQ(get_metric(0, "rebuilds_total"), 1);
}

TEST_P(StorageRepair, DamagedCopyIsNeverServedAndIsRebuilt) {
  const Bytes value = Random(1).draw_bytes(20'000);
  set("b", value);
  world_.run_for(kPersistenceDelay);
  nodes_[0].process->crash();
  ASSERT_NE(flip_stored_bit(0, BytesView(value).substr(10'000, 16)), "");
  restart_node(0);
  world_.run_for(100ms);
  const auto reply = call(0, GetValueRequest{{tenant_, log_.get_version()}, "b"});
  EXPECT_TRUE(!reply.is_ok() || reply->value == value);
  world_.run_for(3s);
  EXPECT_TRUE(get(0, "b") == value);
  EXPECT_EQ(get_metric(0, "rebuilds_total"), 1);
}

TEST_P(StorageRepair, DamageIsReportedUntilTheCopyIsRebuilt) {
  const Bytes value = Random(1).draw_bytes(20'000);
  set("b", value);
  world_.run_for(kPersistenceDelay);
  for (const size_t index : {0, 1}) nodes_[index].process->crash();
  ASSERT_NE(flip_stored_bit(0, BytesView(value).substr(10'000, 16)), "");
  restart_node(0);
  world_.run_for(1s);
  EXPECT_NE(get(0, "b"), value);
  world_.run_for(5s);
  EXPECT_TRUE(nodes_[0].role->get_progress().is_damaged);
  restart_node(1);
  world_.run_for(10s);
  EXPECT_FALSE(nodes_[0].role->get_progress().is_damaged);
}

TEST_P(StorageRepair, LastCopySurvivesDamageToEitherManifestFile) {
  trim_logs(0);
  nodes_[1].process->crash();
  for (const char* path : {"storage/manifest", "storage/manifest.copy", "storage/manifest"}) {
    nodes_[0].process->crash();
    simulator::SimulatedFileSystem file_system(nodes_[0].process->get_device());
    ASSERT_TRUE((*file_system.open_file(path, OpenMode::existing))->write(20, "damage").is_ok());
    restart_node(0);
    world_.run_for(1s);
    EXPECT_EQ(scan(0), "a=0");
  }
}

TEST_P(StorageRepair, OneUnreadableManifestFileIsRepaired) {
  for (const char* path : {"storage/manifest", "storage/manifest.copy", "storage/manifest"}) {
    nodes_[0].process->crash();
    nodes_[0].process->get_device().image.find(path)->is_unreadable = true;
    restart_node(0);
    world_.run_for(1s);
    ASSERT_EQ(scan(0), "a=0");
  }
}

TEST_P(StorageRepair, LastCopySurvivesDamageToBothManifestFiles) {
  trim_logs(0);
  nodes_[1].process->crash();
  damage_manifests(0);
  for (int start_count = 0; start_count < 2; ++start_count) {
    restart_node(0);
    world_.run_for(1s);
    EXPECT_EQ(scan(0), "a=0");
    EXPECT_TRUE(nodes_[0].role->get_progress().has_complete_copy);
  }
}

TEST_P(StorageRepair, CopyWithoutAManifestIsDeletedIfTheNodeHasLeftItsTeam) {
  damage_manifests(0);
  assign_members(kTeam, {1, 4});
  restart_node(0);
  world_.run_for(1s);
  EXPECT_EQ(scan(0), "wrong_shard");
  simulator::SimulatedFileSystem file_system(nodes_[0].process->get_device());
  // The copy of node 4 counts once its retention version is durable.
  EXPECT_FALSE(file_system.list_directory("storage")->empty());
  world_.run_for(kPersistenceDelay);
  EXPECT_TRUE(file_system.list_directory("storage")->empty());
}

TEST_P(StorageRepair, DamagedCopyWithoutAManifestIsQuarantined) {
  const Bytes value = Random(1).draw_bytes(20'000);
  set("b", value);
  world_.run_for(kPersistenceDelay);
  damage_manifests(0);
  ASSERT_NE(flip_stored_bit(0, BytesView(value).substr(10'000, 16)), "");
  restart_node(0);
  world_.run_for(3s);
  EXPECT_TRUE(get(0, "b") == value);
  EXPECT_TRUE(std::ranges::any_of(
      nodes_[0].process->get_device().image.list_files(), [](const std::string& path) {
        return path.starts_with("quarantine-") && path.find("/engine-") != std::string::npos;
      }));
}

TEST_P(StorageRepair, InterruptedCopyStartsAgain) {
  trim_logs();
  assign_members(kTeam, {0, 1, 4});
  bool has_lost_power = false;
  world_.get_trace().add_observer([&](const simulator::TraceEvent& event) {
    if (event.name != "storage_checkpoint_received" || std::exchange(has_lost_power, true)) return;
    nodes_[4].process->lose_power();
  });
  ASSERT_TRUE(world_.run_until([&] { return has_lost_power; }, 3s));
  restart_node(4);
  world_.run_for(3s);
  EXPECT_EQ(scan(4), "a=0");
}

TEST_P(StorageRepair, ReceiverThatLosesPowerDoesNotHoldTheTrimVersion) {
  Random random(1);
  for (size_t index = 0; index < 2 * rpc::TransportOptions().stream_window_bytes / 50'000;
       ++index) {
    set(fmt::format("key-{}", index), random.draw_bytes(50'000));
  }
  world_.run_for(2 * kPersistenceDelay);
  trim_logs();
  bool has_started = false;
  world_.get_trace().add_observer([&](const simulator::TraceEvent& event) {
    has_started |= event.name == "storage_checkpoint_started";
  });
  assign_members(kTeam, {0, 1, 4});
  ASSERT_TRUE(world_.run_until([&] { return has_started; }, 3s));
  nodes_[4].process->lose_power();
  world_.run_for(1s);
  const Version version = log_.get_version();
  world_.run_for(15s);
  for (const size_t index : {0, 1}) {
    EXPECT_GE(nodes_[index].role->get_progress().retained_version, version);
    for (const std::string& path : nodes_[index].process->get_device().image.list_files())
      EXPECT_EQ(path.find("checkpoint-"), std::string::npos) << path;
  }
}

// After a restart the metadata follower passes through states from before the node joined.
TEST_P(StorageRepair, OldMetadataDoesNotDeleteTheCopy) {
  const Version joined_version = assign_members(kTeam, {0, 1, 4});
  world_.run_for(kPersistenceDelay);
  trim_logs();
  for (const size_t index : {0, 1}) nodes_[index].process->crash();
  log_.pause_stream(kMetadataDeltaStream, joined_version - 1);
  empty_cache(4);
  log_.resume_stream(kMetadataDeltaStream);
  EXPECT_EQ(scan(4), "a=0");
}

TEST_P(StorageRepair, IdleNodeAdvancesItsDurableVersion) {
  const Version version = log_.get_version();
  world_.run_for(kPersistenceDelay);
  EXPECT_GE(nodes_[2].role->get_progress().retained_version, version);
}

TEST_P(StorageRepair, FailedWriteEndsTheProcess) {
  nodes_[0].process->get_device().should_fail_next_write = true;
  world_.run_for(kPersistenceDelay);
  EXPECT_TRUE(nodes_[0].process->get_exit_error().has_value());
  restart_node(0);
  world_.run_for(1s);
  EXPECT_EQ(scan(0), "a=0");
}

TEST_P(StorageRepair, FullDiskDelaysPersistenceButNotReads) {
  simulator::DiskDevice& device = nodes_[0].process->get_device();
  device.capacity_bytes = device.image.get_used_bytes() + 10 * kKibibyte;
  const Bytes value = Random(1).draw_bytes(50'000);
  const Version version = set("b", value);
  world_.run_for(3 * kPersistenceDelay);
  ASSERT_FALSE(nodes_[0].process->get_exit_error().has_value());
  EXPECT_LT(nodes_[0].role->get_progress().durable_version, version);
  EXPECT_TRUE(get(0, "b") == value);

  device.capacity_bytes = simulator::DiskDevice::kDefaultCapacityBytes;
  world_.run_for(2s);
  EXPECT_GE(nodes_[0].role->get_progress().durable_version, version);
  empty_cache(0);
  EXPECT_TRUE(get(0, "b") == value);
}

TEST_P(StorageRepair, ClearOfItsRowsEndsTheWaitOfABatchForSpace) {
  simulator::DiskDevice& device = nodes_[0].process->get_device();
  device.capacity_bytes = device.image.get_used_bytes() + 40 * kKibibyte;
  for (const MutationType type : {MutationType::clear_range, MutationType::clear}) {
    set("b", Random(1).draw_bytes(90'000));
    const Version blocked_version = write(MutationType::append_if_fits, "a", "1");
    world_.run_for(2 * kPersistenceDelay);
    ASSERT_LT(nodes_[0].role->get_progress().durable_version, blocked_version);
    const Version version = write(type, "b", type == MutationType::clear ? "" : "c");
    world_.run_for(2 * kPersistenceDelay);
    ASSERT_GE(nodes_[0].role->get_progress().durable_version, version);
  }
  device.capacity_bytes = simulator::DiskDevice::kDefaultCapacityBytes;
  empty_cache(0);
  EXPECT_EQ(scan(0), "a=011");
}

// Each step lets the batch get a little further, so every file of the engine fails at some point.
TEST_P(StorageRepair, NoFreeByteCountEndsTheProcess) {
  simulator::DiskDevice& device = nodes_[0].process->get_device();
  bool has_engine_stopped = false;
  world_.get_trace().add_observer([&](const simulator::TraceEvent& event) {
    has_engine_stopped |= event.name == "storage_engine_stopped";
  });
  device.capacity_bytes = device.image.get_used_bytes();
  const Version version = set("b", "1");
  while (nodes_[0].role->get_progress().durable_version < version) {
    ASSERT_LT(device.get_available_bytes(), 100 * kKibibyte);
    device.capacity_bytes += 64;
    world_.run_for(1s);
    ASSERT_FALSE(nodes_[0].process->get_exit_error().has_value());
  }
  EXPECT_EQ(has_engine_stopped, GetParam() == EngineFormat::rocksdb);
  device.capacity_bytes = simulator::DiskDevice::kDefaultCapacityBytes;
  empty_cache(0);
  EXPECT_EQ(scan(0), "a=0 b=1");
  EXPECT_EQ(get_metric(0, "rebuilds_total"), 0);
}

TEST_P(StorageRepair, NoFreeByteCountEndsAProcessThatLeavesItsTeam) {
  simulator::DiskDevice& device = nodes_[0].process->get_device();
  device.capacity_bytes = device.image.get_used_bytes();
  set("b", "1");
  world_.run_for(1s);
  nodes_[1].process->crash();  // No other copy is confirmed, so the node persists its own.
  assign_members(kTeam, {1, 4});
  while (nodes_[0].role->get_progress().team != kNoTeam) {
    ASSERT_LT(device.get_available_bytes(), 100 * kKibibyte);
    device.capacity_bytes += 64;
    world_.run_for(1s);
    ASSERT_FALSE(nodes_[0].process->get_exit_error().has_value());
  }
  simulator::SimulatedFileSystem file_system(device);
  EXPECT_FALSE(file_system.list_directory("storage")->empty());
}

TEST_P(StorageRepair, CheckpointThatFindsNoSpaceIsCopiedLater) {
  trim_logs();
  simulator::DiskDevice& device = nodes_[4].process->get_device();
  device.capacity_bytes = device.image.get_used_bytes() + 20;
  assign_members(kTeam, {0, 1, 4});
  world_.run_for(10s);
  ASSERT_FALSE(nodes_[4].process->get_exit_error().has_value());
  EXPECT_FALSE(nodes_[4].role->get_progress().has_complete_copy);
  device.capacity_bytes = simulator::DiskDevice::kDefaultCapacityBytes;
  world_.run_for(5s);
  EXPECT_EQ(scan(4), "a=0");
}

INSTANTIATE_TEST_SUITE_P(Engines, StorageRepair,
                         testing::Values(std::nullopt, EngineFormat::rocksdb,
                                         EngineFormat::native));

class FailingEngine final : public simulator::ForwardingEngine {
 public:
  FailingEngine(std::shared_ptr<Engine> engine, std::shared_ptr<bool> should_fail)
      : ForwardingEngine(std::move(engine)), should_fail_(std::move(should_fail)) {}

  Result<std::optional<Bytes>> get(BytesView key, ReadMode mode) override {
    if (mode == ReadMode::memory_only) return Error{ErrorCode::would_block};
    if (std::exchange(*should_fail_, false)) return Error{ErrorCode::data_corrupt};
    return ForwardingEngine::get(key, mode);
  }

 private:
  std::shared_ptr<bool> should_fail_;
};

using StorageFaults = StorageFixture;

TEST_F(StorageFaults, LastCopyReturnsAfterATransientReadError) {
  const auto should_fail = std::make_shared<bool>(false);
  open_engine_ = [should_fail, open_engine = open_engine_](
                     FileSystem& file_system,
                     const EngineOptions& options) -> Result<std::shared_ptr<Engine>> {
    const Result<std::shared_ptr<Engine>> engine = open_engine(file_system, options);
    CIRRUS_RETURN_IF_ERROR(engine);
    return std::make_shared<FailingEngine>(*engine, should_fail);
  };
  start_cluster();
  set("a", "0");
  empty_cache(0);
  nodes_[1].process->crash();
  *should_fail = true;
  EXPECT_NE(get(0, "a"), "0");
  world_.run_for(10s);
  EXPECT_EQ(get(0, "a"), "0");
}

struct RebuildInterruption {
  EngineFormat format = EngineFormat::native;
  // A file that follows the tables. If empty, the node has received three quarters of the rows.
  std::string received_path;
};

// Node 4 has received most of a checkpoint when it is killed.
class InterruptedRebuild : public StorageFixture,
                           public testing::WithParamInterface<RebuildInterruption> {
 protected:
  static constexpr uint64_t kRowCount = 8;

  static Bytes make_value(uint64_t index) { return Random(index).draw_bytes(90'000); }

  void SetUp() override {
    open_engine_ = simulator::make_simulated_opener(GetParam().format, 1);
    options_.persist_interval = 1h;  // An idle batch could start a compaction of the tables.
    options_.min_transfer_bytes_per_second = options_.max_transfer_bytes_per_second = 90'000;
    start_cluster();
    for (uint64_t index = 0; index < kRowCount; ++index) {
      set(std::to_string(index), make_value(index));
      world_.run_for(kPersistenceDelay);
    }
    assign_members(kTeam, {0, 1, 4});
    simulator::DiskImage& image = nodes_[4].process->get_device().image;
    const auto has_received_enough = [&] {
      const std::string& path = GetParam().received_path;
      return path.empty() ? image.get_used_bytes() > kRowCount * 90'000 * 3 / 4
                          : image.find(path) != nullptr;
    };
    ASSERT_TRUE(world_.run_until(has_received_enough, 15s));
    ASSERT_EQ(get(4, "0"), "wrong_shard");
    nodes_[4].process->crash();
  }
};

INSTANTIATE_TEST_SUITE_P(Engines, InterruptedRebuild,
                         testing::Values(RebuildInterruption{EngineFormat::rocksdb,
                                                             "storage/transfer/CURRENT"},
                                         RebuildInterruption{EngineFormat::native},
                                         RebuildInterruption{EngineFormat::rocksdb}));

using LongRebuild = StorageFixture;

TEST_F(LongRebuild, LetsTheLogsBeTrimmedAndRepeatsFewFiles) {
  constexpr uint64_t kRowCount = 200;
  const auto make_value = [](uint64_t index) { return Random(index).draw_bytes(10'000); };
  open_engine_ = simulator::make_simulated_native_opener(1);
  options_.memory_bytes = 512 * kKibibyte;
  options_.persist_interval = 30s;
  options_.checkpoint_chunk_bytes = 4 * kKibibyte;
  options_.checkpoint_lifetime = 40s;
  options_.min_transfer_bytes_per_second = options_.max_transfer_bytes_per_second = 7000;
  start_cluster();
  for (uint64_t index = 0; index < kRowCount; ++index) {
    set(encode_big_endian(index), make_value(index));
    world_.run_for(100ms);
  }
  world_.run_for(60s);
  const Version joined_version = assign_members(kTeam, {0, 1, 4});
  world_.run_for(1s);
  Version trim_version = 0;
  for (int seconds = 0; !nodes_[4].role->get_progress().has_complete_copy; ++seconds) {
    ASSERT_LT(seconds, 450) << "the rows alone take 286 s";
    trim_version = std::min({nodes_[0].role->get_progress().retained_version,
                             nodes_[1].role->get_progress().retained_version,
                             nodes_[4].role->get_progress().retained_version});
    log_.trim_teams(trim_version);
    world_.run_for(1s);
  }
  EXPECT_GT(trim_version, joined_version + 60 * kVersionsPerSecond);
  EXPECT_EQ(get_metric(4, "rebuilds_total"), 1);
  for (uint64_t index = 0; index < kRowCount; ++index) {
    EXPECT_TRUE(get(4, encode_big_endian(index)) == make_value(index)) << index;
  }
}

TEST_P(InterruptedRebuild, ResumesAfterARestart) {
  std::vector<uint64_t> received_byte_counts;
  world_.get_trace().add_observer([&](const simulator::TraceEvent& event) {
    if (event.name != "storage_checkpoint_received") return;
    received_byte_counts.push_back(std::stoull(std::string(event.message)));
  });
  restart_node(4);
  world_.run_for(15s);
  ASSERT_EQ(received_byte_counts.size(), 1);
  EXPECT_LT(received_byte_counts[0], kRowCount * 90'000 / 2);
  for (uint64_t index = 0; index < kRowCount; ++index) {
    EXPECT_TRUE(get(4, std::to_string(index)) == make_value(index)) << index;
  }
}

TEST_P(InterruptedRebuild, ResumesFromASourceThatRestartsLater) {
  uint64_t received_bytes = 0;
  world_.get_trace().add_observer([&](const simulator::TraceEvent& event) {
    if (event.name != "storage_checkpoint_received") return;
    received_bytes += std::stoull(std::string(event.message));
  });
  const NodeId receiver = nodes_[4].info.id;
  const size_t source_index =
      (nodes_[0].info.id ^ receiver) < (nodes_[1].info.id ^ receiver) ? 0 : 1;
  nodes_[source_index].process->crash();
  restart_node(4);
  world_.run_for(4s);
  restart_node(source_index);
  world_.run_for(20s);
  EXPECT_TRUE(get(4, "0") == make_value(0));
  EXPECT_LT(received_bytes, kRowCount * 90'000 / 2);
}

TEST_P(InterruptedRebuild, SoonLeavesASourceThatRefuses) {
  const NodeId receiver = nodes_[4].info.id;
  const size_t source_index =
      (nodes_[0].info.id ^ receiver) < (nodes_[1].info.id ^ receiver) ? 0 : 1;
  // The source runs without a copy, and cannot store one.
  simulator::Process& source = *nodes_[source_index].process;
  source.crash();
  source.wipe_disk();
  restart_node(source_index);
  source.stall_disk(1h);
  restart_node(4);
  world_.run_for(24s);
  EXPECT_TRUE(get(4, "0") == make_value(0));
}

TEST_P(InterruptedRebuild, LeavesNoFilesIfItIsCancelledDuringItsVerification) {
  bool is_received = false;
  world_.get_trace().add_observer([&](const simulator::TraceEvent& event) {
    is_received |= event.name == "storage_checkpoint_received";
  });
  restart_node(4);
  ASSERT_TRUE(world_.run_until([&] { return is_received; }, 15s));
  nodes_[4].process->stall_disk(3s);
  assign_members(kTeam, {0, 1});
  world_.run_for(31s);
  simulator::SimulatedFileSystem file_system(nodes_[4].process->get_device());
  EXPECT_TRUE(file_system.list_directory("storage")->empty());
}

TEST_P(InterruptedRebuild, LeavesNoFilesOnAFormerMember) {
  assign_members(kTeam, {0, 1});
  restart_node(4);
  world_.run_for(31s);
  simulator::SimulatedFileSystem file_system(nodes_[4].process->get_device());
  EXPECT_TRUE(file_system.list_directory("storage")->empty());
}

// At some sizes the second write pauses the stream while the cleared rows are being removed. That
// frees enough memory, and no batch is due afterwards.
TEST_F(StorageFaults, PausedStreamResumesAfterTheRemovalOfClearedRows) {
  options_.memory_bytes = 128 * kKibibyte;
  options_.slice_row_count = 1;
  start_cluster();
  const Bytes begin = make_absolute_key(tenant_, "key");
  const Bytes end = make_absolute_key(tenant_, "kez");
  std::deque<Bytes> keys;
  std::vector<MutationView> mutations;
  mutations.reserve(61);
  for (int index = 0; index < 60; ++index) {
    mutations.push_back({MutationType::set, keys.emplace_back(begin + std::to_string(index)), "v"});
  }
  mutations.push_back({MutationType::clear_range, begin, end});
  for (size_t value_bytes = 50'000; value_bytes < 66'000; value_bytes += 250) {
    log_.append_mutations(mutations);
    world_.run_for(10ms);
    log_.hold_commits();
    set("first", Bytes(value_bytes, 'v'));
    world_.run_for(5us);
    set("second", Bytes(1000, 'v'));
    world_.run_for(100ms);
    log_.resume_commits();
    const Version version = set("third", "");
    world_.run_for(kPersistenceDelay);
    ASSERT_GE(nodes_[0].role->get_progress().applied_version, version) << value_bytes;
  }
}

// The disk stalls, so that no finished batch wakes the stream.
TEST_F(StorageFaults, PausedStreamResumesWhenTheMemoryBudgetReturns) {
  options_.memory_bytes = 4 * kMebibyte;
  start_cluster();
  simulator::Process& process = *nodes_[0].process;
  world_.run_for(1s);
  process.stall_disk(kPersistenceDelay);
  process.set_resident_bytes(options_.memory_bytes);
  for (int index = 0; index < 10; ++index) {
    set(fmt::format("key-{}", index), Bytes(90'000, 'v'));
    world_.run_for(200ms);
  }
  const Version version = set("a", "0");
  world_.run_for(200ms);
  ASSERT_LT(nodes_[0].role->get_progress().applied_version, version);
  process.set_resident_bytes(0);
  world_.run_for(1s);
  EXPECT_GE(nodes_[0].role->get_progress().applied_version, version);
}

}  // namespace
}  // namespace cirrus::storage
