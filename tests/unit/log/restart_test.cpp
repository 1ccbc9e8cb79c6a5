#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

class LogRestart : public LogFixture {
 protected:
  // Inverts one bit of the first occurrence of `marker` in the node's segments.
  static void corrupt_marker(LogNode& node, BytesView marker) {
    SimulatedFileSystem file_system(node.process.get_device());
    for (const std::string& path : node.list_files("segment")) {
      const std::unique_ptr<File> file = *file_system.open_file(path, OpenMode::existing);
      const size_t offset = file->read(0, *file->get_size())->find(marker);
      if (offset == Bytes::npos) continue;
      ASSERT_TRUE(file->write(offset, Bytes(1, static_cast<char>(marker[0] ^ 1))).is_ok());
      return;
    }
    FAIL() << "no segment contains " << marker;
  }
};

TEST_F(LogRestart, RestartedLogIsFenced) {
  start_first_generation();
  commit_records(5);
  nodes_[0].restart();
  send_record(make_record({}));
  world_.run_for(100ms);
  EXPECT_TRUE(
      call_log(get_replica(0), ConfirmOpenRequest{}).has_error(ErrorCode::generation_ended));
  const Result<FenceReply> reply = fence_log(get_replica(0));
  EXPECT_EQ(reply->durable_version, committed_version_);
  EXPECT_TRUE(reply->has_restarted);
}

TEST_F(LogRestart, PowerLossKeepsReportedRecordsAndIsNeverTakenForDamage) {
  Random& random = world_.get_random();
  start_first_generation();
  for (int round_count = 0; round_count < 300; ++round_count) {
    commit_records(random.draw_below(40));
    if (random.draw_boolean())
      transport_.send(get_replica(0).get_endpoint(), TrimMessage{last_version_});
    for (int index = 0; index < 5; ++index) {
      send_record(make_record({{kStream, Bytes(random.draw_below(5000) + 1, 'x')}}));
      world_.run_for(random.draw_duration(0us, 200us));
    }
    nodes_[0].process.lose_power();
    nodes_[0].restart();
    const Result<FenceReply> reply = fence_log(get_replica(0));
    ASSERT_TRUE(reply.is_ok()) << reply.get_error().to_string();
    ASSERT_GE(reply->durable_version, durable_versions_[get_replica(0).service]);

    publish_generation(
        recruit_generation({{0}}, reply->known_committed_version, reply->durable_version));
    view_.state.generations = {get_generation()};
    publish_view();
  }
}

TEST_F(LogRestart, VersionReportedAfterACrashSurvivesAPowerLoss) {
  start_first_generation();
  commit_records(2);
  // The crash left a complete frame in the page cache only.
  const DiskImage before = nodes_[0].process.snapshot_disk();
  commit_records(1);
  nodes_[0].process.crash();
  std::map<std::string, Bytes> contents;
  SimulatedFileSystem file_system(nodes_[0].process.get_device());
  for (const std::string& path : nodes_[0].list_files("segment")) {
    contents[path] = *(*file_system.open_file(path, OpenMode::existing))->read(0, kMebibyte);
  }
  nodes_[0].process.restore_disk(before);
  for (const std::string& path : nodes_[0].list_files("segment")) {
    ASSERT_TRUE(
        (*file_system.open_file(path, OpenMode::existing))->write(0, contents[path]).is_ok());
  }

  nodes_[0].restart();
  ASSERT_EQ(fence_log(get_replica(0))->durable_version, last_version_);
  nodes_[0].process.lose_power(PowerLossModel{});
  nodes_[0].restart();
  EXPECT_EQ(fence_log(get_replica(0))->durable_version, last_version_);
}

TEST_F(LogRestart, InvalidLastFrameEndsTheLog) {
  start_first_generation();
  commit_records(5);
  const Version intact_version = last_version_;
  commit_record({{kStream, "marker"}});
  corrupt_marker(nodes_[0], "marker");
  nodes_[0].restart();
  EXPECT_EQ(fence_log(get_replica(0))->durable_version, intact_version);
}

TEST_F(LogRestart, InvalidFrameBeforeAValidOneIsDamage) {
  start_first_generation();
  commit_records(20);
  commit_record({{kStream, "marker"}});
  commit_records(1);
  corrupt_marker(nodes_[0], "marker");
  nodes_[0].restart();
  EXPECT_TRUE(fence_log(get_replica(0)).has_error(ErrorCode::data_corrupt));
  expect_complete_stream(start_reader(kStream, 0, {.local_node = nodes_[0].info.id}), kStream);
}

TEST_F(LogRestart, MissingSegmentIsDamage) {
  start_first_generation();
  commit_records(100);
  nodes_[0].process.get_device().image.remove(nodes_[0].list_files("segment").at(2));
  nodes_[0].restart();
  EXPECT_TRUE(fence_log(get_replica(0)).has_error(ErrorCode::data_corrupt));
  expect_complete_stream(start_reader(kStream, 0, {.local_node = nodes_[0].info.id}), kStream);
}

TEST_F(LogRestart, DamageFoundByAReaderFencesTheLog) {
  options_.cache_bytes = 0;
  start_first_generation();
  commit_record({{kStream, "marker"}});
  commit_records(20);
  corrupt_marker(nodes_[0], "marker");
  expect_complete_stream(start_reader(kStream, 0, {.local_node = nodes_[0].info.id}), kStream);
  EXPECT_EQ(nodes_[0].get_health().failure->code, ErrorCode::data_corrupt);
  EXPECT_TRUE(fence_log(get_replica(0)).has_error(ErrorCode::data_corrupt));
}

TEST_F(LogRestart, RandomBitFlipNeverReachesAReader) {
  start_first_generation();
  commit_records(60, 300);
  const DiskImage intact_disk = nodes_[0].process.snapshot_disk();
  int damage_count = 0;
  for (int flip_count = 0; flip_count < 100; ++flip_count) {
    nodes_[0].process.crash();
    nodes_[0].process.restore_disk(intact_disk);
    nodes_[0].process.corrupt_disk("logs");
    nodes_[0].restart();
    const Result<FenceReply> reply = fence_log(get_replica(0));
    if (reply.is_ok()) EXPECT_GE(reply->durable_version, last_version_ - 10);
    damage_count += reply.has_error(ErrorCode::data_corrupt) ? 1 : 0;
    expect_complete_stream(start_reader(kStream, 0, {.local_node = nodes_[0].info.id}), kStream);
  }
  EXPECT_GT(damage_count, 30);
}

// Every power loss during a recruitment leaves either no log, or one with the whole tail.
TEST_F(LogRestart, UnfinishedRecruitmentIsNotALog) {
  options_.max_group_bytes = 500;
  start_first_generation();
  const Version begin_version = last_version_;
  commit_records(20);
  Generation generation{2, begin_version, last_version_, last_version_ + kRecoveryJump};
  const RoleInstance instance{nodes_[3].info, draw_identifier(world_.get_random())};
  generation.log_groups = {{{instance}}};
  for (Duration delay = 0us; nodes_[3].host->get_roles().empty(); delay += 100us) {
    ASSERT_TRUE(nodes_[3].list_files("segment").empty());
    nodes_[3].process.spawn(
        discard_result(nodes_[3].recruit_log(make_recruit_request(generation, 0, instance))));
    world_.run_for(delay);
    nodes_[3].process.lose_power();
    nodes_[3].restart();
  }
  const Result<FenceReply> reply = fence_log(instance);
  EXPECT_EQ(reply->durable_version, generation.start_version);
  EXPECT_EQ(reply->known_committed_version, generation.start_version);
}

}  // namespace
}  // namespace cirrus::simulator
