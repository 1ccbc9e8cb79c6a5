#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

using LogAppend = LogFixture;

TEST_F(LogAppend, OrdersShuffledAndDuplicatedRecords) {
  start_first_generation();
  std::vector<LogRecord> records;
  for (int index = 0; index < 50; ++index) {
    records.insert(records.end(), 2, make_record({{kStream, std::to_string(index)}}));
  }
  world_.get_random().shuffle(records);
  for (const LogRecord& record : records) send_record(record);
  wait_for_commit();
  expect_complete_stream(start_reader(kStream, 0), kStream);
  EXPECT_LT(nodes_[0].get_metric("syncs_total"), 25);
}

TEST_F(LogAppend, ForwardsARecordBeforeItsSyncAndReportsItAfter) {
  publish_generation(recruit_generation({{0}}));
  const StreamReader& reader = start_reader(kStream, 0);
  nodes_[0].process.stall_disk(1s);
  send_record(make_record({{kStream, "value"}}));
  world_.run_for(500ms);
  EXPECT_EQ(reader.position, last_version_);
  EXPECT_LT(durable_versions_[get_replica(0).service], last_version_);
  wait_for_commit();
}

TEST_F(LogAppend, FenceSyncsAcceptedRecordsAndRefusesLaterOnes) {
  start_first_generation();
  commit_records(3);
  EXPECT_TRUE(call_log(get_replica(0), ConfirmOpenRequest{}).is_ok());
  nodes_[0].process.stall_disk(200ms);
  send_record(make_record({{kStream, "accepted"}}));
  const Version accepted_version = last_version_;

  const Result<FenceReply> reply = fence_log(get_replica(0));
  EXPECT_EQ(reply->durable_version, accepted_version);
  EXPECT_EQ(reply->known_committed_version, committed_version_);
  EXPECT_FALSE(reply->has_restarted);

  send_record(make_record({{kStream, "refused"}}));
  EXPECT_TRUE(
      call_log(get_replica(0), ConfirmOpenRequest{}).has_error(ErrorCode::generation_ended));
  EXPECT_EQ(fence_log(get_replica(0))->durable_version, accepted_version);
  EXPECT_TRUE(nodes_[0].get_health().failure.has_value());
}

TEST_F(LogAppend, ReportsAGapUntilItFills) {
  start_first_generation();
  const LogRecord late_record = make_record({});
  send_record(make_record({}));
  world_.run_for(options_.gap_timeout / 2);
  EXPECT_FALSE(nodes_[0].get_health().failure.has_value());
  world_.run_for(options_.gap_timeout);
  EXPECT_TRUE(nodes_[0].get_health().failure.has_value());
  send_record(late_record);
  world_.run_for(1s);
  EXPECT_FALSE(nodes_[0].get_health().failure.has_value());
}

TEST_F(LogAppend, ReorderOverflowFencesTheLog) {
  options_.max_reorder_bytes = 10 * kKibibyte;
  start_first_generation();
  make_record({});
  for (int index = 0; index < 20; ++index) send_record(make_record({{kStream, Bytes(1000, 'x')}}));
  EXPECT_FALSE(call_log(get_replica(0), ConfirmOpenRequest{}).is_ok());
  EXPECT_EQ(nodes_[0].get_health().failure->code, ErrorCode::server_overloaded);
}

TEST_F(LogAppend, ReportsAnUnreachableSequencerAndRepeatsTheLostReport) {
  start_first_generation();
  commit_records(1);
  send_record(make_record({}));
  nodes_[0].process.stall_disk(100ms);
  world_.run_for(50ms);
  world_.get_network().partition({&nodes_[0].process}, {&driver_});
  world_.run_for(3s);
  EXPECT_EQ(nodes_[0].get_health().suspected_nodes,
            std::vector{view_.transaction_roles.sequencer.node.id});
  EXPECT_FALSE(nodes_[1].get_health().failure.has_value());
  world_.get_network().heal();
  wait_for_commit();
}

TEST_F(LogAppend, FailedWriteEndsTheProcessWithoutAReport) {
  start_first_generation();
  commit_records(1);
  world_.run_for(100ms);
  nodes_[0].process.get_device().should_fail_next_write = true;
  send_record(make_record({}));
  world_.run_for(1s);
  EXPECT_TRUE(nodes_[0].process.get_exit_error().has_value());
  EXPECT_EQ(durable_versions_[get_replica(0).service], committed_version_);
}

TEST_F(LogAppend, TrimmingBoundsTheFilesAndKeepsLaterVersions) {
  options_.cache_bytes = 0;
  options_.max_spare_segment_count = 2;
  start_first_generation();
  Version trim_version = 0;
  for (int round_count = 0; round_count < 30; ++round_count) {
    trim_version = last_version_;
    commit_records(60);
    trim_logs(trim_version);
    EXPECT_LE(nodes_[0].list_files("segment").size(), 7);
  }
  for (size_t index = 0; index < 3; ++index) nodes_[index].restart();
  std::erase_if(sent_entries_[kStream], [&](const auto& row) { return row.first <= trim_version; });
  expect_complete_stream(start_reader(kStream, trim_version), kStream);
}

TEST_F(LogAppend, TrimmedSegmentsAreReusedAndExpireWhenUnused) {
  options_.cache_bytes = 0;
  options_.max_spare_segment_count = 128;
  options_.spare_segment_lifetime = 10s;
  start_first_generation();
  commit_records(1000);
  const size_t peak_file_count = nodes_[0].list_files("segment").size();
  ASSERT_GT(peak_file_count, 20);
  const Version trim_version = last_version_;
  trim_logs(trim_version);
  commit_records(200);
  EXPECT_NEAR(nodes_[0].list_files("segment").size(), peak_file_count, 3);

  world_.run_for(60s);
  EXPECT_LT(nodes_[0].list_files("segment").size(), peak_file_count / 2);
  commit_records(200);
  for (size_t index = 0; index < 3; ++index) nodes_[index].restart();
  std::erase_if(sent_entries_[kStream], [&](const auto& row) { return row.first <= trim_version; });
  expect_complete_stream(start_reader(kStream, trim_version), kStream);
}

TEST_F(LogAppend, NewSegmentsHaveTheirFullSize) {
  start_first_generation();
  commit_records(300);
  const std::vector<std::string> paths = nodes_[0].list_files("segment");
  ASSERT_GT(paths.size(), 5);
  FileSystem& file_system = nodes_[0].process.get_runtime().get_disk().get_file_system();
  EXPECT_EQ(*(*file_system.open_file(paths.back(), OpenMode::existing))->get_size(),
            options_.segment_bytes);
  for (size_t index = 0; index < 3; ++index) nodes_[index].restart();
  expect_complete_stream(start_reader(kStream, 0), kStream);
}

TEST_F(LogAppend, TrimmingKeepsTheTailAboveTheKnownCommittedVersion) {
  start_first_generation();
  commit_records(100);
  sent_entries_.clear();  // The reader starts after these records.
  const Version known_committed_version = committed_version_;
  for (int index = 0; index < 100; ++index) {
    committed_version_ = known_committed_version;
    commit_records(1);
  }
  trim_logs(last_version_);
  // The cache also serves trimmed entries, so a complete stream alone proves nothing.
  const auto trimmed_version = static_cast<Version>(nodes_[0].get_metric("trimmed_version"));
  EXPECT_GT(trimmed_version, get_generation().start_version);
  EXPECT_LE(trimmed_version, known_committed_version);
  EXPECT_EQ(fence_log(get_replica(0))->known_committed_version, known_committed_version);
  publish_generation(recruit_generation({{3, 4, 5}}, known_committed_version, last_version_));
  expect_complete_stream(start_reader(kStream, known_committed_version), kStream);
}

}  // namespace
}  // namespace cirrus::simulator
