// Damage to a log's files must not pass as a trim, an unfinished recruitment or the end of a read.

#include "protocol/metadata_snapshot.h"
#include "roles/log/log_directory.h"
#include "roles/log/log_scan.h"
#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

using log_role::LogDirectory;

// Every test damages the log of node 0.
class LogDamage : public LogFixture {
 protected:
  DiskImage& get_image() { return nodes_[0].process.get_device().image; }
  std::string get_segment_path(size_t index) { return nodes_[0].list_files("segment").at(index); }
  FileContent& get_segment(size_t index) {
    return get_image().find(get_segment_path(index))->content;
  }

  LogDirectory get_directory(FileSystem& file_system) {
    return {file_system, {get_generation().id, get_replica(0).service}};
  }

  Result<log_role::EntryPage> read_stream(Version position) {
    return call_log(get_replica(0),
                    log_role::ReadTailRequest{{{0, kStream}, position, last_version_}});
  }

  bool is_damaged_after_restart() {
    nodes_[0].restart();
    return fence_log(get_replica(0)).has_error(ErrorCode::data_corrupt);
  }

  FenceReply restart_and_fence() {
    nodes_[0].restart();
    return *call_log(get_replica(0), FenceRequest{.accepts_damaged_log = true});
  }

  // Commits until the last frame is the only one in its segment, and returns that segment's path.
  std::string commit_into_new_segment() {
    commit_records(50);
    while (true) {
      const Bytes payload = fmt::format("after version {}.", last_version_);
      commit_record({{kStream, payload}});
      for (const std::string& path : nodes_[0].list_files("segment")) {
        if (read_first_block(path).find(payload) != Bytes::npos) return path;
      }
    }
  }

  Bytes read_first_block(const std::string& path) {
    return get_image().find(path)->content.get_bytes().read(0, options_.block_bytes);
  }

  // Returns the trim point, after which several segments remain.
  Version start_trimmed_log() {
    start_first_generation();
    commit_records(50);
    const Version version = last_version_;
    commit_records(100);
    trim_logs(version);
    const auto trim_point = static_cast<Version>(nodes_[0].get_metric("trimmed_version"));
    EXPECT_GT(trim_point, 0);
    return trim_point;
  }

  // Leaves the files that release 0.2.0 would have written.
  void remove_trim_marker_support() {
    SimulatedFileSystem file_system(nodes_[0].process.get_device());
    log_role::LogManifest manifest = *get_directory(file_system).read_manifest();
    manifest.has_trim_marker = false;
    ASSERT_TRUE(get_directory(file_system).write_manifest(manifest).is_ok());
    for (const std::string& path : nodes_[0].list_files("trimmed-")) get_image().remove(path);
  }

  void retire_generation() {
    publish_generation(recruit_generation({{3}}, last_version_, last_version_));
    view_.state.generations = {get_generation()};
    publish_view();
  }

  // A log node that has missed a retired generation reads the teams from such a snapshot.
  void commit_metadata_snapshot() {
    commit_record({{kMetadataSnapshotStream, serialize(SnapshotPart{})}});
    commit_record({});  // It tells the log that the snapshot is committed.
  }
};

TEST_F(LogDamage, EveryBitOfAFrameHeaderIsVerified) {
  constexpr size_t kHeaderBytes = 24;
  DiskDevice device;
  SimulatedFileSystem file_system(device);
  const std::unique_ptr<File> file = *file_system.open_file("segment", OpenMode::truncate);
  // At these versions and this size, the frame's directory also decodes as disk format 1.
  constexpr Version kVersion = Version{2} << 40;
  log_role::FrameBuilder builder;
  builder.add_record({kVersion, kVersion + 1, kVersion, {{kStream, Bytes(3 * kMebibyte, 'x')}}});
  ASSERT_TRUE(file->write(0, builder.encode(1, 0, 4 * kKibibyte).bytes).is_ok());
  for (size_t bit_index = 0; bit_index < 8 * kHeaderBytes; ++bit_index) {
    FileContent& content = device.image.find("segment")->content;
    content.flip_bit(bit_index / 8, static_cast<int>(bit_index % 8));
    const auto frame = log_role::FrameReader(*file, 1, 0).read_frame_info(0);
    EXPECT_TRUE(frame.is_ok() && !frame->has_value()) << "bit_index " << bit_index;
    content.flip_bit(bit_index / 8, static_cast<int>(bit_index % 8));
  }
}

// The frame does not exceed the versions of its segment, so only its predecessor reveals it.
TEST_F(LogDamage, ReadRejectsAValidFrameWithEarlierVersions) {
  options_.cache_bytes = 0;
  start_first_generation();
  const Version begin_version = last_version_;
  commit_records(20);
  SimulatedFileSystem file_system(nodes_[0].process.get_device());
  log_role::FrameBuilder builder;
  builder.add_record({begin_version, begin_version + 1, 0, {}});
  const uint64_t offset = 2 * options_.block_bytes;
  const uint64_t segment_key = get_directory(file_system).get_segment_key(1);
  get_segment(1).write(offset, builder.encode(segment_key, offset, options_.block_bytes).bytes);
  EXPECT_TRUE(read_stream(begin_version).has_error(ErrorCode::data_corrupt));
}

TEST_F(LogDamage, TailCopyRejectsAValidFrameOutsideTheVersionChain) {
  options_.cache_bytes = 0;
  start_first_generation();
  const Version begin_version = last_version_;
  commit_records(20);
  SimulatedFileSystem file_system(nodes_[0].process.get_device());
  log_role::FrameBuilder builder;
  builder.add_record({256 * last_version_, 257 * last_version_, 0, {}});
  const uint64_t offset = 2 * options_.block_bytes;
  const uint64_t segment_key = get_directory(file_system).get_segment_key(1);
  get_segment(1).write(offset, builder.encode(segment_key, offset, options_.block_bytes).bytes);

  EXPECT_TRUE(read_stream(begin_version).has_error(ErrorCode::data_corrupt));
  publish_generation(recruit_generation({{3, 4, 5}}, begin_version, last_version_));
  expect_complete_stream(start_reader(kStream, begin_version), kStream);
}

TEST_F(LogDamage, EmptyFirstSegmentIsNotATrim) {
  start_first_generation();
  commit_records(100);
  get_segment(0).resize(0);
  EXPECT_TRUE(is_damaged_after_restart());
  EXPECT_TRUE(read_stream(0).has_error(ErrorCode::data_corrupt));
  // The metadata follower searches for a snapshot with these options.
  expect_complete_stream(
      start_reader(kStream, 0, {.skips_trimmed_versions = true, .local_node = nodes_[0].info.id}),
      kStream);
}

TEST_F(LogDamage, ReaderOfAMissingFirstSegmentWaitsForAnIntactReplica) {
  start_first_generation();
  commit_records(100);
  get_image().remove(get_segment_path(0));
  nodes_[0].restart();
  nodes_[1].process.crash();
  nodes_[2].process.crash();
  const StreamReader& reader = start_reader(kStream, 0);
  world_.run_for(20s);
  nodes_[1].restart();
  expect_complete_stream(reader, kStream);
}

TEST_F(LogDamage, TrimPointSeparatesTrimmedFromMissingVersions) {
  const Version trim_point = start_trimmed_log();
  nodes_[0].process.lose_power(PowerLossModel{});
  EXPECT_FALSE(is_damaged_after_restart());
  get_image().remove(get_segment_path(0));
  EXPECT_TRUE(is_damaged_after_restart());
  EXPECT_TRUE(read_stream(trim_point - 1).has_error(ErrorCode::stream_trimmed));
  EXPECT_TRUE(read_stream(trim_point).has_error(ErrorCode::data_corrupt));
}

TEST_F(LogDamage, LostTrimMarkerIsDamage) {
  const Version trim_point = start_trimmed_log();
  for (const std::string& path : nodes_[0].list_files("trimmed-")) get_image().remove(path);
  EXPECT_TRUE(is_damaged_after_restart());
  EXPECT_TRUE(read_stream(trim_point).is_ok());
}

TEST_F(LogDamage, LogFromBeforeTrimMarkersIsDamagedOnlyByAnEmptyFirstSegment) {
  const Version trim_point = start_trimmed_log();
  remove_trim_marker_support();
  EXPECT_FALSE(is_damaged_after_restart());
  EXPECT_TRUE(read_stream(trim_point - 1).has_error(ErrorCode::stream_trimmed));
  get_segment(0).resize(0);
  EXPECT_TRUE(is_damaged_after_restart());
}

TEST_F(LogDamage, LostLastSegmentIsDamageThatMayHideAnyVersion) {
  start_first_generation();
  const std::string path = commit_into_new_segment();
  nodes_[0].process.lose_power(PowerLossModel{});
  EXPECT_FALSE(is_damaged_after_restart());
  get_image().find(path)->content.resize(0);
  EXPECT_TRUE(is_damaged_after_restart());
  get_image().remove(path);
  const FenceReply reply = restart_and_fence();
  EXPECT_TRUE(reply.is_damaged);
  EXPECT_GE(reply.last_seen_version, last_version_);
}

TEST_F(LogDamage, LossOfAllSegmentsMayHideAnyVersion) {
  start_first_generation();
  commit_records(100);
  for (const std::string& path : nodes_[0].list_files("segment")) get_image().remove(path);
  EXPECT_GE(restart_and_fence().last_seen_version, last_version_);
}

TEST_F(LogDamage, LostEndMarkerIsDamage) {
  start_first_generation();
  commit_records(100);
  for (const std::string& path : nodes_[0].list_files("reached-")) get_image().remove(path);
  EXPECT_TRUE(is_damaged_after_restart());
}

TEST_F(LogDamage, EveryRestartSeesATornFrameThatIsAloneInItsSegment) {
  start_first_generation();
  const std::string path = commit_into_new_segment();
  nodes_[0].process.crash();
  get_image().find(path)->content.flip_bit(read_first_block(path).find("after version"), 0);
  // A torn write precedes the rename of the end marker.
  for (const std::string& marker_path : nodes_[0].list_files("reached-")) {
    const std::string prefix = marker_path.substr(0, marker_path.rfind('-'));
    const Version version = get_generation().start_version;
    ASSERT_TRUE(
        get_image().rename(marker_path, fmt::format("{}-{:016x}", prefix, version)).is_ok());
  }
  for (int restart_count = 0; restart_count < 2; ++restart_count) {
    const FenceReply reply = restart_and_fence();
    EXPECT_FALSE(reply.is_damaged);
    EXPECT_LT(reply.durable_version, last_version_);
    EXPECT_EQ(reply.last_seen_version, last_version_);
    world_.run_for(1s);
  }
}

TEST_F(LogDamage, TrimNeedsNoFreeSpace) {
  start_first_generation();
  commit_records(100);
  ASSERT_TRUE(fence_log(get_replica(0)).is_ok());
  const std::string path = get_segment_path(0);
  nodes_[0].process.get_device().capacity_bytes = 0;
  trim_logs(last_version_);
  EXPECT_EQ(get_image().find(path), nullptr);
  EXPECT_FALSE(is_damaged_after_restart());
}

TEST_F(LogDamage, LogWithoutManifestServesItsFramesUntilItRetires) {
  follow_metadata();
  publish_generation(recruit_generation({{0}}));
  commit_records(20);
  get_image().remove(nodes_[0].list_files("manifest").at(0));
  EXPECT_TRUE(is_damaged_after_restart());
  expect_complete_stream(start_reader(kStream, 0), kStream);
  publish_view();
  retire_generation();
  const Duration deadline = world_.get_time() + 1s;
  commit_metadata_snapshot();
  world_.run_for(deadline - world_.get_time());
  EXPECT_TRUE(nodes_[0].list_files("segment").empty());
}

// A node without a view asks for timeline 0, and a controller refuses a version without a lineage.
TEST_F(LogDamage, LogWithoutManifestReportsNoCommittedVersionForTimelineZero) {
  publish_generation(recruit_generation({{0}}));
  commit_records(20);
  get_image().remove(nodes_[0].list_files("manifest").at(0));
  EXPECT_TRUE(is_damaged_after_restart());
  EXPECT_EQ(nodes_[0].host->get_committed_version(0), 0);
}

TEST_F(LogDamage, InterruptedRemovalLeavesTheWholeLogOrNoFile) {
  start_first_generation();
  commit_records(50);
  const DiskImage intact_disk = nodes_[0].process.snapshot_disk();
  for (uint64_t round_index = 0; round_index < 50; ++round_index) {
    nodes_[0].process.crash();
    nodes_[0].process.restore_disk(intact_disk);
    SimulatedFileSystem file_system(nodes_[0].process.get_device());
    file_system.disconnect_after(round_index % 4);
    ASSERT_FALSE(get_directory(file_system).remove().is_ok());
    get_image().lose_power({.survival_probability = 0.5}, world_.get_random());
    EXPECT_FALSE(is_damaged_after_restart());
    EXPECT_EQ(nodes_[0].host->get_roles().empty(), nodes_[0].list_files("logs/").empty());
  }
}

// The last segment has three frames of one block each.
class TruncatedSegment : public LogDamage {
 protected:
  void write_last_segment() {
    start_first_generation();
    path_ = commit_into_new_segment();
    commit_records(2);
    nodes_[0].process.crash();
  }

  FenceReply truncate_and_fence(uint64_t byte_count) {
    nodes_[0].process.crash();
    get_image().find(path_)->content.resize(byte_count);
    return restart_and_fence();
  }

  std::string path_;
};

TEST_F(TruncatedSegment, IsDamageThatMayHideAnyVersion) {
  write_last_segment();
  const size_t block_bytes = options_.block_bytes;
  for (const size_t byte_count :
       {2 * block_bytes + 30, 2 * block_bytes, block_bytes + 4, block_bytes, block_bytes - 1}) {
    const FenceReply reply = truncate_and_fence(byte_count);
    EXPECT_TRUE(reply.is_damaged) << "byte_count " << byte_count;
    EXPECT_GE(reply.last_seen_version, last_version_) << "byte_count " << byte_count;
  }
}

TEST_F(TruncatedSegment, IsIntactIfOnlyUnusedBytesAreLost) {
  write_last_segment();
  const FenceReply reply = truncate_and_fence(3 * options_.block_bytes + 8);
  EXPECT_FALSE(reply.is_damaged);
  EXPECT_EQ(reply.durable_version, last_version_);
}

// With so little free space, the log allocates no segment in advance.
TEST_F(TruncatedSegment, IsDamageIfItsFramesHaveExtendedTheFile) {
  options_.initial_segment_bytes = options_.segment_bytes = 512 * kMebibyte;
  nodes_.emplace_back(world_, 0, options_).process.get_device().capacity_bytes = 2 * kGibibyte;
  start_first_generation();
  commit_records(10);
  path_ = nodes_[0].list_files("segment").back();
  const uint64_t byte_count = get_image().find(path_)->content.get_bytes().size();
  ASSERT_LT(byte_count, kMebibyte);
  const FenceReply reply = truncate_and_fence(byte_count - options_.block_bytes);
  EXPECT_TRUE(reply.is_damaged);
  EXPECT_GE(reply.last_seen_version, last_version_);
}

// The parameter is the payload size. A corrupt read flips a bit in its middle, which is in a header
// for frames of one block, and mostly in a chunk for larger ones.
class CorruptLogRead : public LogDamage, public testing::WithParamInterface<size_t> {};

TEST_P(CorruptLogRead, PassesNeitherAsATornWriteNorAsDamage) {
  start_first_generation();
  for (size_t record_count = 1; record_count <= 30; ++record_count) {
    commit_record({{kStream, Bytes(GetParam(), 'x')}});
    for (size_t fault_index = 0, read_count = 1; fault_index < read_count; ++fault_index) {
      DiskDevice device;
      SimulatedFileSystem file_system(device);
      const LogDirectory directory = get_directory(file_system);
      device.image = get_image().clone_durable(directory.get_path());
      read_count = 0;
      device.choose_read_fault = [&](const std::string& path) {
        const bool is_corrupt =
            path.find("/segment-") != std::string::npos && read_count++ == fault_index;
        return is_corrupt ? ReadFault::flipped_bit : ReadFault::none;
      };
      const Result<log_role::ScannedLog> log = log_role::scan_log(directory, kMebibyte);
      SCOPED_TRACE(fmt::format("record_count {}, fault_index {}", record_count, fault_index));
      ASSERT_TRUE(log.is_ok());
      ASSERT_EQ(log->index.get_last_version(), last_version_);
      ASSERT_FALSE(log->damage.has_value());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(PayloadBytes, CorruptLogRead, testing::Values(10, 1300));

TEST_F(LogDamage, FrameOfAFailedSyncIsNotReportedAsDurable) {
  start_first_generation();
  commit_records(5);
  const Version durable_version = last_version_;
  const FileContent durable_content = get_segment(1);
  commit_records(1);
  nodes_[0].process.crash();
  Inode& segment = *get_image().find(get_segment_path(1));
  segment.cached_bytes = std::exchange(segment.content, durable_content).get_bytes();

  nodes_[0].restart();
  EXPECT_EQ(fence_log(get_replica(0))->durable_version, durable_version);
}

TEST_F(LogDamage, LostCommitsAfterDamageInTheLastSegmentAreQuarantined) {
  start_first_generation();
  const std::string path = commit_into_new_segment();
  commit_records(5);
  const Version fork_version = last_version_;
  commit_records(5);
  get_image().find(path)->content.flip_bit(2 * options_.block_bytes, 0);
  ASSERT_TRUE(is_damaged_after_restart());
  view_.state.history.timelines = {{last_version_ + kRecoveryJump, fork_version}};
  retire_generation();
  world_.run_for(1s);
  EXPECT_FALSE(nodes_[0].list_files("quarantine-").empty());
}

TEST_F(LogDamage, LostCommitsAfterTheDamageAreQuarantined) {
  start_first_generation();
  commit_records(50);
  const Version fork_version = last_version_;
  commit_records(5);
  get_segment(1).flip_bit(2 * options_.block_bytes, 0);
  ASSERT_TRUE(is_damaged_after_restart());
  view_.state.history.timelines = {{last_version_ + kRecoveryJump, fork_version}};
  retire_generation();
  world_.run_for(1s);
  EXPECT_FALSE(nodes_[0].list_files("quarantine-").empty());
}

TEST_F(LogDamage, QuarantineWaitsForSpaceToSyncItsDirectory) {
  start_first_generation();
  const Version fork_version = last_version_;
  commit_records(5);
  DiskDevice& device = nodes_[0].process.get_device();
  device.is_full_at_directory_sync = [] { return true; };
  view_.state.history.timelines = {{last_version_ + kRecoveryJump, fork_version}};
  retire_generation();
  world_.run_for(3s);
  device.is_full_at_directory_sync = {};
  world_.run_for(3s);
  ASSERT_FALSE(nodes_[0].process.get_exit_error().has_value());
  nodes_[0].process.lose_power(PowerLossModel{});
  EXPECT_FALSE(nodes_[0].list_files("quarantine-").empty());
}

}  // namespace
}  // namespace cirrus::simulator
