#include <gtest/gtest.h>

#include "unit/coordination/coordinator_world.h"

namespace cirrus::simulator {
namespace {

// Five coordinators, of which only nodes 0 to 2 have accepted entry 1.
class RestartedCoordinators : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(test_.create_cluster().is_ok());
    test_.world.run_for(100ms);
    for (const Process* node : test_.nodes) old_disks_.push_back(node->snapshot_disk());
    const CoordinatorWorld::Client writer = test_.add_client();
    test_.world.get_network().partition({&writer.process}, {test_.nodes[3], test_.nodes[4]});
    ASSERT_TRUE(test_.append(writer, 1).is_ok());
    writer.process.crash();
  }

  void crash_all_nodes() {
    for (Process* node : test_.nodes) node->crash();
  }

  void restart_nodes(const std::vector<size_t>& indexes) {
    for (const size_t index : indexes) test_.get_node(index).restart();
    test_.world.run_for(3s);
  }

  void expect_entry() {
    const Result<std::vector<uint64_t>> entries = test_.read_entries(reader_);
    ASSERT_TRUE(entries.is_ok()) << entries.get_error().to_string();
    EXPECT_EQ(*entries, std::vector<uint64_t>{1});
  }

  void expect_no_quorum() {
    const Result<std::vector<uint64_t>> entries = test_.read_entries(reader_);
    ASSERT_FALSE(entries.is_ok());
    EXPECT_NE(entries.get_error().message.find("cirruskv force-coordinators"), std::string::npos);
  }

  CoordinatorWorld test_{1, 5, 5};
  CoordinatorWorld::Client reader_ = test_.add_client();
  std::vector<DiskImage> old_disks_;
};

TEST_F(RestartedCoordinators, TwoOldDisksWaitForTheLastPeer) {
  crash_all_nodes();
  for (const size_t index : {0, 1}) test_.get_node(index).restore_disk(old_disks_[index]);
  restart_nodes({0, 1, 3, 4});
  test_.world.run_for(60s);
  expect_no_quorum();
  restart_nodes({2});
  expect_entry();
}

TEST_F(RestartedCoordinators, ThreeCaughtUpPeersSuffice) {
  test_.get_node(2).crash();
  restart_nodes({0});
  test_.get_node(1).crash();
  expect_entry();
}

TEST_F(RestartedCoordinators, DamagedPeerCountsAsPresent) {
  crash_all_nodes();
  ASSERT_TRUE(test_.get_node(2).corrupt_disk(kCoordinatorFileName).has_value());
  restart_nodes({0, 1, 2, 3, 4});
  expect_entry();
}

TEST_F(RestartedCoordinators, EmptyDiskNeedsAForcedChangeThatLosesNothing) {
  crash_all_nodes();
  test_.get_node(2).wipe_disk();
  restart_nodes({0, 1, 2, 3, 4});
  expect_no_quorum();
  const std::vector<Address>& addresses = test_.cluster_file.coordinators;
  const Status status =
      test_.world.run(reader_.process, force_coordinators(reader_.transport, addresses, addresses));
  ASSERT_TRUE(status.is_ok());
  expect_entry();
}

TEST(SoleCoordinator, OldDiskAdoptsBeforeItVotesInALaterSet) {
  CoordinatorWorld test(1, 3, 1);
  ASSERT_TRUE(test.create_cluster().is_ok());
  const DiskImage old_disk = test.get_node(0).snapshot_disk();
  const CoordinatorWorld::Client writer = test.add_client();
  ClusterState state = *test.claim(writer);
  state.coordinators = test.identify_nodes({0, 1, 2});
  ASSERT_TRUE(test.write(writer, state).is_ok());
  test.world.run_for(100ms);
  test.world.get_network().partition({&writer.process}, {test.nodes[2]});
  ASSERT_TRUE(test.append(writer, 1).is_ok());
  for (Process* process : {&writer.process, test.nodes[0], test.nodes[1]}) process->crash();
  test.get_node(0).restore_disk(old_disk);
  test.get_node(0).restart();
  test.world.run_for(3s);

  const CoordinatorWorld::Client reader = test.add_client(test.get_addresses({2}));
  EXPECT_FALSE(test.read_entries(reader).is_ok());
  test.get_node(1).restart();
  test.world.run_for(3s);
  EXPECT_EQ(*test.read_entries(reader), std::vector<uint64_t>{1});
}

}  // namespace
}  // namespace cirrus::simulator
