// A machine that stays slower than its peers, in one resource.

#include "roles/controller/controller.h"
#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr int64_t kLowBytesPerSecond = 500'000;

ClusterOptions make_options() {
  ClusterOptions options{.machines = std::vector<MachineLayout>(4, {kStatelessOnly})};
  options.machines.insert(options.machines.end(), 4, {kLogOnly});
  options.machines.insert(options.machines.end(), 3, {kStorageOnly});
  options.world.network.min_latency = 800us;
  options.world.network.max_latency = 1200us;
  return options;
}

class SlowMachine : public ClusterFixture {
 protected:
  SlowMachine() { start_cluster(make_options()); }

  void expect_one_move(const Process& node, RoleKind role, size_t expected_recovery_count) {
    get_world().run_for(20s);
    EXPECT_TRUE(has_role(node, role));
    EXPECT_TRUE(run_transactions_until([&] { return !has_role(node, role); }, 40s));
    get_world().run_for(120s);
    EXPECT_FALSE(has_role(node, role));
    EXPECT_EQ(recovery_count, expected_recovery_count);
    check_acknowledged_commits();
  }
};

TEST_F(SlowMachine, SequencerLeavesASlowCpu) {
  Process& node = cluster->find_role(RoleKind::sequencer);
  node.set_cpu_slowdown(3);
  expect_one_move(node, RoleKind::sequencer, 1);
}

TEST_F(SlowMachine, ReadVersionProxyLeavesASlowCpuWithoutARecovery) {
  Process& node = cluster->find_role(RoleKind::read_version_proxy);
  node.set_cpu_slowdown(3);
  expect_one_move(node, RoleKind::read_version_proxy, 0);
}

TEST_F(SlowMachine, LogLeavesASlowDisk) {
  for (Process* node : cluster->get_nodes()) node->get_device().slowdown = 5;
  Process& node = cluster->find_role(RoleKind::log);
  node.get_device().slowdown *= 3;
  expect_one_move(node, RoleKind::log, 1);
}

TEST_F(SlowMachine, LogLeavesASlowNetwork) {
  const Process& node = cluster->find_role(RoleKind::log);
  for (const Process* peer : cluster->get_nodes()) get_network().delay_traffic(node, *peer, 4ms);
  const Duration slow_latency = run_transactions(1s);
  expect_one_move(node, RoleKind::log, 1);
  EXPECT_LT(run_transactions(1s), slow_latency - 4ms);
}

TEST_F(SlowMachine, RolesLeaveAnIdleLinkWithLowBandwidth) {
  for (const RoleKind role : {RoleKind::controller, RoleKind::log}) {
    const Process& node = cluster->find_role(role);
    get_network().limit_bandwidth(node, kLowBytesPerSecond);
    get_world().run_for(4s);
    EXPECT_FALSE(has_role(node, role)) << get_role_name(role);
    get_network().heal();
    run_transactions(1s);
  }
  check_acknowledged_commits();
}

TEST_F(SlowMachine, EquallyLowBandwidthMovesNoRole) {
  get_world().run_for(3s);
  const Process& controller = cluster->find_role(RoleKind::controller);
  for (const Process* node : cluster->get_nodes()) {
    get_network().limit_bandwidth(*node, kLowBytesPerSecond);
  }
  get_world().run_for(30s);
  EXPECT_TRUE(has_role(controller, RoleKind::controller));
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(SlowMachine, RecoveryAvoidsASlowLinkOnceAResetNodeReturns) {
  const Process& node = cluster->find_role(RoleKind::log);
  for (const Process* peer : cluster->get_nodes()) get_network().delay_traffic(node, *peer, 300ms);
  run_transactions(5s);
  ASSERT_FALSE(has_role(node, RoleKind::log));
  recovery_count = 0;
  get_network().reset_connections(cluster->find_role(RoleKind::log));
  EXPECT_LT(run_transactions(5s), 500ms);
  EXPECT_EQ(recovery_count, 1);
}

using BrieflySlowMachine = ClusterFixture;

// The node is slow for longer than slow_machine_period, and fast again before its move is due.
TEST_F(BrieflySlowMachine, KeepsItsRoles) {
  ClusterOptions options = make_options();
  options.roles.controller->placement_improvement_delay = 30s;
  start_cluster(options);
  Process& node = cluster->find_role(RoleKind::sequencer);
  node.set_cpu_slowdown(3);
  get_world().run_for(40s);
  node.set_cpu_slowdown(1);
  get_world().run_for(90s);
  EXPECT_EQ(recovery_count, 0);
}

}  // namespace
}  // namespace cirrus::simulator
