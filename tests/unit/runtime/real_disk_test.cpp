#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/serialization.h"
#include "runtime/checked_file.h"
#include "runtime/real/posix_file_system.h"
#include "runtime/real/real_runtime.h"
#include "support/temporary_directory.h"

namespace cirrus {
namespace {

Task<Result<Bytes>> write_then_read(Disk& disk) {
  FileSystem& files = disk.get_file_system();
  disk.run(DiskLane::control, [&files] { return write_checked_file(files, "state", "payload"); });
  co_return co_await disk.run(DiskLane::control,
                              [&files] { return read_checked_file(files, "state"); });
}

TEST(RealDisk, RunsTheJobsOfALaneInOrder) {
  const TemporaryDirectory directory;
  RealRuntime runtime;
  ASSERT_TRUE(runtime.open_data_directory(directory.get_path() + "/nested/data/").is_ok());
  EXPECT_EQ(*runtime.run(write_then_read(runtime.get_disk())), "payload");
}

TEST(RealDisk, RefusesADirectoryInUse) {
  const TemporaryDirectory directory;
  RealRuntime owner;
  RealRuntime second_process;
  ASSERT_TRUE(owner.open_data_directory(directory.get_path()).is_ok());
  EXPECT_TRUE(second_process.open_data_directory(directory.get_path())
                  .has_error(ErrorCode::directory_in_use));
}

TEST(RealDisk, KeepsSubdirectoriesPrivateInAPublicDataDirectory) {
  using std::filesystem::perms;
  const TemporaryDirectory directory;
  std::filesystem::permissions(directory.get_path(), perms::all);
  ASSERT_TRUE(PosixFileSystem(directory.get_path()).create_directory("logs").is_ok());
  EXPECT_EQ(std::filesystem::status(directory.get_path() + "/logs").permissions() & perms::all,
            perms::owner_all);
}

TEST(RealDisk, CreatesAPrivateDataDirectoryFromAPathWithATrailingSlash) {
  using std::filesystem::perms;
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/data/";
  ASSERT_TRUE(PosixFileSystem(path).create_and_lock_root().is_ok());
  EXPECT_EQ(std::filesystem::status(path).permissions() & perms::all, perms::owner_all);
}

TEST(CheckedFile, DistinguishesAbsenceDamageAndANewerFormat) {
  const TemporaryDirectory directory;
  PosixFileSystem files(directory.get_path());
  EXPECT_TRUE(read_checked_file(files, "state").has_error(ErrorCode::file_not_found));

  ASSERT_TRUE(write_checked_file(files, "state", "payload").is_ok());
  ASSERT_TRUE((*files.open_file("state", OpenMode::existing))->write(8, "\x7f").is_ok());
  EXPECT_TRUE(read_checked_file(files, "state").has_error(ErrorCode::data_corrupt));

  Bytes newer_file;
  Writer writer(newer_file);
  writer.write_fixed(compute_checksum("", kDiskFormatVersion + 1));
  writer.write_fixed(kDiskFormatVersion + 1);
  ASSERT_TRUE(replace_file(files, "state", newer_file).is_ok());
  EXPECT_TRUE(read_checked_file(files, "state").has_error(ErrorCode::unsupported_format));
}

}  // namespace
}  // namespace cirrus
