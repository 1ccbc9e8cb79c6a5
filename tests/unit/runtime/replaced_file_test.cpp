// A file system may reuse the blocks of a replaced file before the rename is durable.

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/file.h>
#include <sys/inotify.h>

#include <array>
#include <cstring>
#include <fstream>

#include "runtime/checked_file.h"
#include "runtime/real/posix_file_system.h"
#include "runtime/real/shared_file.h"
#include "support/temporary_directory.h"

namespace cirrus {
namespace {

class ReplacedFile : public testing::Test {
 protected:
  ReplacedFile() {
    std::ofstream(path_) << "old";
    inotify_add_watch(events_.get(), path_.c_str(), IN_DELETE_SELF);
    inotify_add_watch(events_.get(), directory_.get_path().c_str(), IN_MOVED_TO | IN_CLOSE_NOWRITE);
  }

  // After the rename, the directory is opened only for its sync.
  void expect_deletion_after_directory_sync() {
    std::array<char, 4096> buffer{};
    const ssize_t size = read(events_.get(), buffer.data(), buffer.size());
    std::vector<std::string> steps;
    inotify_event event{};
    for (size_t offset = 0; std::cmp_less(offset, size); offset += sizeof(event) + event.len) {
      std::memcpy(&event, buffer.data() + offset, sizeof(event));
      if (event.mask == IN_MOVED_TO) steps.emplace_back("rename");
      if (event.mask == (IN_CLOSE_NOWRITE | IN_ISDIR) && !steps.empty()) steps.emplace_back("sync");
      if (event.mask == IN_DELETE_SELF) steps.emplace_back("deletion");
    }
    EXPECT_EQ(steps, (std::vector<std::string>{"rename", "sync", "deletion"}));
  }

  TemporaryDirectory directory_;
  std::string path_ = directory_.get_path() + "/file";
  FileDescriptor events_{inotify_init1(IN_NONBLOCK | IN_CLOEXEC)};
};

TEST_F(ReplacedFile, OfANodeOutlastsTheDirectorySync) {
  PosixFileSystem file_system(directory_.get_path());
  ASSERT_TRUE(replace_file(file_system, "file", "new").is_ok());
  expect_deletion_after_directory_sync();
}

TEST_F(ReplacedFile, ThatIsSharedAndReadOnlyOutlastsTheDirectorySync) {
  std::filesystem::permissions(path_, std::filesystem::perms::owner_read);
  ASSERT_TRUE(replace_shared_file(path_, "new").is_ok());
  expect_deletion_after_directory_sync();
}

TEST_F(ReplacedFile, ThatIsSharedIgnoresAWriterWithTheSameThreadId) {
  const std::string other_path = fmt::format("{}.{}.tmp", path_, gettid());
  std::ofstream(other_path) << "of another container";
  ASSERT_TRUE(replace_shared_file(path_, "new").is_ok());
  EXPECT_TRUE(std::filesystem::exists(other_path));
}

TEST_F(ReplacedFile, ThatIsSharedDeletesOnlyTheTemporaryFilesOfExitedWriters) {
  const std::string abandoned_path = path_ + ".0123456789abcdef.tmp";
  const std::vector<std::string> kept_paths{
      path_ + ".fedcba9876543210.tmp", path_ + ".tmp", path_ + ".0123456789abcdef",
      path_ + ".0123456789abcdef.tmp.saved", path_ + ".incarnation.0123456789abcdef.tmp"};
  std::ofstream(abandoned_path) << "partial";
  for (const std::string& path : kept_paths) std::ofstream(path) << "partial";
  const FileDescriptor running_writer(open(kept_paths.front().c_str(), O_WRONLY | O_CLOEXEC));
  ASSERT_EQ(flock(running_writer.get(), LOCK_EX), 0);
  ASSERT_TRUE(replace_shared_file(path_, "new").is_ok());
  EXPECT_FALSE(std::filesystem::exists(abandoned_path));
  for (const std::string& path : kept_paths) EXPECT_TRUE(std::filesystem::exists(path)) << path;
}

}  // namespace
}  // namespace cirrus
