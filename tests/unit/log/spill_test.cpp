// A log trims past the streams of absent teams, and keeps their entries in spill files.

#include "protocol/moved_row_messages.h"
#include "unit/log/log_fixture.h"

namespace cirrus::simulator {
namespace {

enum class Tear : uint8_t { truncated_suffix, zeroed_suffix, zeroed_block };
constexpr size_t kTearStepBytes = 256;

// Unlike a StreamReader, it unsubscribes at `end_version`.
Task<> read_entries(rpc::Transport& transport, ViewHolder& views, Version end_version,
                    std::shared_ptr<StreamReader> reader) {
  StreamCursor cursor(transport, views, kStream, 0, {});
  while (reader->position < end_version) {
    const Result<CursorBatch> next = co_await cursor.read_next();
    if (!next.is_ok()) co_return;
    for (const StreamEntry& entry : next->batch.entries)
      reader->entries.emplace(entry.version, entry.payload);
    reader->position = next->batch.end_version;
  }
}

Bytes tear_suffix(Bytes bytes, size_t offset, Tear tear) {
  const size_t suffix_bytes = bytes.size() - offset;
  if (tear == Tear::truncated_suffix) return bytes.substr(0, offset);
  const size_t zero_count = tear == Tear::zeroed_suffix ? suffix_bytes : kTearStepBytes;
  return bytes.replace(offset, zero_count, zero_count, '\0');
}

Bytes read_file(const DiskImage& image, const std::string& path) {
  const std::shared_ptr<Inode> file = image.find(path);
  if (file == nullptr) return {};
  return file->content.get_bytes().read(0, file->content.get_bytes().size());
}

void write_file(DiskImage& image, const std::string& path, BytesView bytes) {
  image.remove(path);
  (*image.create(path, /*is_directory=*/false))->content.write(0, bytes);
}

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

  DiskImage& get_image() { return nodes_[0].process.get_device().image; }

  void restart_from_image(const DiskImage& image) {
    DiskImage copy = image.clone();
    nodes_[0].process.lose_power();
    get_image() = std::move(copy);
    nodes_[0].restart();
    publish_view();
    world_.run_for(1s);
  }

  bool can_read_every_entry() {
    const auto reader = std::make_shared<StreamReader>();
    driver_.spawn(read_entries(transport_, views_, last_version_, reader));
    return world_.run_until([&] { return reader->position == last_version_; }, 30s) &&
           reader->entries == sent_entries_[kStream];
  }
};

class TornLogSpill : public LogSpill, public testing::WithParamInterface<Tear> {};

// Each image has the segments from before a spill, and that spill's writes up to a tear.
TEST_P(TornLogSpill, KeepsEveryEntryAtEachTearOffset) {
  spill_streams({kStream});
  commit_records(100);
  DiskImage base_image = get_image().clone();
  spill_streams({kStream});
  const DiskImage spilled_image = get_image().clone();
  const std::vector<std::string> paths = nodes_[0].list_files("spill-");
  ASSERT_GT(paths.size(), 1);
  for (const std::string& path : paths) {
    const Bytes bytes = read_file(spilled_image, path);
    for (size_t offset = read_file(base_image, path).size(); offset < bytes.size();
         offset += kTearStepBytes) {
      SCOPED_TRACE(fmt::format("{} is torn at offset {}", path, offset));
      DiskImage image = base_image.clone();
      write_file(image, path, tear_suffix(bytes, offset, GetParam()));
      restart_from_image(image);
      ASSERT_TRUE(can_read_every_entry());
      ASSERT_NO_FATAL_FAILURE(spill_streams({kStream}));
      ASSERT_TRUE(can_read_every_entry());
      restart_from_image(get_image());
      ASSERT_TRUE(can_read_every_entry());
    }
    write_file(base_image, path, bytes);
  }
}

INSTANTIATE_TEST_SUITE_P(AllTears, TornLogSpill,
                         testing::Values(Tear::truncated_suffix, Tear::zeroed_suffix,
                                         Tear::zeroed_block));

// A reader retries after data_corrupt, but stream_trimmed ends it.
TEST_F(LogSpill, DamagedLastFrameIsNeitherSkippedNorReportedAsTrimmed) {
  spill_streams({kStream});
  const DiskImage spilled_image = get_image().clone();
  const std::string path = nodes_[0].list_files("spill-").back();
  const Bytes bytes = read_file(spilled_image, path);
  const auto trimmed_version = static_cast<Version>(nodes_[0].get_metric("trimmed_version"));
  const size_t chunk_offset = bytes.rfind(sent_entries_[kStream].at(trimmed_version));
  ASSERT_NE(chunk_offset, Bytes::npos);
  // The second suffix includes a frame header.
  for (const size_t offset : {chunk_offset, bytes.size() - 3 * kKibibyte}) {
    DiskImage image = spilled_image.clone();
    write_file(image, path, tear_suffix(bytes, offset, Tear::zeroed_suffix));
    restart_from_image(image);
    const Version position = trimmed_version - 1;
    const StreamReader& reader = start_reader(kStream, position);
    world_.run_for(5s);
    EXPECT_EQ(reader.position, position);
    EXPECT_FALSE(reader.error.has_value());
  }
}

TEST_F(LogSpill, FailedNewFileEndsTheAppendsToTheLastFile) {
  spill_streams({kStream});
  const std::string path = nodes_[0].list_files("spill-").back();
  const size_t file_bytes = read_file(get_image(), path).size();
  commit_records(100);
  DiskDevice& device = nodes_[0].process.get_device();
  const uint64_t capacity_bytes =
      std::exchange(device.capacity_bytes, device.image.get_used_bytes());
  send_trim({kStream, kOtherStream});
  world_.run_for(100ms);
  device.capacity_bytes = capacity_bytes;
  spill_streams({kStream});
  EXPECT_EQ(read_file(get_image(), path).size(), file_bytes);
  restart_from_image(get_image());
  EXPECT_TRUE(can_read_every_entry());
}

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

TEST_F(LogSpill, RestartedLogListsAStreamThatOnlyASpillFileHas) {
  constexpr StreamId kSpilledStream = kOtherStream + 1;
  commit_record({{kSpilledStream, "entry"}});
  commit_records(200);
  spill_streams({kSpilledStream});
  nodes_[0].restart();
  world_.run_for(1s);
  const Result<LoggedStreams> reply = call_log(get_replica(0), ListStreamsRequest{});
  ASSERT_TRUE(reply.is_ok());
  EXPECT_EQ(reply->streams, (std::vector{kStream, kOtherStream, kSpilledStream}));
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
