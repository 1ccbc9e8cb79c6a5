// The time for a restart and for a new reader must not depend on the retained bytes.

#include "protocol/moved_row_messages.h"
#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

// The log of node 0 takes about 10 s to read.
class LongLog : public LogFixture {
 protected:
  static constexpr size_t kRecordCount = 1000;
  static constexpr int64_t kReadBytesPerSecond = 150'000;

  void SetUp() override {
    options_.cache_bytes = 0;
    options_.max_batch_bytes = 2 * kKibibyte;
    publish_generation(recruit_generation({{0}}));
    log_ = get_replica(0);
    commit_records(kRecordCount / 2, 1200);
    intact_version_ = last_version_;
    commit_record({{kStream, "marker"}, {kOtherStream + 1, "entry"}});
    commit_records(kRecordCount / 2, 1200);
    get_device().log_read_bytes_per_second = kReadBytesPerSecond;
  }

  DiskDevice& get_device() { return nodes_[0].process.get_device(); }

  FenceReply fence() {
    const FenceRequest request{.accepts_damaged_log = true};
    Result<FenceReply> reply = call_log(log_, request);
    return reply.is_ok() ? *reply : *call_log(log_, request);
  }

  Duration measure_restart() {
    const Duration start_time = world_.get_time();
    nodes_[0].restart();
    return world_.get_time() - start_time;
  }

  FileContent& find_marked_segment() {
    for (const std::string& path : nodes_[0].list_files("segment")) {
      FileContent& content = get_device().image.find(path)->content;
      if (content.get_bytes().read(0, kMebibyte).find("marker") != Bytes::npos) return content;
    }
    fail_assertion(__FILE__, __LINE__, "a segment has the marker");
  }

  RoleInstance log_;
  Version intact_version_ = 0;
};

TEST_F(LongLog, ServesItsTailBeforeItHasReadTheRest) {
  const Duration start_time = world_.get_time();
  nodes_[0].restart();
  const FenceReply reply = fence();
  EXPECT_EQ(reply.durable_version, last_version_);
  EXPECT_TRUE(reply.is_verification_pending);
  const StreamReader& reader = start_reader(kStream, last_version_ - 300);
  ASSERT_TRUE(world_.run_until([&] { return reader.position == committed_version_; }, 30s));
  EXPECT_EQ(reader.entries.size(), 30);
  EXPECT_LT(world_.get_time() - start_time, 3s);

  expect_complete_stream(start_reader(kOtherStream + 1, 0), kOtherStream + 1);
  world_.run_for(40s);
  EXPECT_FALSE(fence().is_verification_pending);
  EXPECT_FALSE(fence().is_damaged);
}

TEST_F(LongLog, ReportsItsIntactPrefixOnceItFindsEarlierDamage) {
  FileContent& segment = find_marked_segment();
  segment.flip_bit(segment.get_bytes().read(0, kMebibyte).find("marker"), 0);
  nodes_[0].restart();
  EXPECT_FALSE(fence().is_damaged);
  world_.run_for(40s);
  const FenceReply reply = fence();
  EXPECT_TRUE(reply.is_damaged && reply.is_prefix_readable && !reply.is_verification_pending);
  EXPECT_EQ(reply.durable_version, intact_version_);
  EXPECT_LE(reply.known_committed_version, intact_version_);
  EXPECT_EQ(reply.last_seen_version, last_version_);

  const StreamReader& reader = start_reader(kStream, intact_version_ - 100);
  world_.run_for(5s);
  EXPECT_EQ(reader.position, intact_version_);
  EXPECT_TRUE(fence().is_prefix_readable);
}

TEST_F(LongLog, ReaderNeverSkipsAMissingSegment) {
  get_device().image.remove(nodes_[0].list_files("segment").at(20));
  nodes_[0].restart();
  const StreamReader& reader = start_reader(kStream, 0);
  world_.run_for(60s);
  EXPECT_LT(reader.position, intact_version_);
  const Entries& sent_entries = sent_entries_[kStream];
  EXPECT_TRUE(reader.entries ==
              Entries(sent_entries.begin(), sent_entries.upper_bound(reader.position)));
  EXPECT_TRUE(fence().is_damaged);
}

TEST_F(LongLog, IsTrimmedDuringItsVerification) {
  nodes_[0].restart();
  fence();
  trim_logs(intact_version_);
  world_.run_for(40s);
  EXPECT_FALSE(fence().is_verification_pending);
  EXPECT_FALSE(fence().is_damaged);
  EXPECT_LT(nodes_[0].list_files("segment").size(), 60);
  EXPECT_LT(nodes_[0].get_metric("disk_bytes"), 60 * options_.segment_bytes);
}

TEST_F(LongLog, ListsTheStreamsOfFramesThatTheRestartHasSkipped) {
  nodes_[0].restart();
  fence();
  get_device().log_read_bytes_per_second = 0;
  EXPECT_EQ(call_log(log_, ListStreamsRequest{})->streams.size(), 3);
}

TEST_F(LongLog, ScansNoTailAfterItsGenerationHasASuccessor) {
  commit_record({{kStream, Bytes(300'000, 'x')}});
  EXPECT_GT(measure_restart(), 2s);
  const Version end_version = last_version_;
  fence();
  publish_generation(recruit_generation({{1}}, end_version, end_version));
  world_.run_for(10s);
  EXPECT_LT(measure_restart(), 1s);
  EXPECT_EQ(fence().durable_version, end_version);
  get_device().log_read_bytes_per_second = 0;
  expect_complete_stream(start_reader(kStream, 0), kStream);
}

// Each read takes about 40 ms, so a reader waits over a second for its turn.
TEST_F(LongLog, ManyLaggingReadersDoNotTimeOut) {
  size_t failover_count = 0;
  world_.get_trace().add_observer(
      [&](const TraceEvent& event) { failover_count += event.name == "stream_failover" ? 1 : 0; });
  std::vector<const StreamReader*> readers(40);
  for (const StreamReader*& reader : readers) reader = &start_reader(kStream, last_version_ - 200);
  for (const StreamReader* reader : readers)
    ASSERT_TRUE(world_.run_until([&] { return reader->position == last_version_; }, 60s));
  EXPECT_EQ(failover_count, 0);
}

using StreamMask = LogFixture;

TEST_F(StreamMask, NoTeamSharesTheBitOfAMetadataStream) {
  options_.cache_bytes = 0;
  publish_generation(recruit_generation({{0}}));
  commit_record({{kMetadataDeltaStream, "delta"}, {kMetadataSnapshotStream, "snapshot"}});
  for (StreamId stream = 250; stream < 520; ++stream) commit_record({{stream, Bytes(2000, 'x')}});
  size_t read_count = 0;
  nodes_[0].process.get_device().choose_read_fault = [&](const std::string& /*path*/) {
    ++read_count;
    return ReadFault::none;
  };
  for (const StreamId stream : {kMetadataDeltaStream, kMetadataSnapshotStream})
    expect_complete_stream(start_reader(stream, 0), stream);
  EXPECT_LE(read_count, 4);
}

}  // namespace
}  // namespace cirrus::simulator
