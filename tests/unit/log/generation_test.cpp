#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

using LogGeneration = LogFixture;

TEST_F(LogGeneration, TailIsRegroupedForEachGroupCount) {
  start_first_generation();
  const std::vector<std::vector<std::vector<size_t>>> layouts = {
      {{0, 1}, {2, 3}}, {{0}, {1}, {2}, {3}}, {{3}, {4}, {5}}, {{0, 1, 2}}};
  for (const auto& layout : layouts) {
    const Version begin_version = last_version_;
    for (int index = 0; index < 10; ++index) {
      std::vector<StreamPayload> payloads;
      for (StreamId stream = kFirstTeamId; stream < 15; ++stream) {
        if (world_.get_random().draw_boolean()) payloads.push_back({stream, serialize(stream)});
      }
      commit_record(std::move(payloads));
    }
    publish_generation(recruit_generation(layout, begin_version, last_version_));
  }
  for (StreamId stream = kFirstTeamId; stream < 15; ++stream) {
    expect_complete_stream(start_reader(stream, 0), stream);
  }
}

TEST_F(LogGeneration, TailCopySkipsShortAndSilentReplicas) {
  start_first_generation();
  commit_records(5);
  const Version begin_version = last_version_;
  const DiskImage old_disk = nodes_[0].process.snapshot_disk();
  commit_records(5);
  nodes_[0].process.crash();
  nodes_[0].process.restore_disk(old_disk);
  nodes_[0].restart();
  nodes_[1].process.pause();
  publish_generation(recruit_generation({{3, 4, 5}}, begin_version, last_version_));
  expect_complete_stream(start_reader(kStream, 0), kStream);
}

// A second recovery must not fall below the start version, which clients may have read at.
TEST_F(LogGeneration, StartRecordIsDurableBeforeRecruitmentReplies) {
  start_first_generation();
  commit_records(2);
  const Generation generation = recruit_generation({{3}}, last_version_ - 10, last_version_);
  nodes_[3].process.lose_power(PowerLossModel{});
  nodes_[3].restart();
  const Result<FenceReply> reply = fence_log(generation.log_groups[0].replicas[0]);
  ASSERT_TRUE(reply.is_ok());
  EXPECT_EQ(reply->durable_version, generation.start_version);
}

TEST_F(LogGeneration, LogIsDeletedOnlyOnceALaterGenerationOmitsIt) {
  follow_metadata();
  start_first_generation();
  const Generation pending = recruit_generation({{3}}, last_version_, last_version_);
  publish_view();
  world_.run_for(1s);
  EXPECT_TRUE(call_log(pending.log_groups[0].replicas[0], ConfirmOpenRequest{}).is_ok());

  const RoleInstance old_replica = get_replica(0);
  publish_generation(recruit_generation({{4}}, last_version_, last_version_));
  world_.run_for(1s);
  EXPECT_TRUE(nodes_[3].list_files("logs/").empty());
  EXPECT_FALSE(nodes_[0].list_files("segment").empty());
  EXPECT_TRUE(call_log(old_replica, ConfirmOpenRequest{}).has_error(ErrorCode::generation_ended));

  view_.state.generations = {get_generation()};
  publish_view();
  world_.run_for(1s);
  EXPECT_TRUE(nodes_[0].list_files("logs/").empty());
}

TEST_F(LogGeneration, RecruitmentDeletesTheLogsOfAbandonedGenerations) {
  start_first_generation();
  Generation generation = recruit_generation({{0}}, last_version_, last_version_);
  const RoleInstance abandoned_log = generation.log_groups[0].replicas[0];
  const GenerationId abandoned_id = generation.id++;
  RecruitLogRequest request = make_recruit_request(generation, 0, {nodes_[0].info, 500});
  request.abandoned_generations = {abandoned_id};
  ASSERT_TRUE(world_.run(nodes_[0].process, nodes_[0].recruit_log(request)).is_ok());
  world_.run_for(1s);
  EXPECT_TRUE(call_log(abandoned_log, ConfirmOpenRequest{}).has_error(ErrorCode::unknown_service));
  EXPECT_EQ(nodes_[0].list_files("manifest").size(), 2);
}

TEST_F(LogGeneration, InvalidRecruitmentIsRefused) {
  start_first_generation();
  Generation generation = get_generation();
  const auto recruit_log = [&](size_t group_index) {
    return world_.run(nodes_[3].process, nodes_[3].recruit_log(make_recruit_request(
                                             generation, group_index, {nodes_[3].info, 500})));
  };
  EXPECT_TRUE(recruit_log(1).has_error(ErrorCode::invalid_argument));
  generation.recovery_version = generation.start_version;
  EXPECT_TRUE(recruit_log(0).has_error(ErrorCode::invalid_argument));
}

// The old logs hold versions beyond their range, which the recovery discarded.
TEST_F(LogGeneration, ReaderTakesOnlyEachGenerationsRange) {
  start_first_generation();
  const StreamReader& live_reader = start_reader(kStream, 0, {.local_node = nodes_[0].info.id});
  commit_records(5);
  const Version recovery_version = last_version_;
  committed_version_ -= 20;
  send_record(make_record({{kStream, "discarded"}}), get_replica(0));
  world_.run_for(100ms);
  ASSERT_EQ(live_reader.entries.rbegin()->second, "discarded");

  publish_generation(recruit_generation({{3, 4, 5}}, recovery_version - 20, recovery_version));
  commit_records(5);
  expect_complete_stream(live_reader, kStream);
  EXPECT_EQ(live_reader.rollback_count, 1);
  expect_complete_stream(start_reader(kStream, 0, {.local_node = nodes_[0].info.id}), kStream);
}

TEST_F(LogGeneration, ReaderFailsOverFromAReplicaThatEndsShort) {
  start_first_generation();
  commit_records(5);
  const DiskImage old_disk = nodes_[0].process.snapshot_disk();
  commit_records(5);
  publish_generation(recruit_generation({{3, 4, 5}}, last_version_, last_version_));
  nodes_[0].process.crash();
  nodes_[0].process.restore_disk(old_disk);
  nodes_[0].restart();
  expect_complete_stream(start_reader(kStream, 0, {.local_node = nodes_[0].info.id}), kStream);
}

}  // namespace
}  // namespace cirrus::simulator
