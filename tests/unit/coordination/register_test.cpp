#include <gtest/gtest.h>

#include "roles/coordinator/register_replica.h"
#include "unit/coordination/coordinator_world.h"

namespace cirrus::simulator {
namespace {

using Entries = std::vector<uint64_t>;

TEST(RegisterCreation, NeedsEveryCoordinator) {
  CoordinatorWorld test(1, 3, 3);
  test.get_node(2).crash();
  const Status status = test.create_cluster();
  ASSERT_FALSE(status.is_ok());
  EXPECT_NE(status.get_error().message.find("host2"), std::string::npos);
  EXPECT_TRUE(test.claim(test.add_client()).has_error(ErrorCode::unavailable));

  test.get_node(2).restart();
  test.world.run_for(50ms);
  EXPECT_TRUE(test.create_cluster().is_ok());
}

TEST(RegisterCreation, RepetitionKeepsTheInstanceUntilTheClusterIsInUse) {
  CoordinatorWorld test(2, 3, 3);
  ASSERT_TRUE(test.create_cluster().is_ok());
  const auto client = test.add_client();
  const uint64_t instance_id = test.claim(client)->instance_id;
  ASSERT_TRUE(test.create_cluster().is_ok());

  ClusterState state = *test.claim(client);
  EXPECT_EQ(state.instance_id, instance_id);
  state.generations.push_back({.id = 7});
  ASSERT_TRUE(test.write(client, state).is_ok());
  EXPECT_TRUE(test.create_cluster().has_error(ErrorCode::cluster_already_exists));
}

TEST(RegisterCreation, WipedMajorityDoesNotCreateASecondCluster) {
  CoordinatorWorld test(3, 3, 3);
  ASSERT_TRUE(test.create_cluster().is_ok());
  for (const size_t index : {0, 1}) {
    test.get_node(index).crash();
    test.get_node(index).wipe_disk();
    test.get_node(index).restart();
  }
  test.world.run_for(1s);
  EXPECT_TRUE(test.create_cluster().has_error(ErrorCode::cluster_already_exists));
  EXPECT_FALSE(test.claim(test.add_client()).is_ok());
}

TEST(RegisterCreation, NoNodeJoinsAnInstanceThatAPowerLossUndoes) {
  for (Duration delay{}; delay < 30ms; delay += 500us) {
    CoordinatorWorld test(1, 4, 3);
    const CoordinatorWorld::Client client = test.add_client();
    test.world.start(client.process,
                     create_cluster(client.transport, test.cluster_file.coordinators, {}, {}));
    test.world.run_for(delay);
    for (const size_t index : {0, 1, 2}) test.get_node(index).stall_disk(3s);
    test.world.run_for(2s);
    client.process.crash();
    for (const size_t index : {0, 1, 2}) {
      test.get_node(index).lose_power();
      test.get_node(index).restart();
    }
    test.world.run_for(3s);
    ASSERT_TRUE(test.create_cluster().is_ok()) << delay.count();
    test.world.run_for(3s);
    ASSERT_TRUE(test.get_node(3).is_running()) << delay.count();
    EXPECT_EQ(test.read_replica(3).instance_id, test.read_replica(0).instance_id);
  }
}

class Register : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(test_.create_cluster().is_ok()); }

  // Commits entry 1 on nodes 0 and 1 only, lets `damage_disk` act on the stopped node 0, and then
  // offers a reader only nodes 0 and 2.
  void expect_no_stale_read(const std::function<void(Process&, const DiskImage&)>& damage_disk) {
    const DiskImage old_disk = test_.get_node(0).snapshot_disk();
    network_.partition({&writer_.process}, {&test_.get_node(2)});
    ASSERT_TRUE(test_.append(writer_, 1).is_ok());
    writer_.process.crash();

    test_.get_node(0).crash();
    damage_disk(test_.get_node(0), old_disk);
    test_.get_node(1).pause();
    test_.get_node(0).restart();
    test_.world.run_for(1s);
    EXPECT_FALSE(test_.read_entries(reader_).is_ok());

    test_.get_node(1).resume();
    test_.world.run_for(3s);
    const Result<Entries> entries = test_.read_entries(reader_);
    ASSERT_TRUE(entries.is_ok());
    EXPECT_EQ(*entries, Entries{1});
  }

  void expect_first_node_has_caught_up() {
    test_.get_node(1).crash();
    const Result<Entries> entries = test_.read_entries(test_.add_client());
    ASSERT_TRUE(entries.is_ok());
    EXPECT_EQ(*entries, Entries{1});
  }

  CoordinatorWorld test_{4, 6, 3};
  SimulatedNetwork& network_ = test_.world.get_network();
  CoordinatorWorld::Client writer_ = test_.add_client();
  CoordinatorWorld::Client reader_ = test_.add_client();
};

TEST_F(Register, ClaimEndsTheWritesOfAnEarlierClaimant) {
  ClusterState state = *test_.claim(writer_);
  ASSERT_TRUE(test_.claim(reader_).is_ok());
  EXPECT_GT(reader_.register_client.get_ballot(), writer_.register_client.get_ballot());
  get_entries(state) = {1};
  EXPECT_TRUE(test_.write(writer_, state).has_error(ErrorCode::ballot_superseded));
  EXPECT_EQ(*test_.read_entries(reader_), Entries{});
}

TEST_F(Register, AcknowledgedWriteSurvivesAPowerLossOfAllCoordinators) {
  for (Process* node : test_.nodes) node->get_device().slowdown = 100;
  ASSERT_TRUE(test_.append(writer_, 1).is_ok());
  for (Process* node : test_.nodes) node->lose_power(PowerLossModel{});
  for (Process* node : test_.nodes) node->restart();
  test_.world.run_for(3s);
  EXPECT_EQ(*test_.read_entries(reader_), Entries{1});
}

TEST_F(Register, ErrorNamesTheMissingCoordinators) {
  test_.get_node(0).crash();
  test_.get_node(2).pause();
  const std::string message = test_.claim(reader_).get_error().message;
  EXPECT_NE(message.find("host0"), std::string::npos) << message;
  EXPECT_NE(message.find("host2"), std::string::npos) << message;
}

TEST_F(Register, OldDiskCatchesUpBeforeItVotes) {
  expect_no_stale_read([](Process& node, const DiskImage& old) { node.restore_disk(old); });
  expect_first_node_has_caught_up();
}

TEST_F(Register, BitFlippedFileCatchesUpBeforeItVotes) {
  expect_no_stale_read([](Process& node, const DiskImage&) {
    ASSERT_TRUE(node.corrupt_disk(kCoordinatorFileName).has_value());
  });
  expect_first_node_has_caught_up();
}

TEST_F(Register, TruncatedFileCatchesUpBeforeItVotes) {
  expect_no_stale_read([](Process& node, const DiskImage&) {
    SimulatedFileSystem file_system(node.get_device());
    const auto file = file_system.open_file(kCoordinatorFileName, OpenMode::existing);
    ASSERT_TRUE((*file)->resize(20).is_ok());
  });
  expect_first_node_has_caught_up();
}

TEST_F(Register, EmptyDiskNeverVotesForItsPredecessor) {
  expect_no_stale_read([](Process& node, const DiskImage&) { node.wipe_disk(); });
  test_.get_node(1).crash();
  EXPECT_FALSE(test_.claim(reader_).is_ok());
}

TEST_F(Register, DamagedPeerDoesNotCountForAdoption) {
  const DiskImage old_disk = test_.get_node(0).snapshot_disk();
  network_.partition({&writer_.process}, {&test_.get_node(2)});
  ASSERT_TRUE(test_.append(writer_, 1).is_ok());
  writer_.process.crash();
  test_.get_node(0).crash();
  test_.get_node(1).crash();
  test_.get_node(0).restore_disk(old_disk);
  ASSERT_TRUE(test_.get_node(1).corrupt_disk(kCoordinatorFileName).has_value());
  // Node 1 cannot repair its file, so it stays visibly damaged.
  network_.partition({&test_.get_node(1)}, {&test_.get_node(2)});
  test_.get_node(0).restart();
  test_.get_node(1).restart();
  test_.world.run_for(3s);
  EXPECT_FALSE(test_.read_entries(reader_).is_ok());
}

// Node 0 votes, returns with an old disk, and adopts from peers that have not voted yet. Its
// forgotten vote must not complete the majority when node 1 votes afterwards.
TEST_F(Register, VoteOfARestartedCoordinatorDoesNotCount) {
  ClusterState state = *test_.claim(writer_);
  test_.world.run_for(50ms);
  const DiskImage old_disk = test_.get_node(0).snapshot_disk();
  network_.partition_one_way({&writer_.process}, {&test_.get_node(1), &test_.get_node(2)});
  get_entries(state) = {1};
  const auto write = test_.world.start(writer_.process, writer_.register_client.write(state));
  test_.world.run_for(50ms);
  ASSERT_EQ(test_.read_replica(0).state.value->state, state);

  test_.get_node(0).crash();
  test_.get_node(0).restore_disk(old_disk);
  test_.get_node(0).restart();
  test_.world.run_for(100ms);
  network_.heal_one_way({&writer_.process}, {&test_.get_node(1)});
  ASSERT_TRUE(test_.world.run_until([&] { return write.is_ready(); }));
  ASSERT_EQ(test_.read_replica(1).state.value->state, state);

  test_.get_node(1).crash();
  EXPECT_EQ(*test_.read_entries(reader_), Entries{});
  EXPECT_FALSE(write.get_value().is_ok());
}

TEST_F(Register, ChangeNeedsAMajorityOfTheOldCoordinators) {
  ClusterState state = *test_.claim(writer_);
  ASSERT_TRUE(test_.claim(reader_).is_ok());
  state.coordinators = test_.identify_nodes({3, 4, 5});
  EXPECT_TRUE(test_.write(writer_, state).has_error(ErrorCode::ballot_superseded));
}

TEST_F(Register, ChangeNeedsAMajorityOfTheNewCoordinators) {
  ClusterState state = *test_.claim(writer_);
  state.coordinators = test_.identify_nodes({3, 4, 5});
  test_.world.get_trace().add_observer([this](const TraceEvent& event) {
    if (event.name != "coordinator_change_prepared") return;
    network_.partition({&writer_.process}, {&test_.get_node(3), &test_.get_node(4)});
  });
  EXPECT_FALSE(test_.write(writer_, state).is_ok());

  // The next claimant finishes the change, after which the old coordinators are not needed.
  ASSERT_TRUE(test_.append(reader_, 1).is_ok());
  for (const size_t index : {0, 1, 2}) test_.get_node(index).crash();
  EXPECT_EQ(*test_.read_entries(reader_), Entries{1});
}

// Nodes 3 and 4 are a majority of the new set, but cannot vote: they have restarted without a
// connection to the coordinators, and node 5 is their second peer.
TEST_F(Register, ChangeToASetThatCannotVoteLeavesTheRegisterUsable) {
  ClusterState state = *test_.claim(writer_);
  state.coordinators = test_.identify_nodes({3, 4, 5});
  network_.partition({test_.nodes[0], test_.nodes[1], test_.nodes[2]},
                     {test_.nodes[3], test_.nodes[4]});
  for (const size_t index : {3, 4}) test_.get_node(index).restart();
  test_.world.run_for(50ms);
  test_.get_node(5).crash();
  EXPECT_FALSE(test_.write(writer_, state).is_ok());
  EXPECT_TRUE(test_.append(reader_, 1).is_ok());
}

// The membership changes after the reader has looked it up and before its claim arrives.
TEST_F(Register, ClaimThatReadsAnotherMembershipIsRepeated) {
  ASSERT_TRUE(test_.claim(reader_).is_ok());
  ClusterState state = *test_.claim(writer_);
  state.coordinators = test_.identify_nodes({3, 4, 5});
  for (const size_t index : {0, 1, 2}) {
    network_.delay_traffic(reader_.process, test_.get_node(index), 200ms);
  }
  const auto claim = test_.world.start(reader_.process, reader_.register_client.claim());
  test_.world.run_for(250ms);
  ASSERT_TRUE(test_.write(writer_, state).is_ok());
  ASSERT_TRUE(test_.world.run_until([&] { return claim.is_ready(); }));
  ASSERT_TRUE(claim.get_value().is_ok());

  get_entries(state) = {1};
  EXPECT_TRUE(test_.write(writer_, state).has_error(ErrorCode::ballot_superseded));
}

TEST_F(Register, OneFormerCoordinatorLeadsToTheCurrentOnes) {
  ClusterState state = *test_.claim(writer_);
  state.coordinators = test_.identify_nodes({3, 4, 5});
  get_entries(state) = {1};
  ASSERT_TRUE(test_.write(writer_, state).is_ok());
  test_.get_node(0).crash();
  test_.get_node(1).crash();
  EXPECT_EQ(*test_.read_entries(reader_), Entries{1});
}

// Node 0 can adopt from its former peers, but they know nothing of its votes in the later set.
TEST_F(Register, AdoptionFromAnEarlierSetAllowsNoVoteInALaterOne) {
  const DiskImage old_disk = test_.get_node(0).snapshot_disk();
  ClusterState state = *test_.claim(writer_);
  state.coordinators = test_.identify_nodes({0, 3, 4});
  ASSERT_TRUE(test_.write(writer_, state).is_ok());
  test_.world.run_for(50ms);
  network_.partition({&writer_.process}, {&test_.get_node(4)});
  ASSERT_TRUE(test_.append(writer_, 1).is_ok());
  writer_.process.crash();
  test_.get_node(0).crash();
  test_.get_node(0).restore_disk(old_disk);
  test_.get_node(3).pause();
  test_.get_node(0).restart();
  test_.world.run_for(3s);
  EXPECT_FALSE(test_.read_entries(reader_).is_ok());
  test_.get_node(3).resume();
  test_.world.run_for(3s);
  EXPECT_EQ(*test_.read_entries(reader_), Entries{1});
}

// The recovery that would finish the change may need the logs of that very node.
TEST_F(Register, EmptyNodeJoinsDuringAnUnfinishedChange) {
  ClusterState state = *test_.claim(writer_);
  state.coordinators = test_.identify_nodes({3, 4, 5});
  bool has_joined = false;
  test_.world.get_trace().add_observer([&](const TraceEvent& event) {
    has_joined |= event.name == "cluster_joined";
    if (event.name != "coordinator_change_prepared") return;
    network_.partition({&writer_.process}, {&test_.get_node(3), &test_.get_node(4)});
  });
  ASSERT_FALSE(test_.write(writer_, state).is_ok());
  ASSERT_TRUE(test_.read_replica(0).state.value->is_joint());
  test_.get_node(5).crash();
  test_.get_node(5).wipe_disk();
  test_.get_node(5).restart();
  EXPECT_TRUE(test_.world.run_until([&] { return has_joined; }, 1s));
}

TEST_F(Register, ForcedChangeContinuesFromTheSurvivor) {
  ASSERT_TRUE(test_.append(writer_, 1).is_ok());
  test_.world.run_for(50ms);
  test_.get_node(0).crash();
  test_.get_node(1).crash();
  ASSERT_FALSE(test_.claim(reader_).is_ok());

  const Status status = test_.world.run(
      reader_.process, force_coordinators(reader_.transport, test_.cluster_file.coordinators,
                                          test_.get_addresses({2, 3, 4})));
  ASSERT_TRUE(status.is_ok());
  ASSERT_TRUE(test_.append(reader_, 2).is_ok());
  EXPECT_EQ(*test_.read_entries(reader_), (Entries{1, 2}));
}

Task<> restart_after(Process& node, Duration delay) {
  co_await sleep_for(delay);
  node.restart();
}

TEST_F(Register, ForcedChangeWaitsForANodeThatStarts) {
  ASSERT_TRUE(test_.append(writer_, 1).is_ok());
  test_.world.run_for(50ms);
  for (const size_t index : {0, 1, 4}) test_.get_node(index).crash();
  reader_.process.spawn(restart_after(test_.get_node(4), 3s));

  const Status status = test_.world.run(
      reader_.process, force_coordinators(reader_.transport, test_.cluster_file.coordinators,
                                          test_.get_addresses({2, 3, 4})));
  ASSERT_TRUE(status.is_ok());
  EXPECT_EQ(*test_.read_entries(reader_), (Entries{1}));
}

// Five coordinators and a spare node, none of which runs in the process that formatted its disk.
class MissedChange : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(test_.create_cluster().is_ok());
    for (Process* node : test_.nodes) node->restart();
    test_.world.run_for(1s);
  }

  void separate_from_nodes(Process& node) {
    ProcessList peers = test_.nodes;
    std::erase(peers, &node);
    peers.push_back(&writer_.process);
    test_.world.get_network().partition({&node}, peers);
  }

  // Node 5 replaces node 4. Then two members fail for good, and the partition ends.
  void expect_majority_of_the_other_three() {
    ClusterState state = *test_.claim(writer_);
    state.coordinators = test_.identify_nodes({0, 1, 2, 3, 5});
    get_entries(state) = {1};
    ASSERT_TRUE(test_.write(writer_, state).is_ok());
    for (Process* process : {&writer_.process, test_.nodes[0], test_.nodes[1]}) process->crash();
    test_.world.get_network().heal();
    const Result<Entries> entries = test_.read_entries(test_.add_client());
    ASSERT_TRUE(entries.is_ok()) << entries.get_error().to_string();
    EXPECT_EQ(*entries, Entries{1});
  }

  CoordinatorWorld test_{5, 6, 5};
  CoordinatorWorld::Client writer_ = test_.add_client();
};

TEST_F(MissedChange, MemberOfBothSetsVotes) {
  separate_from_nodes(test_.get_node(2));
  expect_majority_of_the_other_three();
}

TEST_F(MissedChange, AddedMemberVotes) {
  separate_from_nodes(test_.get_node(5));
  expect_majority_of_the_other_three();
}

TEST_F(MissedChange, NewNodeThatHasNeverReachedACoordinatorVotes) {
  Process& node = test_.get_node(5);
  separate_from_nodes(node);
  node.crash();
  node.wipe_disk();
  node.restart();
  test_.world.run_for(50ms);
  expect_majority_of_the_other_three();
}

TEST(RegisterReplica, DamageIsReportedUntilTheAdoptionFromTheCurrentSet) {
  const VoterSet earlier_set{{.id = 1}, {.id = 2}, {.id = 3}};
  const VoterSet current_set{{.id = 1}, {.id = 4}, {.id = 5}};
  const RegisterState state{.value = RegisterValue{.membership = {.coordinators = current_set},
                                                   .state = {.coordinators = current_set}}};
  coordinator::RegisterReplica replica(1, std::nullopt, false);
  replica.adopt(earlier_set, state);
  EXPECT_TRUE(replica.is_damaged());
  replica.adopt(current_set, state);
  EXPECT_FALSE(replica.is_damaged());
}

TEST(RegisterReplica, LearnsOnlyNewerValuesAndKeepsAHigherPromise) {
  const VoterSet voters{{.id = 1}, {.id = 2}, {.id = 3}};
  const auto make_value = [&](WriteStamp stamp) {
    return RegisterValue{stamp, {.coordinators = voters}, {.coordinators = voters}};
  };
  coordinator::RegisterReplica replica(1, RegisterState{}, /*is_new_node=*/true);
  ASSERT_TRUE(replica.write({3, 100}, make_value({3, 1})));
  ASSERT_TRUE(replica.claim({7, 200}));
  ASSERT_FALSE(replica.write({3, 100}, make_value({3, 2})));

  const int64_t change_count = replica.get_change_count();
  EXPECT_TRUE(replica.learn(make_value({3, 2})));
  EXPECT_GT(replica.get_change_count(), change_count);
  EXPECT_FALSE(replica.learn(make_value({3, 2})));
  EXPECT_FALSE(replica.learn(make_value({3, 1})));
  EXPECT_EQ(replica.get_stamp(), (WriteStamp{3, 2}));
  EXPECT_EQ(replica.get_state().promise, (Ballot{7, 200}));

  EXPECT_TRUE(replica.learn(make_value({9, 1})));
  EXPECT_EQ(replica.get_stamp(), (WriteStamp{9, 1}));
  EXPECT_EQ(replica.get_state().promise.number, 9U);
}

TEST(RegisterState, AdoptedPromiseOfTwoClaimantsMatchesNeither) {
  RegisterState state{.promise = {7, 100}};
  EXPECT_FALSE(state.merge({.promise = {7, 100}}));
  EXPECT_FALSE(state.merge({.promise = {6, 200}}));
  EXPECT_TRUE(state.merge({.promise = {7, 200}}));
  EXPECT_EQ(state.promise, (Ballot{7, 0}));
}

}  // namespace
}  // namespace cirrus::simulator
