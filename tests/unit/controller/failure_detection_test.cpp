// How soon a silent role is replaced, and which delays must cause no recovery.

#include "roles/controller/failure_detection/failure_timeout.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class FailureTimeoutTest : public testing::Test {
 protected:
  ControllerOptions options_;
  controller::FailureTimeout timeout_{options_};
};

TEST_F(FailureTimeoutTest, GrowsWithTheUsualRoundTrip) {
  EXPECT_EQ(timeout_.get_timeout(0s), options_.min_failure_timeout);
  for (int index = 0; index < 2000; ++index) timeout_.record_round_trip(10ms, 0s);
  EXPECT_GT(timeout_.get_timeout(0s), 300ms);
  EXPECT_LT(timeout_.get_timeout(0s), 400ms);
}

TEST_F(FailureTimeoutTest, OneStallAtMostDoublesItAndIsForgotten) {
  timeout_.record_round_trip(800ms, 0s);
  EXPECT_EQ(timeout_.get_timeout(0s), 2 * options_.min_failure_timeout);
  EXPECT_LT(timeout_.get_timeout(options_.failure_timeout_half_life), 140ms);
}

TEST_F(FailureTimeoutTest, IgnoresAnOutage) {
  timeout_.record_round_trip(5s, 0s);
  EXPECT_EQ(timeout_.get_timeout(0s), options_.min_failure_timeout);
}

TEST_F(FailureTimeoutTest, HasAnUpperBound) {
  EXPECT_EQ(timeout_.get_timeout(0s, 10'000'000), options_.max_failure_timeout);
  for (int index = 0; index < 100; ++index) timeout_.record_false_alarm(0s);
  EXPECT_EQ(timeout_.get_timeout(0s), options_.max_failure_timeout);
}

using FailureDetection = ClusterFixture;

constexpr Duration kMaxOutage = 250ms;
constexpr RoleKind kTransactionPathRoles[] = {RoleKind::log, RoleKind::sequencer,
                                              RoleKind::commit_proxy, RoleKind::resolver,
                                              RoleKind::read_version_proxy};

// Every kind of role has a node of its own, and the controller a machine.
ClusterOptions make_separate_role_options() {
  ClusterOptions options{.machines = std::vector<MachineLayout>(9, {kStatelessOnly}),
                         .configuration = {.commit_proxy_count = 3, .resolver_count = 2}};
  options.machines.insert(options.machines.end(), 5, {kLogOnly, kStorageOnly});
  return options;
}

TEST_F(FailureDetection, PausedOrIsolatedRoleIsReplacedQuickly) {
  for (const RoleKind role : kTransactionPathRoles) {
    for (const bool is_paused : {true, false}) {
      SCOPED_TRACE(fmt::format("{}, is_paused {}", get_role_name(role), is_paused));
      start_cluster(make_separate_role_options());
      Process& node = *cluster->find_roles(role).back();
      is_paused ? node.pause() : get_network().partition({&node}, get_world().get_processes());
      EXPECT_LT(run_transactions(2s), kMaxOutage);
      EXPECT_EQ(recovery_count, role == RoleKind::read_version_proxy ? 0 : 1);
      check_acknowledged_commits();
    }
  }
}

TEST_F(FailureDetection, CutOrSlowLinkCostsNoMoreThanAPause) {
  for (const auto& [sender, receiver] : {std::pair(RoleKind::commit_proxy, RoleKind::log),
                                         std::pair(RoleKind::commit_proxy, RoleKind::sequencer),
                                         std::pair(RoleKind::sequencer, RoleKind::resolver),
                                         std::pair(RoleKind::read_version_proxy, RoleKind::log)}) {
    for (const Duration delay : {Duration(300ms), Duration(1h)}) {
      SCOPED_TRACE(fmt::format("{} to {}, {} s", get_role_name(sender), get_role_name(receiver),
                               to_seconds(delay)));
      start_cluster(make_separate_role_options());
      const Process& peer = *cluster->find_roles(receiver).back();
      for (const Process* node : cluster->find_roles(sender))
        get_network().delay_traffic(*node, peer, delay);
      EXPECT_LT(run_transactions(2s), kMaxOutage);
      EXPECT_EQ(recovery_count, sender == RoleKind::read_version_proxy ? 0 : 1);
    }
  }
}

// Models a queue that fills: the delay grows by 10 ms every 20 ms, up to 600 ms.
TEST_F(FailureDetection, GraduallySlowerLinkDoesNotRaiseTheTimeoutAheadOfItsDelay) {
  start_cluster(make_separate_role_options());
  run_transactions(3s);
  Process& log = *cluster->find_roles(RoleKind::log).back();
  for (int step = 1; step <= 60; ++step) {
    get_world().call_after(step * 20ms, [this, &log, step] {
      for (const Process* peer : get_other_nodes({&log})) {
        get_network().delay_traffic(log, *peer, step * 10ms);
      }
    });
  }
  // The delay reaches kMaxOutage after 500 ms.
  EXPECT_TRUE(get_world().run_until([&] { return recovery_count > 0; }, 500ms));
  run_transactions(2s);
  EXPECT_EQ(recovery_count, 1);
  check_acknowledged_commits();
}

// One of two proxies shares the sequencer's node. The client draws a proxy anew every 256 commits,
// so it soon uses the other one.
TEST_F(FailureDetection, CutBetweenTheSecondProxyAndTheSequencerIsFoundQuickly) {
  for (const Duration delay : {Duration(300ms), Duration(1h)}) {
    ClusterOptions options = make_separate_role_options();
    options.configuration.commit_proxy_count = 2;
    start_cluster(options);
    const Process& sequencer = cluster->find_role(RoleKind::sequencer);
    const Process& proxy = *cluster->find_roles(RoleKind::commit_proxy).back();
    ASSERT_NE(&proxy, &sequencer);
    get_network().delay_traffic(proxy, sequencer, delay);
    for (int round = 0; round < 30 && recovery_count == 0; ++round) {
      EXPECT_LT(run_transactions(2s), kMaxOutage);
    }
    EXPECT_EQ(recovery_count, 1);
  }
}

// The recovery begins while the first log still counts as alive, and may recruit its node.
TEST_F(FailureDetection, SecondLogCrashesJustBeforeTheFailureTimeout) {
  start_cluster({.machines = std::vector<MachineLayout>(5, {kAnyRole})});
  ProcessList logs = cluster->find_roles(RoleKind::log);
  std::erase(logs, &cluster->find_role(RoleKind::controller));
  logs[0]->lose_power();
  get_world().run_for(100ms);
  ASSERT_EQ(recovery_count, 0);
  logs[1]->crash();
  EXPECT_TRUE(get_world().run_until([&] { return recovery_count > 0; }, 600ms));
  run_transactions(1s);
  EXPECT_EQ(fetch_status().controller->recovery.attempt_count, 2);
  check_acknowledged_commits();
}

TEST_F(FailureDetection, RoleOnTheControllersNodeIsReplacedQuickly) {
  ClusterOptions options = make_separate_role_options();
  options.configuration.commit_proxy_count = 9;
  start_cluster(options);
  Process& controller = cluster->find_role(RoleKind::controller);
  ASSERT_TRUE(has_role(controller, RoleKind::commit_proxy));
  controller.pause();
  EXPECT_TRUE(get_world().run_until([&] { return recovery_count > 0; }, kMaxOutage));
  controller.resume();
  EXPECT_LT(run_transactions(2s), kMaxOutage);
  EXPECT_EQ(recovery_count, 1);
}

TEST_F(FailureDetection, MachineWithTheControllerAndALogIsReplacedQuickly) {
  for (const Duration delay : {Duration(200ms), Duration(1h)}) {
    start_cluster({.configuration = {.log_group_count = 2}});
    const ProcessList nodes = cluster->get_machine(cluster->find_role(RoleKind::controller)).nodes;
    ASSERT_TRUE(has_role(*nodes[1], RoleKind::log));
    for (const Process* peer : get_other_nodes(nodes)) {
      for (const Process* node : nodes) get_network().delay_traffic(*node, *peer, delay);
    }
    EXPECT_LT(run_transactions(2s), kMaxOutage);
    check_acknowledged_commits();
  }
}

TEST_F(FailureDetection, PausedStorageNodeHardlyDelaysReads) {
  start_cluster();
  for (Process* node : cluster->find_roles(RoleKind::storage)) {
    node->pause();
    EXPECT_LT(run_transactions(3s), 100ms);
    node->resume();
    get_world().run_for(1s);
  }
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(FailureDetection, PauseOfTheWholeClusterCausesNoRecovery) {
  start_cluster({.machines = std::vector<MachineLayout>(5, {kAnyRole}),
                 .configuration = {.commit_proxy_count = 5}});
  ASSERT_TRUE(has_role(cluster->find_role(RoleKind::controller), RoleKind::commit_proxy));
  for (int round = 0; round < 10; ++round) {
    for (Process* node : cluster->get_nodes()) node->pause();
    get_world().call_after(500ms, [&] {
      for (Process* node : cluster->get_nodes()) node->resume();
    });
    run_transactions(1s);
  }
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(FailureDetection, BriefPauseOfLogsWithoutSparesCausesNoRecovery) {
  for (const size_t paused_count : {1, 2}) {
    ClusterOptions options{.machines = std::vector<MachineLayout>(3, {kStatelessOnly})};
    options.machines.insert(options.machines.end(), 3, {kLogOnly, kStorageOnly});
    start_cluster(options);
    ProcessList logs = cluster->find_roles(RoleKind::log);
    logs.resize(paused_count);
    for (Process* log : logs) {
      log->pause();
      get_world().call_after(600ms, [log] { log->resume(); });
    }
    EXPECT_LT(run_transactions(2s), 700ms);
    EXPECT_EQ(recovery_count, 0);
  }
}

TEST_F(FailureDetection, RepeatedBriefPausesStopCausingRecoveries) {
  start_cluster();
  for (int round = 0; round < 8; ++round) {
    Process& log = find_worker(RoleKind::log);
    log.pause();
    get_world().call_after(400ms, [&] { log.resume(); });
    run_transactions(2s);
  }
  EXPECT_GE(recovery_count, 1);
  EXPECT_LE(recovery_count, 2);
}

// Each pause is a little longer than the previous one, and the last exceed the initial timeout.
TEST_F(FailureDetection, PausesOfOtherNodesRaiseTheTimeoutAtOnce) {
  start_cluster(make_separate_role_options());
  const ProcessList logs = cluster->find_roles(RoleKind::log);
  Duration pause = 100ms;
  for (size_t round = 0; round < 6; ++round, pause += 20ms) {
    Process& log = *logs[round % logs.size()];
    log.pause();
    get_world().call_after(pause, [&] { log.resume(); });
    run_transactions(pause + 100ms);
  }
  EXPECT_EQ(recovery_count, 0);
}

// The controller's own probes see no delay.
TEST_F(FailureDetection, RepeatedBriefCutsStopCausingRecoveries) {
  start_cluster();
  for (int round = 0; round < 8; ++round) {
    get_network().partition({&cluster->find_role(RoleKind::commit_proxy)},
                            {&cluster->find_role(RoleKind::log)});
    get_world().call_after(350ms, [&] { get_network().heal(); });
    run_transactions(2s);
  }
  EXPECT_GE(recovery_count, 1);
  EXPECT_LE(recovery_count, 2);
}

// Round trips of 8 ms raise the failure timeout to about 320 ms, which is that of a busy fleet.
class NoisyNetwork : public ClusterFixture {
 protected:
  void start_noisy_cluster() {
    ClusterOptions options = make_separate_role_options();
    options.world.network = {.min_latency = 3ms, .max_latency = 5ms};
    start_cluster(options);
    run_transactions(20s);
    recovery_count = 0;
  }

  // The messages that the commit proxies send to one log during `duration` arrive after `delay`.
  void delay_link(Duration delay, Duration duration) {
    const Process* log = cluster->find_roles(RoleKind::log).back();
    for (const Process* proxy : cluster->find_roles(RoleKind::commit_proxy)) {
      get_network().delay_traffic(*proxy, *log, delay);
    }
    get_world().call_after(duration, [this] { get_network().heal(); });
  }
};

TEST_F(NoisyNetwork, LinkThatIsSilentOnceCausesNoRecovery) {
  start_noisy_cluster();
  for (int round = 0; round < 3; ++round) {
    delay_link(480ms, 30ms);
    EXPECT_LT(run_transactions(12s), 1s);
  }
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(NoisyNetwork, LinkThatIsSilentRepeatedlyCausesARecovery) {
  start_noisy_cluster();
  for (int round = 0; round < 2; ++round) {
    delay_link(480ms, 30ms);
    run_transactions(2s);
    EXPECT_EQ(recovery_count, round);
  }
}

TEST_F(NoisyNetwork, CutOffReadVersionProxyMovesAfterTheFirstCheck) {
  start_noisy_cluster();
  Process& proxy = cluster->find_role(RoleKind::read_version_proxy);
  Process& sequencer = cluster->find_role(RoleKind::sequencer);
  ASSERT_NE(&proxy, &sequencer);
  get_network().partition({&proxy}, {&sequencer});
  run_transactions(2s);
  EXPECT_FALSE(has_role(proxy, RoleKind::read_version_proxy));
  get_network().heal();
  // The one second check of these 10 s is still available.
  delay_link(480ms, 30ms);
  run_transactions(2s);
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(NoisyNetwork, CutLinkIsReplacedAfterTheSecondCheck) {
  start_noisy_cluster();
  delay_link(1h, 1h);
  EXPECT_LT(run_transactions(5s), 1200ms);
  EXPECT_EQ(recovery_count, 1);
  check_acknowledged_commits();
}

Task<Status> write_large_values(Transaction& transaction) {
  for (int index = 0; index < 40; ++index) {
    transaction.set(fmt::format("large/{}", index), Bytes(100'000, 'x'));
  }
  co_return Status();
}

// The socket accepts the whole record at once, so the connection looks idle while it drains.
TEST_F(FailureDetection, LargeCommitInTheSocketBuffersCausesNoRecovery) {
  ClusterOptions options;
  options.world.network.bytes_per_second = 10 * kMebibyte;
  options.world.network.socket_buffer_bytes = 6 * kMebibyte;
  start_cluster(options);
  Database& database = cluster->get_database();
  EXPECT_TRUE(
      cluster->run(run_transaction(database, database.get_default_tenant(), write_large_values))
          .is_ok());
  run_transactions(2s);
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(FailureDetection, JitteryNetworkCausesNoRecovery) {
  ClusterOptions options;
  options.world.network = {.min_latency = 1ms,
                           .max_latency = 3ms,
                           .spike_probability = 0.02,
                           .max_spike_latency = 100ms};
  start_cluster(options);
  run_transactions(120s);
  EXPECT_EQ(recovery_count, 0);
}

}  // namespace
}  // namespace cirrus::simulator
