#include "roles/storage/rocksdb/posix_environment.h"

#include <gtest/gtest.h>

#include <array>

#include "roles/storage/rocksdb/conversions.h"
#include "roles/storage/rocksdb/timed_file_system.h"
#include "roles/storage/rocksdb/write_pacer.h"

namespace cirrus::rocksdb_engine {
namespace {

Status read_first_bytes(const std::string& path) {
  IoCallTimer timer;
  const std::unique_ptr<rocksdb::Env> environment = make_posix_environment(timer);
  std::unique_ptr<rocksdb::RandomAccessFile> file;
  CIRRUS_RETURN_IF_ERROR(to_status(environment->NewRandomAccessFile(path, &file, {})));
  std::array<char, 16> buffer{};
  rocksdb::Slice bytes;
  return to_status(file->Read(0, buffer.size(), &bytes, buffer.data()));
}

// The first page of a process is unmapped, so reading it fails with EIO like a bad sector.
TEST(PosixEnvironment, UnreadableSectorIsDamageButAnotherReadErrorIsNot) {
  EXPECT_TRUE(read_first_bytes("/proc/self/mem").has_error(ErrorCode::data_corrupt));
  EXPECT_TRUE(read_first_bytes("/proc/self").has_error(ErrorCode::io_error));
}

// Takes 20 ms to refuse a new file, and then samples `timer`.
class SlowFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  SlowFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "SlowFileSystem"; }

  rocksdb::IOStatus NewWritableFile(const std::string& path,
                                    const rocksdb::FileOptions& /*options*/,
                                    std::unique_ptr<rocksdb::FSWritableFile>* /*result*/,
                                    rocksdb::IODebugContext* /*debug_context*/) override {
    std::this_thread::sleep_for(20ms);
    sampled_stall = timer.get_stall_duration();
    return rocksdb::IOStatus::NoSpace(path);
  }

  IoCallTimer timer;
  Duration sampled_stall{};
};

TEST(TimedFileSystem, CallCountsAsAStallUntilItReturns) {
  const auto disk = std::make_shared<SlowFileSystem>();
  std::unique_ptr<rocksdb::FSWritableFile> file;
  EXPECT_TRUE(make_timed_file_system(disk, disk->timer)
                  ->NewWritableFile("file", {}, &file, nullptr)
                  .IsNoSpace());
  EXPECT_GE(disk->sampled_stall, 20ms);
  EXPECT_EQ(disk->timer.get_stall_duration(), 0s);
}

TEST(WritePacer, SpacesWritesByTheCurrentRateAndBoundsTheBurstAfterAPause) {
  WritePacer pacer;
  const Instant start_time = Instant() + 1h;
  pacer.SetBytesPerSecond(1000);
  EXPECT_EQ(pacer.reserve_time(1000, start_time), start_time + 1s - WritePacer::kMaxBurst);
  EXPECT_EQ(pacer.reserve_time(1000, start_time), start_time + 2s - WritePacer::kMaxBurst);
  pacer.SetBytesPerSecond(4000);
  EXPECT_EQ(pacer.reserve_time(1000, start_time), start_time + 2250ms - WritePacer::kMaxBurst);
  EXPECT_EQ(pacer.reserve_time(4000, start_time + 1h),
            start_time + 1h + 1s - WritePacer::kMaxBurst);
}

}  // namespace
}  // namespace cirrus::rocksdb_engine
