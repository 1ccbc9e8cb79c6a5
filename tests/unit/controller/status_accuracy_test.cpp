#include "simulator/cluster/message_tap.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class StatusAccuracy : public ClusterFixture {
 protected:
  // The cluster refers to `tap_`.
  void TearDown() override { cluster.reset(); }

  void start_cluster_with_separate_roles() {
    ClusterOptions options{.machines = std::vector<MachineLayout>(9, {kStatelessOnly})};
    options.machines.insert(options.machines.end(), 3, MachineLayout{kLogOnly});
    options.machines.insert(options.machines.end(), 4, MachineLayout{kStorageOnly});
    options.configuration.read_version_proxy_count = 2;
    options.tap = &tap_;
    start_cluster(options);
  }

  RecoveryStatus fetch_recovery() { return fetch_status().controller.value().recovery; }

  // Leaves the coordinators with a majority, and the recovery without a log.
  ProcessList stop_logs() {
    const ProcessList logs = cluster->find_roles(RoleKind::log);
    for (Process* log : logs) log->crash();
    return logs;
  }

  MessageTap tap_;
};

TEST_F(StatusAccuracy, RecoveryDurationIncludesEarlierControllers) {
  start_cluster_with_separate_roles();
  size_t election_count = 0;
  get_world().get_trace().add_observer([&](const TraceEvent& event) {
    election_count += event.name == "controller_elected" ? 1 : 0;
  });
  const ProcessList logs = stop_logs();
  get_world().run_for(1s);
  const std::string first_reason = fetch_recovery().reason;
  get_world().run_for(64s);
  ASSERT_GE(election_count, 2);
  EXPECT_NEAR(to_seconds(fetch_recovery().duration), 65, 1);
  EXPECT_EQ(fetch_recovery().reason, first_reason);

  for (Process* log : logs) log->restart();
  ASSERT_TRUE(get_world().run_until([&] { return recovery_count > 0; }, 60s));
  EXPECT_GE(fetch_recovery().duration, 65s);

  run_transactions(30s);
  cluster->find_role(RoleKind::controller).crash();
  run_transactions(3s);
  EXPECT_LT(fetch_recovery().duration, 3s);
}

TEST_F(StatusAccuracy, RecoveryDurationIgnoresATermBeforeThePublishedGeneration) {
  start_cluster_with_separate_roles();
  Process& first_controller = cluster->find_role(RoleKind::controller);
  const ProcessList logs = stop_logs();
  get_world().run_for(10s);
  get_network().isolate({&first_controller});
  for (Process* log : logs) log->restart();
  run_transactions(60s);
  stop_logs();
  get_world().run_for(500ms);
  get_network().heal();
  // A blocked controller may resign once for the returning node, whose term can begin 0.5 s later.
  constexpr Duration kPollInterval = 40ms;
  Duration time_without_controller{};
  for (int count = 0; count < 50;) {
    get_world().run_for(kPollInterval);
    const ClusterStatus status = fetch_status();
    if (status.controller.has_value()) {
      ASSERT_LT(status.controller->recovery.duration, 60s);
      ++count;
    } else {
      ASSERT_LE(time_without_controller, 500ms);
      time_without_controller += kPollInterval;
    }
  }
}

TEST_F(StatusAccuracy, ListsEveryRunningNodeWithoutAController) {
  start_cluster_with_separate_roles();
  Process& spare = *cluster->add_machine({kStorageOnly}).nodes.front();
  run_transactions(1s);
  const ProcessList coordinators = cluster->find_roles(RoleKind::coordinator);
  for (Process* node : std::span(coordinators).subspan(1)) node->crash();
  get_world().run_for(5s);

  const ClusterStatus status = fetch_status();
  ASSERT_FALSE(status.controller.has_value());
  std::set<Address> live_addresses;
  for (const ObservedNode& node : status.nodes) {
    if (node.is_alive) live_addresses.insert(node.report.node.address);
  }
  EXPECT_TRUE(live_addresses.contains(spare.get_address()));
  for (const Process* node : cluster->get_nodes()) {
    EXPECT_EQ(live_addresses.contains(node->get_address()), node->is_running()) << node->get_name();
  }
}

TEST_F(StatusAccuracy, IsAvailableWhileOneProxyIsUnreachable) {
  start_cluster_with_separate_roles();
  get_network().partition({&cluster->get_client()}, {&find_worker(RoleKind::read_version_proxy)});
  run_transactions(3s);
  for (int count = 0; count < 20; ++count) ASSERT_TRUE(fetch_status().is_available) << count;
}

TEST_F(StatusAccuracy, IsAvailableWhileReadVersionsAreSlow) {
  start_cluster_with_separate_roles();
  const Process& controller = cluster->find_role(RoleKind::controller);
  ASSERT_TRUE(fetch_status().is_available);
  for (const Process* proxy : cluster->find_roles(RoleKind::read_version_proxy)) {
    ASSERT_NE(proxy, &controller);
    get_network().delay_traffic(*proxy, cluster->get_client(), 1200ms);
  }
  EXPECT_TRUE(fetch_status().is_available);
}

TEST_F(StatusAccuracy, IsAvailableIfARecoveryPassesBeforeTheProbe) {
  start_cluster_with_separate_roles();
  Process* sequencer = &find_worker(RoleKind::sequencer);
  get_network().delay_traffic(cluster->find_role(RoleKind::controller), cluster->get_client(),
                              400ms);
  tap_.subscribe<ControllerStatusRequest>(TapPoint::request_received, [&](const auto&) {
    if (sequencer != nullptr) std::exchange(sequencer, nullptr)->crash();
  });
  EXPECT_TRUE(fetch_status().is_available);
  EXPECT_EQ(recovery_count, 1);
}

TEST_F(StatusAccuracy, IsAvailableUntilAGenerationFailsDuringABlockedClaim) {
  start_cluster_with_separate_roles();
  for (Process* node : cluster->find_roles(RoleKind::coordinator)) node->stall_disk(60s);
  Process& commit_proxy = find_worker(RoleKind::commit_proxy);
  cluster->find_role(RoleKind::controller).crash();
  EXPECT_LT(run_transactions(3s), 1s);
  const ClusterStatus status = fetch_status();
  ASSERT_EQ(status.controller.value().recovery.phase, RecoveryPhase::claim);
  EXPECT_TRUE(status.is_available);
  EXPECT_FALSE(status.is_fully_replicated);

  commit_proxy.crash();
  get_world().run_for(2s);
  EXPECT_FALSE(fetch_status().is_available);
}

}  // namespace
}  // namespace cirrus::simulator
