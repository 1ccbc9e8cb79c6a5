#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "runtime/real/posix_file_system.h"
#include "support/temporary_directory.h"

namespace {

thread_local int data_sync_count = 0;
thread_local int next_sync_error = 0;
thread_local size_t max_direct_write_bytes = 0;
thread_local bool should_interrupt_allocation = false;

}  // namespace

// These replace the C library's functions in this program.
extern "C" int fdatasync(int descriptor) {
  ++data_sync_count;
  if (next_sync_error != 0) {
    errno = std::exchange(next_sync_error, 0);
    return -1;
  }
  return static_cast<int>(syscall(SYS_fdatasync, descriptor));
}

extern "C" int fsync(int descriptor) {
  if (next_sync_error != 0) return fdatasync(descriptor);
  return static_cast<int>(syscall(SYS_fsync, descriptor));
}

extern "C" ssize_t pwrite(int descriptor, const void* bytes, size_t size, off_t offset) {
  if ((fcntl(descriptor, F_GETFL) & O_DIRECT) != 0)
    max_direct_write_bytes = std::max(max_direct_write_bytes, size);
  return syscall(SYS_pwrite64, descriptor, bytes, size, offset);
}

extern "C" int posix_fallocate(int descriptor, off_t offset, off_t size) {
  if (std::exchange(should_interrupt_allocation, false)) return EINTR;
  return posix_fallocate64(descriptor, offset, size);
}

namespace cirrus {
namespace {

TEST(SystemCalls, DirectDurableWriteEndsWithASync) {
  const TemporaryDirectory directory;
  const auto file = *PosixFileSystem(directory.get_path()).open_file("file", OpenMode::truncate);
  data_sync_count = 0;
  ASSERT_TRUE(file->write_durably(0, Bytes(4 * kKibibyte, 'x')).is_ok());
  EXPECT_EQ(data_sync_count, 1);
}

TEST(SystemCalls, LargeDurableWriteUsesABoundedBufferAndOneSync) {
  const TemporaryDirectory directory;
  const auto file = *PosixFileSystem(directory.get_path()).open_file("file", OpenMode::truncate);
  const Bytes bytes = Random(1).draw_bytes(9 * kMebibyte);
  data_sync_count = 0;
  max_direct_write_bytes = 0;
  ASSERT_TRUE(file->write_durably(4 * kKibibyte, bytes).is_ok());
  EXPECT_EQ(data_sync_count, 1);
  EXPECT_LE(max_direct_write_bytes, 4 * kMebibyte);
  EXPECT_TRUE(*file->read(4 * kKibibyte, 2 * bytes.size()) == bytes);
}

TEST(SystemCalls, SyncMayBeRepeatedOnlyAfterALackOfSpace) {
  const TemporaryDirectory directory;
  const auto file = *PosixFileSystem(directory.get_path()).open_file("file", OpenMode::truncate);
  for (const int error_number : {ENOSPC, EDQUOT, EIO}) {
    next_sync_error = error_number;
    const ErrorCode expected_code =
        error_number == EIO ? ErrorCode::io_error : ErrorCode::disk_full;
    EXPECT_TRUE(file->write_durably(0, "content").has_error(expected_code)) << error_number;
  }
}

TEST(SystemCalls, DirectorySyncReportsALackOfSpace) {
  const TemporaryDirectory directory;
  PosixFileSystem file_system(directory.get_path());
  for (const int error_number : {ENOSPC, EDQUOT, EIO}) {
    next_sync_error = error_number;
    const ErrorCode expected_code =
        error_number == EIO ? ErrorCode::io_error : ErrorCode::disk_full;
    EXPECT_TRUE(file_system.sync_directory("").has_error(expected_code)) << error_number;
  }
}

TEST(SystemCalls, InterruptedAllocationIsRepeated) {
  const TemporaryDirectory directory;
  const auto file = *PosixFileSystem(directory.get_path()).open_file("file", OpenMode::truncate);
  should_interrupt_allocation = true;
  ASSERT_TRUE(file->resize(kMebibyte).is_ok());
  EXPECT_FALSE(should_interrupt_allocation);
  EXPECT_EQ(*file->get_size(), kMebibyte);
}

}  // namespace
}  // namespace cirrus
