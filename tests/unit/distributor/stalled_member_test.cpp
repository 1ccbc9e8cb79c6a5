#include <gtest/gtest-spi.h>

#include "cluster/status/cluster_status.h"
#include "roles/distributor/distributor.h"
#include "roles/log/log_options.h"
#include "roles/storage/storage_options.h"
#include "runtime/disk_space.h"
#include "simulator/checks/copy_invariants.h"
#include "simulator/engines/forwarding_engine.h"
#include "unit/distributor/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// Writes about 100 kB/s.
Task<> overwrite_row(Database& database) {
  while (true) {
    static_cast<void>(
        co_await write_key(database, Bytes(kDefaultTenantName), "load", Bytes(10'000, 'v')));
    co_await sleep_for(100ms);
  }
}

// Storage members that run without durable progress, under the default timeouts.
class StalledMember : public testing::Test {
 protected:
  static constexpr uint64_t kRowCount = 200;

  // Zone `index` has `node_counts[index]` storage nodes.
  void start_cluster(const std::vector<size_t>& node_counts) {
    for (const size_t count : node_counts) options.machines.emplace_back(count, kStorageOnly);
    options.roles.distributor->failure_timeout = DistributorOptions().failure_timeout;
    options.tap = &tap;
    cluster.emplace(1, options);
    for (uint64_t index = 0; index < kRowCount; ++index) {
      ASSERT_EQ(describe(cluster->set_value(encode_big_endian(index), make_value(index))), "ok");
    }
    // The first generation retires, so that a new member cannot replay the whole stream.
    cluster->find_role(RoleKind::sequencer).restart();
    run_for(90s);
    ASSERT_EQ(describe(cluster->wait_until_fully_replicated()), "ok");
  }

  void TearDown() override {
    for (uint64_t index = 0; index < kRowCount; ++index) {
      ASSERT_TRUE(*cluster->get_value(encode_big_endian(index)) == make_value(index)) << index;
    }
    EXPECT_EQ(violations.get_messages(), std::vector<std::string>());
  }

  Bytes make_value(uint64_t index) const { return Random(index).draw_bytes(value_bytes); }
  void run_for(Duration duration) { cluster->get_world().run_for(duration); }
  Metadata get_metadata() { return *cluster->inspect_with_metadata().metadata; }
  SimulatedNetwork& get_network() { return cluster->get_world().get_network(); }
  Process& add_spare() { return *cluster->add_machine({kStorageOnly}).nodes.front(); }

  ProcessList list_members(ptrdiff_t team_index = 0) {
    const Metadata metadata = get_metadata();
    ProcessList nodes;
    for (const TeamMember& member :
         std::next(metadata.get_teams().begin(), team_index)->second.members) {
      nodes.push_back(&cluster->get_process(member.node.address));
    }
    return nodes;
  }

  bool is_holding_logs(const Process& node) {
    const Metadata metadata = get_metadata();
    for (const auto& [id, team] : metadata.get_teams()) {
      for (const TeamMember& member : team.members) {
        if (member.node.address == node.get_address()) return !member.is_released();
      }
    }
    return false;
  }

  testing::AssertionResult has_problem(const Process& node, std::string_view cause) {
    const ClusterStatus status =
        cluster->run(fetch_cluster_status(cluster->get_transport(), cluster->get_cluster_file()));
    const std::string prefix = fmt::format("Node {} {}", node.get_address().to_string(), cause);
    const bool is_listed = std::ranges::any_of(
        status.problems, [&](const std::string& problem) { return problem.starts_with(prefix); });
    return testing::AssertionResult(is_listed) << testing::PrintToString(status.problems);
  }

  void expect_problem(const Process& node, std::string_view cause) {
    EXPECT_TRUE(has_problem(node, cause));
  }

  void expect_full_replication() {
    EXPECT_EQ(describe(cluster->wait_until_fully_replicated(120s)), "ok");
    EXPECT_EQ(describe(compare_replicas(*cluster)), "ok");
  }

  void forbid_membership_changes() {
    cluster->get_world().get_trace().add_observer([](const TraceEvent& event) {
      EXPECT_NE(event.name, "storage_joined_team");
      EXPECT_EQ(event.message.find("(released)"), std::string::npos);
    });
  }

  static void fill_disk(Process& node) { node.get_device().capacity_bytes = 1; }
  static void free_disk(Process& node) {
    node.get_device().capacity_bytes = DiskDevice::kDefaultCapacityBytes;
  }

  // Adds a spare whose file system then blocks all writes, but still reports its free space.
  Process& add_frozen_spare() {
    Process& node = add_spare();
    run_for(5s);
    node.get_device().is_control_lane_exempt_from_stalls = true;
    node.stall_disk(1h);
    return node;
  }

  // Each flush ends the process, which SimulatedCluster then restarts.
  static void fail_flushes(Process& node) {
    node.get_device().should_fail_sync = [](const std::string& path) {
      return path.starts_with("storage/engine-") && std::ranges::count(path, '/') == 2;
    };
  }

  // Replaces a member by a spare that reaches neither of the others.
  Process& start_isolated_joiner() {
    const ProcessList members = list_members();
    members.front()->lose_power();
    Process& joiner = add_spare();
    get_network().partition({&joiner}, members);
    run_for(35s);
    EXPECT_TRUE(is_holding_logs(joiner));
    return joiner;
  }

  // Replaces a member. Each spare needs about `copy_duration` for its copy.
  Process& start_slow_joiner(Duration copy_duration) {
    value_bytes = 5000;
    StorageOptions& storage = *options.roles.storage;
    storage.checkpoint_chunk_bytes = 2000;
    storage.min_transfer_bytes_per_second = kRowCount * value_bytes / (copy_duration / 1s);
    storage.max_transfer_bytes_per_second = storage.min_transfer_bytes_per_second;
    start_cluster({1, 1, 1});
    list_members().front()->lose_power();
    run_for(35s);
    Process& joiner = add_spare();
    run_for(2s);
    EXPECT_TRUE(is_holding_logs(joiner));
    return joiner;
  }

  void restart_repeatedly(Process& node, int restart_count, Duration uptime) {
    for (int index = 0; index < restart_count; ++index) {
      node.restart();
      run_for(uptime);
    }
  }

  bool is_member(const Process& node) { return std::ranges::count(list_members(), &node) > 0; }

  size_t value_bytes = 500;
  ClusterOptions options = make_cluster_options(0);
  MessageTap tap;
  Violations violations;
  CopyInvariants invariants{tap, options, violations};
  std::optional<SimulatedCluster> cluster;
};

TEST_F(StalledMember, RestartLoopEndsInAReplacement) {
  start_cluster({1, 1, 1, 1});
  Process& node = *list_members().front();
  fail_flushes(node);
  // The delays of the restarts are random, so the replacement may be complete before 60 s.
  const Duration start_time = cluster->get_world().get_time();
  const auto get_elapsed_time = [&] { return cluster->get_world().get_time() - start_time; };
  bool was_reported = false;
  while (get_elapsed_time() < 60s) {
    was_reported |= static_cast<bool>(has_problem(node, "restarts repeatedly"));
    run_for(std::clamp<Duration>(60s - get_elapsed_time(), 0s, 1s));
  }
  EXPECT_TRUE(was_reported);
  EXPECT_TRUE(has_problem(node, "restarts repeatedly") || !is_member(node));
  run_for(120s - get_elapsed_time());
  EXPECT_EQ(std::ranges::count(list_members(), &node), 0);
  expect_full_replication();
}

TEST_F(StalledMember, RestartLoopWithFlushesEndsInAReplacement) {
  start_cluster({1, 1, 1, 1});
  Process& node = *list_members().front();
  restart_repeatedly(node, 30, 3s);
  EXPECT_FALSE(is_member(node));
  expect_full_replication();
}

TEST_F(StalledMember, MemberThatCatchesUpAfterEachRestartStays) {
  start_cluster({1, 1, 1, 1});
  forbid_membership_changes();
  Process& node = *list_members().front();
  restart_repeatedly(node, 10, 10s);
  restart_repeatedly(node, 5, 2s);
  run_for(90s);
  expect_full_replication();
}

TEST_F(StalledMember, MemberWithAGrowingLagIsReplaced) {
  options.roles.log->max_batch_bytes = 1000;
  start_cluster({1, 1, 1, 1});
  Process& node = *list_members().front();
  cluster->get_client().spawn(overwrite_row(cluster->get_database()));
  get_network().limit_bandwidth(node, 60'000);
  run_for(300s);
  EXPECT_FALSE(is_member(node));
}

TEST_F(StalledMember, JoinerThatRestartsBeforeEachCompletionIsReplaced) {
  Process& joiner = start_slow_joiner(80s);
  add_spare();
  restart_repeatedly(joiner, 6, 65s);
  EXPECT_FALSE(is_member(joiner));
  expect_full_replication();
}

TEST_F(StalledMember, JoinerThatRepeatsTheSameChunksIsReplaced) {
  Process& joiner = start_slow_joiner(20s);
  const ProcessList members = list_members();
  add_spare();
  for (int reset_count = 0; reset_count < 60; ++reset_count) {
    for (const Process* member : members) get_network().reset_connections(joiner, member);
    run_for(3s);
  }
  EXPECT_FALSE(is_member(joiner));
  expect_full_replication();
}

TEST_F(StalledMember, JoinerThatFailsEachVerificationIsReplaced) {
  Process& joiner = start_slow_joiner(10s);
  joiner.get_device().choose_read_fault = [](const std::string& path) {
    return path.starts_with("storage/engine-") ? ReadFault::flipped_bit : ReadFault::none;
  };
  add_spare();
  expect_full_replication();
  EXPECT_FALSE(is_member(joiner));
}

// Between its checkpoints, the joiner tries to replay the logs into an empty copy.
TEST_F(StalledMember, FailedReplayDoesNotResetTheFailedVerifications) {
  Process& joiner = start_slow_joiner(10s);
  joiner.get_device().choose_read_fault = [](const std::string& path) {
    return path.starts_with("storage/engine-") ? ReadFault::flipped_bit : ReadFault::none;
  };
  const auto replay_count = std::make_shared<size_t>(0);
  cluster->get_world().get_trace().add_observer([replay_count](const TraceEvent& event) {
    *replay_count += event.name == "storage_trimmed" ? 1 : 0;
  });
  // Three attempts take 32 s, and the stall counts from the end of the third.
  run_for(45s);
  ASSERT_GT(*replay_count, 0);
  for (const auto& [id, report] : cluster->inspect().reports) {
    if (report.node.address != joiner.get_address()) continue;
    EXPECT_GT(report.storage.value().rebuild_stall, 10s);
    return;
  }
  FAIL() << "the joiner does not report";
}

TEST_F(StalledMember, JoinerWithABrieflyFullDiskStays) {
  Process& joiner = start_slow_joiner(70s);
  forbid_membership_changes();
  add_spare();
  run_for(50s);
  fill_disk(joiner);
  run_for(8s);
  free_disk(joiner);
  expect_full_replication();
  EXPECT_TRUE(is_member(joiner));
}

TEST_F(StalledMember, JoinerWithoutSpaceForItsCopyIsReplaced) {
  Process& joiner = start_slow_joiner(10s);
  DiskDevice& device = joiner.get_device();
  device.is_capacity_hidden = true;
  device.image.remove(kBallastFileName);
  device.capacity_bytes = device.image.get_used_bytes() + kRowCount * value_bytes / 4;
  add_spare();
  expect_full_replication();
  EXPECT_FALSE(is_member(joiner));
}

TEST_F(StalledMember, ThirdSpareReplacesAStalledJoiner) {
  start_cluster({1, 1, 1});
  const ProcessList members = list_members();
  const ProcessList joiners{&start_isolated_joiner(), &add_spare()};
  get_network().partition(joiners, members);
  run_for(100s);
  ASSERT_TRUE(is_member(*joiners[0]) && is_member(*joiners[1]));
  get_network().partition(joiners, {&add_spare()});
  expect_full_replication();
}

TEST_F(StalledMember, FullDiskIsReleasedAndReturnsWithFreeSpace) {
  start_cluster({1, 1, 1});
  Process& node = *list_members().front();
  fill_disk(node);
  run_for(160s);
  EXPECT_FALSE(is_holding_logs(node));
  expect_problem(node, "flushes nothing");
  free_disk(node);
  expect_full_replication();
}

// Behaves like RocksDB when its MANIFEST is the first file to lack space.
class StoppingEngine final : public ForwardingEngine {
 public:
  using ForwardingEngine::ForwardingEngine;
  Status write(MutationSpan batch) override {
    const Status status = ForwardingEngine::write(batch);
    return status.has_error(ErrorCode::disk_full) ? Status(Error{kEngineStopped, {}}) : status;
  }
};

TEST_F(StalledMember, EngineThatCannotReopenIsReleased) {
  options.engine = EngineKind::rocksdb;
  options.wrap_engine = [](std::shared_ptr<Engine> engine) {
    return std::make_shared<StoppingEngine>(std::move(engine));
  };
  start_cluster({1, 1, 1});
  Process& node = *list_members().front();
  node.get_device().is_capacity_hidden = true;
  fill_disk(node);
  run_for(200s);
  EXPECT_FALSE(is_holding_logs(node));
  free_disk(node);
  expect_full_replication();
}

TEST_F(StalledMember, FullSourceDoesNotStallTheJoiner) {
  value_bytes = 50'000;
  start_cluster({1, 1, 1});
  const ProcessList members = list_members();
  members.front()->lose_power();
  run_for(28s);
  for (Process* node : members) fill_disk(*node);
  Process& joiner = add_spare();
  get_network().limit_bandwidth(joiner, 300'000);
  run_for(10s);
  ASSERT_TRUE(is_holding_logs(joiner));
  for (Process* node : members) free_disk(*node);
  run_for(15s);
  for (const auto& [id, report] : cluster->inspect().reports) {
    if (report.node.address != joiner.get_address()) continue;
    EXPECT_FALSE(report.storage->has_complete_copy);
    EXPECT_LT(report.storage->rebuild_stall, 5s);
  }
  expect_full_replication();
}

TEST_F(StalledMember, TwoFullDisksAreNotReleased) {
  start_cluster({1, 1, 1});
  forbid_membership_changes();
  const ProcessList members = list_members();
  fill_disk(*members[0]);
  fill_disk(*members[1]);
  run_for(200s);
  expect_problem(*members[0], "flushes nothing");
  for (Process* node : members) free_disk(*node);
  expect_full_replication();
}

TEST_F(StalledMember, IsolatedJoinerIsReplaced) {
  start_cluster({1, 1, 1});
  Process& joiner = start_isolated_joiner();
  get_network().partition({&joiner}, {&add_spare()});
  expect_full_replication();
  EXPECT_EQ(std::ranges::count(list_members(), &joiner), 0);
}

// The joiner may copy the spare, so either can remain in the team.
TEST_F(StalledMember, JoinerThatReachesOnlyASpareBlocksNoRepair) {
  start_cluster({1, 1, 1});
  start_isolated_joiner();
  add_spare();
  expect_full_replication();
}

TEST_F(StalledMember, IsolatedJoinerWithoutASpareStaysReleasedUntilItConnects) {
  start_cluster({1, 1, 1});
  Process& joiner = start_isolated_joiner();
  run_for(120s);
  for (int sample_count = 0; sample_count < 10; ++sample_count) {
    run_for(10s);
    ASSERT_FALSE(is_holding_logs(joiner));
  }
  expect_problem(joiner, "fails to copy");
  get_network().heal();
  expect_full_replication();
}

TEST_F(StalledMember, EvacuationAvoidsAnIsolatedDestination) {
  start_cluster({3, 3, 3});
  ASSERT_EQ(get_metadata().get_teams().size(), 3);
  const TeamId source = get_metadata().get_teams().begin()->first;
  Process& isolated_node = *list_members(1).front();
  for (const ptrdiff_t team_index : {0, 1, 2}) {
    ProcessList peers = list_members(team_index);
    std::erase(peers, &isolated_node);
    get_network().partition({&isolated_node}, peers);
  }
  list_members(0).front()->lose_power();
  run_for(75s);
  expect_problem(isolated_node, "fails to fetch");
  run_for(30s);
  EXPECT_EQ(get_metadata().find_team(source), nullptr);
}

TEST_F(StalledMember, DestinationThatReachesOnlyItsTeammatesCompletesAnEvacuation) {
  start_cluster({2, 2, 2});
  const ProcessList destinations = list_members(1);
  get_network().partition({destinations[0], destinations[1]}, list_members(0));
  list_members(0).front()->lose_power();
  run_for(150s);
  EXPECT_EQ(list_members(0), destinations);
}

// The new distributor does not know that the running moves are an evacuation.
TEST_F(StalledMember, EvacuationEndsIfTheMemberReturnsUnderANewDistributor) {
  start_cluster({2, 2, 2});
  const ProcessList members = list_members();
  bool has_move_started = false;
  members.front()->lose_power();
  run_for(32s);
  const Metadata metadata = get_metadata();
  for (const auto entry : metadata.get_shards())
    has_move_started |= entry.value.destination != kNoTeam;
  ASSERT_TRUE(has_move_started);
  cluster->find_role(RoleKind::distributor).restart();
  members.front()->restart();
  run_for(60s);
  EXPECT_EQ(list_members(), members);
  expect_full_replication();
}

TEST_F(StalledMember, JoinerThatReachesNoLogIsReplaced) {
  start_cluster({1, 1, 1});
  Process& joiner = add_spare();
  run_for(5s);
  for (const auto& [id, report] : cluster->inspect().reports) {
    if (!report.capabilities.log) continue;
    get_network().partition({&joiner}, {&cluster->get_process(report.node.address)});
  }
  list_members().front()->lose_power();
  run_for(45s);
  expect_problem(joiner, "fails to copy");
  add_spare();
  expect_full_replication();
}

TEST_F(StalledMember, JoinerWithAFrozenDiskJoinsNoFurtherTeam) {
  start_cluster({1, 1, 1});
  Process& joiner = add_frozen_spare();
  list_members().front()->lose_power();
  run_for(70s);
  expect_problem(joiner, "fails to copy");
  add_spare();
  ASSERT_EQ(describe(cluster->wait_until_fully_replicated(120s)), "ok");
  run_for(5s);
  ASSERT_FALSE(is_member(joiner));
  expect_problem(joiner, "fails to copy");

  add_spare();
  add_spare();
  run_for(30s);
  EXPECT_FALSE(is_holding_logs(joiner));
}

TEST_F(StalledMember, FoundingMemberWithAFrozenDiskIsReleased) {
  start_cluster({1, 1, 1});
  Process& node = add_frozen_spare();
  add_spare();
  add_spare();
  run_for(25s);
  ASSERT_TRUE(is_holding_logs(node));
  expect_problem(node, "fails to copy");
  run_for(60s);
  EXPECT_FALSE(is_holding_logs(node));
  expect_full_replication();
}

// Only a rebuild shows whether the fault of the spare has ended.
TEST_F(StalledMember, StalledSpareThatJoinsAgainIsReleasedAndLaterRepairsItsTeam) {
  start_cluster({1, 1, 1});
  Process& joiner = start_isolated_joiner();
  get_network().partition({&joiner}, {&add_spare()});
  expect_full_replication();
  run_for(5s);
  ASSERT_FALSE(is_member(joiner));

  list_members().front()->lose_power();
  run_for(35s);
  ASSERT_TRUE(is_member(joiner));
  run_for(90s);
  EXPECT_FALSE(is_holding_logs(joiner));
  get_network().heal();
  expect_full_replication();
}

class SpareKnownIssue : public StalledMember {};

// An idle spare writes nothing.
TEST_F(SpareKnownIssue, FrozenDiskIsNotReportedUntilTheSpareJoinsATeam) {
  start_cluster({1, 1, 1});
  Process& node = add_frozen_spare();
  run_for(120s);
  EXPECT_NONFATAL_FAILURE(expect_problem(node, ""), "has_problem");
}

TEST_F(StalledMember, EvacuationEndsIfTheDistributorCannotReachADestination) {
  start_cluster({2, 2, 2});
  const ProcessList destinations = list_members(1);
  get_network().partition({&cluster->find_role(RoleKind::distributor)}, {destinations.front()});
  list_members(0).front()->lose_power();
  run_for(60s);
  EXPECT_EQ(list_members(0), destinations);
}

TEST_F(StalledMember, TrimmedCopyMakesSpaceForItsRebuild) {
  value_bytes = 50'000;
  options.roles.distributor->reboot_trim_hold_timeout = 10s;
  options.roles.distributor->min_split_bytes = DistributorOptions().min_split_bytes;
  start_cluster({1, 1, 1});
  Process& node = *list_members().front();
  node.crash();
  run_for(20s);
  cluster->find_role(RoleKind::sequencer).restart();
  run_for(60s);
  DiskDevice& device = node.get_device();
  device.capacity_bytes = device.image.get_used_bytes() + kRowCount * value_bytes * 3 / 4;
  node.restart();
  run_for(10s);
  expect_full_replication();
}

TEST_F(StalledMember, IdleClusterChangesNoTeam) {
  start_cluster({1, 1, 1, 1});
  forbid_membership_changes();
  run_for(300s);
}

TEST_F(StalledMember, RestartLoopOfAllMembersChangesNoTeam) {
  start_cluster({1, 1, 1, 1});
  forbid_membership_changes();
  const ProcessList members = list_members();
  for (Process* node : members) fail_flushes(*node);
  run_for(180s);
  for (Process* node : members) {
    EXPECT_GT(node->get_start_count(), 5);
    node->get_device().should_fail_sync = nullptr;
  }
  run_for(60s);
  expect_full_replication();
}

TEST_F(StalledMember, FullDisksOfAllMembersReleaseNone) {
  start_cluster({1, 1, 1});
  forbid_membership_changes();
  const ProcessList members = list_members();
  for (Process* node : members) fill_disk(*node);
  run_for(200s);
  for (Process* node : members) {
    free_disk(*node);
    run_for(20s);
  }
  expect_full_replication();
}

TEST_F(StalledMember, SlowRebuildIsNotInterrupted) {
  options.roles.storage->checkpoint_chunk_bytes = 512;
  options.roles.storage->min_transfer_bytes_per_second = 600;
  options.roles.storage->max_transfer_bytes_per_second = 600;
  start_cluster({1, 1, 1, 1});
  list_members().front()->lose_power();
  run_for(35s);
  forbid_membership_changes();
  add_spare();
  run_for(120s);
  ASSERT_EQ(list_members().size(), 4);
  EXPECT_EQ(describe(cluster->wait_until_fully_replicated(600s)), "ok");
}

}  // namespace
}  // namespace cirrus::simulator
