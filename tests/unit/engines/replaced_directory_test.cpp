#include <filesystem>

#include "roles/storage/rocksdb/rocksdb_engine.h"
#include "runtime/checked_file.h"
#include "runtime/real/posix_file_system.h"
#include "support/temporary_directory.h"
#include "unit/engines/engine_fixture.h"

namespace cirrus::simulator {
namespace {

TEST(ReplacedDirectory, AllFilesStayInTheLockedDirectory) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/data";
  PosixFileSystem file_system(path);
  ASSERT_TRUE(file_system.create_and_lock_root().is_ok());
  const auto engine = *open_rocksdb_engine(file_system, make_engine_options("engine", true));
  EXPECT_TRUE(file_system.check_root_path().is_ok());

  std::filesystem::rename(path, directory.get_path() + "/locked");
  EXPECT_FALSE(file_system.check_root_path().is_ok());
  std::filesystem::create_directories(path + "/storage");
  EXPECT_FALSE(file_system.check_root_path().is_ok());

  MutationList batch;
  batch.push_back({MutationType::set, "key", "value"});
  EXPECT_TRUE(write_list(*engine, batch).is_ok());
  EXPECT_TRUE(engine->create_checkpoint("checkpoint").is_ok());
  EXPECT_TRUE(write_checked_file(file_system, "identity", "content").is_ok());
  EXPECT_TRUE(file_system.remove_recursively("storage").is_ok());

  using Names = std::vector<std::string>;
  EXPECT_EQ(*PosixFileSystem(path).list_directory(""), Names{"storage"});
  EXPECT_EQ(*PosixFileSystem(directory.get_path()).list_directory("locked"),
            (Names{"checkpoint", "engine", "identity"}));
}

}  // namespace
}  // namespace cirrus::simulator
