#include "simulator/world.h"

#include <gtest/gtest.h>

#include <set>

#include "runtime/checked_file.h"

namespace cirrus::simulator {
namespace {

Task<Status> write_file(Runtime& runtime, Bytes content, bool should_sync) {
  FileSystem& file_system = runtime.get_disk().get_file_system();
  auto write = [&file_system, content, should_sync]() -> Status {
    Result<std::unique_ptr<File>> file = file_system.open_file("file", OpenMode::truncate);
    CIRRUS_RETURN_IF_ERROR(file);
    CIRRUS_RETURN_IF_ERROR(file_system.sync_directory(""));
    CIRRUS_RETURN_IF_ERROR((*file)->write(0, content));
    return should_sync ? (*file)->sync() : Status();
  };
  co_return co_await runtime.get_disk().run(DiskLane::control, write);
}

Bytes read_file(Process& process) {
  const std::shared_ptr<Inode> inode = process.get_device().image.find("file");
  return inode == nullptr ? "absent" : inode->content.get_bytes().read(0, kMebibyte);
}

Task<> receive_all(Connection& connection, Bytes& received) {
  std::array<char, 4096> buffer{};
  while (true) {
    const Result<size_t> size = connection.read_some(buffer);
    if (!size.is_ok()) co_return;
    received.append(buffer.data(), *size);
    if (*size == 0) co_await connection.readable.wait();
  }
}

Task<> send_all(Connection& connection, Bytes bytes) {
  for (BytesView remaining = bytes; !remaining.empty();) {
    const Result<size_t> size = connection.write_some(remaining);
    if (!size.is_ok()) co_return;
    remaining.remove_prefix(*size);
    if (*size == 0) co_await connection.writable.wait();
  }
}

// A connection from `client` to `server`, which collects what it receives.
struct ConnectedWorld {
  explicit ConnectedWorld(uint64_t seed) : world(seed) {
    Listener& listener =
        server.adopt(*server.get_runtime().get_network().listen(server.get_address()));
    connection = &client.adopt(
        *world.run(client, client.get_runtime().get_network().connect(server.get_address())));
    server.spawn(serve(server.adopt(world.run(server, listener.accept()))));
  }

  Task<> serve(Connection& accepted) {
    co_await receive_all(accepted, received);
    has_ended = true;
  }

  Bytes received;
  bool has_ended = false;
  World world;
  Process& server = world.add_process("server");
  Process& client = world.add_process("client");
  Connection* connection = nullptr;
};

TEST(World, UnsyncedDataSurvivesCrashButNotPowerLoss) {
  World world(1);
  Process& process = world.add_process("node");
  ASSERT_TRUE(world.run(process, write_file(process.get_runtime(), "data", false)).is_ok());
  process.restart();
  EXPECT_EQ(read_file(process), "data");
  process.lose_power(PowerLossModel{});
  EXPECT_EQ(read_file(process), "");
}

TEST(World, PowerLossKeepsSyncedDataAndTearsUnsyncedData) {
  const Bytes content(8192, 'x');
  std::set<Bytes> unsynced_outcomes;
  for (uint64_t seed = 0; seed < 100; ++seed) {
    World world(seed);
    Process& process = world.add_process("node");
    const bool should_sync = seed % 2 == 0;
    ASSERT_TRUE(
        world.run(process, write_file(process.get_runtime(), content, should_sync)).is_ok());
    process.lose_power();
    if (should_sync) EXPECT_EQ(read_file(process), content);
    if (!should_sync) unsynced_outcomes.insert(read_file(process));
  }
  EXPECT_TRUE(unsynced_outcomes.contains(""));
  EXPECT_TRUE(unsynced_outcomes.contains(content));
  EXPECT_GT(unsynced_outcomes.size(), 10U);
}

TEST(World, PowerLossWithinJobLeavesOldOrNewCheckedFile) {
  std::set<Bytes> outcomes;
  for (uint64_t seed = 0; seed < 200; ++seed) {
    World world(seed);
    Process& process = world.add_process("node");
    Disk& disk = process.get_runtime().get_disk();
    FileSystem& file_system = disk.get_file_system();
    ASSERT_TRUE(write_checked_file(file_system, "state", "old").is_ok());
    disk.run(DiskLane::control, [&] { return write_checked_file(file_system, "state", "new"); });
    process.lose_power();
    process.restart();
    outcomes.insert(
        *read_checked_file(process.get_runtime().get_disk().get_file_system(), "state"));
  }
  EXPECT_EQ(outcomes, (std::set<Bytes>{"new", "old"}));
}

TEST(World, StalledDiskDelaysJobs) {
  World world(1);
  Process& process = world.add_process("node");
  process.stall_disk(10s);
  const Future<Status> status = world.start(process, write_file(process.get_runtime(), "x", true));
  world.run_for(5s);
  EXPECT_FALSE(status.is_ready());
  EXPECT_GT(process.get_runtime().get_disk().get_stall_duration(DiskLane::control), 4s);
  process.stall_disk({});
  EXPECT_TRUE(world.run_until([&] { return status.is_ready(); }, 10ms));
}

TEST(World, EndOfStallAlsoEndsTheLatencyOfSlowJobs) {
  World world(1);
  Process& process = world.add_process("node");
  process.get_device().slowdown = 1'000'000;
  const Future<Status> status = world.start(process, write_file(process.get_runtime(), "x", true));
  world.run_for(100ms);
  process.get_device().slowdown = 1;
  process.stall_disk({});
  EXPECT_TRUE(world.run_until([&] { return status.is_ready(); }, 10ms));
}

TEST(World, SnapshotRestoresOldContent) {
  World world(1);
  Process& process = world.add_process("node");
  ASSERT_TRUE(world.run(process, write_file(process.get_runtime(), "old", true)).is_ok());
  const DiskImage snapshot = process.snapshot_disk();
  ASSERT_TRUE(world.run(process, write_file(process.get_runtime(), "new", true)).is_ok());
  process.crash();
  process.restore_disk(snapshot);
  EXPECT_EQ(read_file(process), "old");
  EXPECT_EQ(process.corrupt_disk(), "file");
  EXPECT_NE(read_file(process), "old");
  process.wipe_disk();
  EXPECT_EQ(read_file(process), "absent");
}

TEST(World, PartitionDelaysBytesWithoutLoss) {
  ConnectedWorld fixture(1);
  const Bytes bytes = Random(1).draw_bytes(3 * kMebibyte);
  fixture.world.get_network().partition_one_way({&fixture.client}, {&fixture.server});
  fixture.client.spawn(send_all(*fixture.connection, bytes));
  fixture.world.run_for(1s);
  EXPECT_TRUE(fixture.received.empty());
  fixture.world.get_network().heal();
  fixture.world.run_for(1s);
  EXPECT_EQ(fixture.received, bytes);
}

TEST(World, PeerSeesCrashButNotPowerLoss) {
  for (const bool is_power_loss : {false, true}) {
    ConnectedWorld fixture(1);
    is_power_loss ? fixture.client.lose_power() : fixture.client.crash();
    fixture.world.run_for(10s);
    EXPECT_EQ(fixture.has_ended, !is_power_loss);
  }
}

TEST(World, PausedProcessRunsNothing) {
  ConnectedWorld fixture(1);
  fixture.server.pause();
  fixture.client.spawn(send_all(*fixture.connection, "bytes"));
  fixture.world.run_for(1s);
  EXPECT_EQ(fixture.received, "");
  fixture.server.resume();
  fixture.world.run_for(1ms);
  EXPECT_EQ(fixture.received, "bytes");
}

TEST(World, ClockDriftScalesTimers) {
  World world(1);
  Process& process = world.add_process("node");
  process.set_clock_drift(250'000);
  world.run(process, run_timer(10s));
  EXPECT_NEAR(to_seconds(world.get_time()), 8, 0.001);
}

TEST(World, SeedDeterminesTraceHash) {
  const auto compute_hash = [](uint64_t seed) {
    ConnectedWorld fixture(seed);
    fixture.world.run(fixture.client, send_all(*fixture.connection, Bytes(4 * kMebibyte, 'x')));
    return fixture.world.get_trace().get_hash();
  };
  EXPECT_EQ(compute_hash(1), compute_hash(1));
  EXPECT_NE(compute_hash(1), compute_hash(2));
}

}  // namespace
}  // namespace cirrus::simulator
