// A log trims past the streams of absent teams, and keeps their entries in spill files.

#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

class LogSpill : public LogFixture {
 protected:
  void SetUp() override {
    options_.cache_bytes = 0;
    options_.max_batch_bytes = 1 * kKibibyte;
    publish_generation(recruit_generation({{0}}));
    commit_records(100);
  }

  void send_trim(std::vector<StreamId> held_streams, Version version = 0) {
    transport_.send(get_replica(0).get_endpoint(),
                    TrimMessage{version, std::move(held_streams), last_version_});
  }

  void spill_streams(std::vector<StreamId> held_streams) {
    const double trimmed_version = nodes_[0].get_metric("trimmed_version");
    send_trim(std::move(held_streams));
    world_.run_for(2s);
    ASSERT_GT(nodes_[0].get_metric("trimmed_version"), trimmed_version);
  }

  void expect_trimmed_stream(StreamId stream) {
    const StreamReader& reader = start_reader(stream, 0);
    ASSERT_TRUE(world_.run_until([&] { return reader.error.has_value(); }, 5s));
    EXPECT_EQ(reader.error->code, ErrorCode::stream_trimmed);
  }
};

TEST_F(LogSpill, ServesOnlyTheHeldStream) {
  const double disk_bytes = nodes_[0].get_metric("disk_bytes");
  spill_streams({kStream});
  EXPECT_LT(nodes_[0].get_metric("disk_bytes"), disk_bytes);
  expect_complete_stream(start_reader(kStream, 0), kStream);
  expect_trimmed_stream(kOtherStream);
}

TEST_F(LogSpill, ServesAHeldStreamWithoutEntries) {
  constexpr StreamId kEmptyStream = kOtherStream + 1;
  spill_streams({kEmptyStream});
  nodes_[0].restart();
  expect_complete_stream(start_reader(kEmptyStream, 0), kEmptyStream);
}

TEST_F(LogSpill, StreamThatIsNoLongerHeldFailsAtTheGap) {
  spill_streams({kOtherStream, kStream});
  commit_records(100);
  spill_streams({kStream});
  expect_complete_stream(start_reader(kStream, 0), kStream);
  expect_trimmed_stream(kOtherStream);
}

TEST_F(LogSpill, KeepsEveryEntryThroughPowerLosses) {
  commit_records(1000);
  for (int count = 0; count < 60; ++count) {
    send_trim({kStream});
    world_.run_for(world_.get_random().draw_duration(0ms, 10ms));
    nodes_[0].process.lose_power();
    nodes_[0].restart();
    publish_view();
    world_.run_for(1s);
  }
  EXPECT_GT(nodes_[0].list_files("spill-").size(), 1);
  expect_complete_stream(start_reader(kStream, 0), kStream);
}

TEST_F(LogSpill, FilesAreDeletedOnceTheStreamIsTrimmed) {
  spill_streams({kStream});
  ASSERT_FALSE(nodes_[0].list_files("spill-").empty());
  nodes_[0].restart();
  send_trim({}, last_version_);
  world_.run_for(2s);
  EXPECT_TRUE(nodes_[0].list_files("spill-").empty());
}

TEST_F(LogSpill, FullDiskTrimsNothingUntilSpaceReturns) {
  DiskDevice& device = nodes_[0].process.get_device();
  const uint64_t capacity_bytes =
      std::exchange(device.capacity_bytes, device.image.get_used_bytes());
  send_trim({kStream});
  world_.run_for(2s);
  EXPECT_EQ(nodes_[0].get_metric("trimmed_version"), 0);
  device.capacity_bytes = capacity_bytes;
  spill_streams({kStream});
  expect_complete_stream(start_reader(kStream, 0), kStream);
}

}  // namespace
}  // namespace cirrus::simulator
