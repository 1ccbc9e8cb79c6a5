#include "object_stores/object_directory.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>

namespace cirrus {
namespace {

class ObjectDirectoryTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(directory.create_object("identity", "", 1, progress).is_ok());
  }
  void TearDown() override { std::filesystem::remove_all(root); }

  std::filesystem::path root = fmt::format("{}objects-{}", testing::TempDir(), getpid());
  ObjectDirectory directory{root};
  ProgressCounter progress;
};

TEST_F(ObjectDirectoryTest, AListingStartsAfterANameAndHasTheSizes) {
  for (const char* name : {"data/0/1", "data/1/1", "data/1/2", "data/2/0"}) {
    ASSERT_TRUE(directory.create_object(name, "abc", 1, progress).is_ok());
  }
  const std::vector<ListedObject> expected{{"data/1/2", 3}, {"data/2/0", 3}};
  EXPECT_EQ(*directory.list_objects("data/", "data/1/1", 10), expected);
}

TEST_F(ObjectDirectoryTest, TheFileOfAKilledWriterIsDeletedWithTheLastObjectOfItsDirectory) {
  for (const char* name : {"data/0/1", "data/0/2"}) {
    ASSERT_TRUE(directory.create_object(name, "abc", 1, progress).is_ok());
  }
  const std::filesystem::path temporary_path = root / "data/0/3.0000000000000002.tmp";
  std::ofstream(temporary_path) << "a";
  ASSERT_TRUE(directory.delete_object("data/0/1").is_ok());
  EXPECT_TRUE(std::filesystem::exists(temporary_path));
  ASSERT_TRUE(directory.delete_object("data/0/2").is_ok());
  EXPECT_FALSE(std::filesystem::exists(root / "data/0"));
}

TEST_F(ObjectDirectoryTest, ALargeObjectIsTransferredInPartsThatCountAsProgress) {
  Bytes content(3 * kMebibyte + 5, 'a');
  content.back() = 'b';
  ASSERT_TRUE(directory.create_object("data/large", content, 1, progress).is_ok());
  EXPECT_EQ(progress, content.size());
  EXPECT_EQ(*directory.read_object("data/large", 2, 4 * kMebibyte, progress), content.substr(2));
}

}  // namespace
}  // namespace cirrus
