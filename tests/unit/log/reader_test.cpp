#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

class LogReader : public LogFixture {
 protected:
  // Sends `record_count` records, one for each `interval`, and waits for the last one.
  void stream_records(size_t record_count, Duration interval, size_t payload_bytes) {
    for (size_t index = 0; index < record_count; ++index) {
      Bytes payload = serialize(last_version_);
      payload.resize(payload_bytes);
      send_record(make_record({{kStream, payload}, {kOtherStream, payload}}));
      world_.run_for(interval);
    }
    wait_for_commit();
  }

  double sum_metric(std::string_view name) const {
    return nodes_[0].get_metric(name) + nodes_[1].get_metric(name) + nodes_[2].get_metric(name);
  }
};

TEST_F(LogReader, FailsOverFromASilentReplicaWithin400Milliseconds) {
  start_first_generation();
  const StreamReader& reader = start_reader(kStream, 0, {.local_node = nodes_[0].info.id});
  commit_records(3);
  EXPECT_EQ(nodes_[0].get_metric("subscriber_count"), 1);
  nodes_[0].process.pause();
  send_record(make_record({{kStream, "value"}}));
  world_.run_for(400ms);
  EXPECT_EQ(reader.entries, sent_entries_[kStream]);
}

TEST_F(LogReader, CatchesUpWhenEveryDiskIsSlowerThanItsTimeout) {
  options_.cache_bytes = 0;
  start_first_generation();
  commit_records(50);
  for (size_t index = 0; index < 3; ++index) nodes_[index].process.get_device().slowdown = 500;
  expect_complete_stream(start_reader(kStream, 0), kStream);
}

TEST_F(LogReader, PositionIsTrimmedOnlyIfNoReplicaHasIt) {
  options_.cache_bytes = 0;
  start_first_generation();
  commit_records(100);
  transport_.send(get_replica(0).get_endpoint(), TrimMessage{last_version_});
  transport_.send(get_replica(1).get_endpoint(), TrimMessage{last_version_});
  world_.run_for(50ms);
  expect_complete_stream(start_reader(kStream, 0, {.local_node = nodes_[0].info.id}), kStream);

  nodes_[2].process.crash();
  const StreamReader& reader = start_reader(kStream, 0);
  ASSERT_TRUE(world_.run_until([&] { return reader.error.has_value(); }, 5s));
  EXPECT_EQ(reader.error->code, ErrorCode::stream_trimmed);
  EXPECT_TRUE(reader.entries.empty());
}

TEST_F(LogReader, LearnsOfATrimAlthoughGenerationsChangeFasterThanItsFailover) {
  options_.cache_bytes = 0;
  start_first_generation();
  commit_records(100);
  trim_logs(last_version_);
  publish_generation(recruit_generation({{3, 4, 5}}, last_version_, last_version_));
  for (const size_t index : {0, 1}) nodes_[index].process.lose_power();
  const StreamReader& reader = start_reader(kStream, 0);
  for (int count = 0; count < 5; ++count) {
    world_.run_for(1s);
    publish_generation(recruit_generation({{3, 4, 5}}, last_version_, last_version_));
  }
  ASSERT_TRUE(reader.error.has_value());
  EXPECT_EQ(reader.error->code, ErrorCode::stream_trimmed);
}

TEST_F(LogReader, CommittedOnlyReaderGetsEntriesPromptlyAndLittleElse) {
  start_first_generation();
  const StreamReader& reader = start_reader(kMetadataDeltaStream, 0, {.is_committed_only = true});
  stream_records(1000, 1ms, 10);
  EXPECT_LE(reader.batch_count, 6);

  commit_record({{kMetadataDeltaStream, "delta"}});
  world_.run_for(500ms);
  EXPECT_TRUE(reader.entries.empty());
  commit_record({});
  world_.run_for(1ms);
  EXPECT_EQ(reader.entries, sent_entries_[kMetadataDeltaStream]);
}

TEST_F(LogReader, ManySubscribersSpreadOverReplicasAndShareACappedRate) {
  start_first_generation();
  std::vector<const StreamReader*> readers(300);
  for (const StreamReader*& reader : readers) reader = &start_reader(kStream, 0);
  world_.run_for(10ms);
  for (size_t index = 0; index < 3; ++index) {
    EXPECT_NEAR(nodes_[index].get_metric("subscriber_count"), 100, 30);
  }
  stream_records(1000, 250us, 10);
  EXPECT_LE(sum_metric("batches_sent_total"),
            readers.size() * (270ms / options_.max_batch_interval));
  for (const StreamReader* reader : readers) expect_complete_stream(*reader, kStream);
}

TEST_F(LogReader, SparseStreamIsReadWithoutScanningOtherStreams) {
  options_.cache_bytes = 0;
  options_.max_batch_bytes = 1 * kKibibyte;
  start_first_generation();
  commit_record({{kMetadataDeltaStream, "first"}});
  commit_records(1000);
  commit_record({{kMetadataDeltaStream, "second"}});
  expect_complete_stream(start_reader(kMetadataDeltaStream, 0), kMetadataDeltaStream);
  EXPECT_EQ(sum_metric("disk_batches_sent_total"), 1);
}

// The reader is 100,000 batches, more than 1,000,000 versions and four generations behind.
TEST_F(LogReader, LaggingReaderCatchesUpAtFiveTimesTheIncomingRateWithBoundedLogMemory) {
  constexpr Duration kBatchInterval = 250us;
  constexpr size_t kGenerationCount = 4;
  constexpr size_t kBatchCountPerGeneration = 25'000;
  options_ = {.segment_bytes = 4 * kMebibyte, .block_bytes = 512, .cache_bytes = 256 * kKibibyte};
  start_first_generation();
  for (size_t index = 0; index < kGenerationCount; ++index) {
    stream_records(kBatchCountPerGeneration, kBatchInterval, 100);
    for (const Role* log : nodes_[0].host->get_roles()) {
      for (const Metric& metric : log->get_metrics()) {
        if (metric.name == "cache_bytes") EXPECT_LE(metric.value, options_.cache_bytes);
      }
    }
    publish_generation(recruit_generation({{0, 1, 2}}, last_version_ - 100, last_version_));
  }

  const Version backlog_end_version = last_version_;
  const Duration start_time = world_.get_time();
  const StreamReader& reader = start_reader(kStream, 0);
  const Duration limit = kBatchInterval * kGenerationCount * kBatchCountPerGeneration / 5;
  while (reader.position < backlog_end_version && world_.get_time() - start_time < limit) {
    stream_records(40, kBatchInterval, 100);
  }
  EXPECT_GE(reader.position, backlog_end_version);
  RecordProperty("catch_up_milliseconds", (world_.get_time() - start_time) / 1ms);
  expect_complete_stream(reader, kStream);
}

}  // namespace
}  // namespace cirrus::simulator
