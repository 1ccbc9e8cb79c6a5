#include "node/node_identity.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "runtime/checked_file.h"
#include "unit/coordination/coordinator_world.h"

namespace cirrus::simulator {
namespace {

using node::load_identity;
using node::NodeIdentity;

const Address kAddress{"db1", 4500};
const Address kOtherAddress{"db1", 4501};

class Identity : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(load_identity(files_, "first", kAddress, joined_.node_id).is_ok());
    ASSERT_TRUE(node::store_identity(files_, joined_).is_ok());
    ASSERT_TRUE(files_.create_directory("storage").is_ok());
    ASSERT_TRUE(replace_file(files_, "storage/data", "rows").is_ok());
  }

  void overwrite(const std::string& path, BytesView content) {
    ASSERT_TRUE(replace_file(files_, path, content).is_ok());
  }

  const NodeIdentity joined_{"first", 100, 5, 9, {}, kAddress};
  DiskDevice device_;
  SimulatedFileSystem files_{device_};
};

TEST_F(Identity, EachCopyRepairsTheOther) {
  for (const char* name : {"identity", "identity.copy", "identity"}) {
    overwrite(name, "damaged");
    EXPECT_EQ(load_identity(files_, "first", kAddress, 200)->identity, joined_);
  }
  EXPECT_NE(device_.image.find("storage/data"), nullptr);
}

TEST_F(Identity, OnlyADirectoryThatNeverHadAZoneRunsWithout) {
  EXPECT_EQ(load_identity(files_, "first", kAddress, 200, std::nullopt)->identity, joined_);
  ASSERT_TRUE(load_identity(files_, "first", kAddress, 200, "rack-7").is_ok());
  EXPECT_TRUE(load_identity(files_, "first", kAddress, 200, std::nullopt)
                  .has_error(ErrorCode::invalid_argument));

  DiskDevice empty_device;
  SimulatedFileSystem empty_directory(empty_device);
  EXPECT_TRUE(load_identity(empty_directory, "first", kAddress, 200, std::nullopt)
                  .has_error(ErrorCode::invalid_argument));
  EXPECT_TRUE(empty_directory.list_directory("")->empty());
}

TEST_F(Identity, OneUnreadableCopyIsRepairedAndTwoStopTheNode) {
  for (const char* name : {"identity", "identity.copy", "identity"}) {
    device_.image.find(name)->is_unreadable = true;
    const auto loaded = load_identity(files_, "first", kAddress, 200);
    ASSERT_TRUE(loaded.is_ok()) << name;
    EXPECT_EQ(loaded->identity, joined_);
  }
  for (const char* name : {"identity", "identity.copy"}) {
    device_.image.find(name)->is_unreadable = true;
  }
  EXPECT_TRUE(load_identity(files_, "first", kAddress, 200).has_error(ErrorCode::io_error));
  EXPECT_NE(device_.image.find("storage/data"), nullptr);
}

TEST_F(Identity, DataWithoutAnIdentityIsQuarantined) {
  overwrite("identity", "");
  overwrite("identity.copy", "damaged");
  overwrite("notes.txt", "an operator's file");
  const auto loaded = load_identity(files_, "first", kAddress, 200);
  EXPECT_EQ(loaded->identity,
            (NodeIdentity{.cluster_id = "first", .node_id = 200, .address = kAddress}));
  EXPECT_EQ(device_.image.find("storage"), nullptr);
  EXPECT_NE(device_.image.find(loaded->quarantine_directory + "/storage/data"), nullptr);
  EXPECT_NE(device_.image.find("notes.txt"), nullptr);
}

TEST(ForeignDirectory, IsRefusedAndKept) {
  DiskDevice device;
  SimulatedFileSystem files(device);
  ASSERT_TRUE(files.create_directory("logs").is_ok());
  EXPECT_TRUE(load_identity(files, "first", kAddress, 100).has_error(ErrorCode::invalid_argument));
  EXPECT_EQ(*files.list_directory(""), std::vector<std::string>{"logs"});
}

TEST_F(Identity, PowerLossDuringQuarantineNeverGivesOldDataANewIdentity) {
  overwrite("identity", "");
  overwrite("identity.copy", "");
  const DiskImage damaged_image = device_.image.clone();
  Random random(1);
  for (uint64_t attempt = 0; attempt < 400; ++attempt) {
    device_.image = damaged_image.clone();
    SimulatedFileSystem interrupted(device_);
    interrupted.disconnect_after(attempt % 40);
    static_cast<void>(load_identity(interrupted, "first", kAddress, 200));
    device_.image.lose_power(PowerLossModel::draw(random), random);

    ASSERT_TRUE(load_identity(files_, "first", kAddress, 300).is_ok());
    ASSERT_EQ(device_.image.find("storage"), nullptr);
    ASSERT_EQ(std::ranges::count_if(device_.image.list_files(),
                                    [](const auto& path) { return path.ends_with("/data"); }),
              1);
  }
}

TEST_F(Identity, OtherClusterIdIsRefusedOnceTheNodeHasJoined) {
  EXPECT_TRUE(load_identity(files_, "second", kAddress, 200).has_error(ErrorCode::wrong_cluster));
  ASSERT_TRUE(
      node::store_identity(files_, {.cluster_id = "first", .node_id = 100, .address = kAddress})
          .is_ok());
  EXPECT_EQ(load_identity(files_, "second", kAddress, 200)->identity,
            (NodeIdentity{.cluster_id = "second", .node_id = 100, .address = kAddress}));
}

TEST_F(Identity, OtherAddressIsRefusedUntilAMove) {
  EXPECT_TRUE(
      load_identity(files_, "first", kOtherAddress, 200).has_error(ErrorCode::duplicate_node));
  EXPECT_EQ(load_identity(files_, "first", kAddress, 200)->identity, joined_);

  ASSERT_TRUE(node::move_identity(files_, kOtherAddress).is_ok());
  const NodeIdentity moved = load_identity(files_, "first", kOtherAddress, 200)->identity;
  EXPECT_EQ(moved.node_id, joined_.node_id);
  EXPECT_EQ(moved.move_count, 1);
  EXPECT_EQ(moved.previous_address, kAddress);
  EXPECT_TRUE(load_identity(files_, "first", kAddress, 200).has_error(ErrorCode::duplicate_node));
}

TEST_F(Identity, CopyOfADirectoryWithoutAClusterBecomesANewNode) {
  ASSERT_TRUE(
      node::store_identity(files_, {.cluster_id = "first", .node_id = 100, .address = kAddress})
          .is_ok());
  EXPECT_TRUE(node::move_identity(files_, kOtherAddress).has_error(ErrorCode::invalid_argument));
  EXPECT_EQ(load_identity(files_, "first", kOtherAddress, 200)->identity.node_id, 200);
}

TEST_F(Identity, FirstAddressOfAFormat1DirectoryCountsAsAMove) {
  ASSERT_TRUE(node::store_identity(files_, {"first", 100, 5}).is_ok());
  const NodeIdentity identity = load_identity(files_, "first", kOtherAddress, 200)->identity;
  EXPECT_EQ(identity.node_id, 100);
  EXPECT_EQ(identity.move_count, 1);
  EXPECT_TRUE(load_identity(files_, "first", kAddress, 200).has_error(ErrorCode::duplicate_node));
}

TEST_F(Identity, NewerFormatIsRefusedAndKept) {
  Bytes content;
  Writer(content).write_fixed(compute_checksum("payload", kDiskFormatVersion + 1));
  Writer(content).write_fixed(kDiskFormatVersion + 1);
  overwrite("identity", content + "payload");
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_TRUE(
        load_identity(files_, "first", kAddress, 200).has_error(ErrorCode::unsupported_format));
  }
}

TEST(NodeInstance, DiskOfADeletedClusterDoesNotJoinItsSuccessor) {
  CoordinatorWorld test(1, 3, 3);
  ASSERT_TRUE(test.create_cluster().is_ok());
  const DiskImage first_instance_disk = test.get_node(0).snapshot_disk();
  for (Process* node : test.nodes) node->crash();
  for (Process* node : test.nodes) {
    node->wipe_disk();
    node->restart();
  }
  test.world.run_for(100ms);
  ASSERT_TRUE(test.create_cluster().is_ok());

  test.get_node(0).crash();
  test.get_node(0).restore_disk(first_instance_disk);
  test.get_node(0).restart();
  test.world.run_for(2s);
  ASSERT_TRUE(test.get_node(0).get_exit_error().has_value());
  EXPECT_EQ(test.get_node(0).get_exit_error()->code, ErrorCode::wrong_cluster);
  EXPECT_TRUE(test.append(test.add_client(), 1).is_ok());
}

}  // namespace
}  // namespace cirrus::simulator
