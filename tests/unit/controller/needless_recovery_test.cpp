// Which observations end a working generation, and how often.

#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

class ImprovementBudget : public ClusterFixture {
 protected:
  // Every role shares its node with a storage replica, so each further node is a less busy one.
  void SetUp() override {
    start_cluster({.machines = std::vector(5, MachineLayout{kAnyRole})});
    get_world().run_for(60s);
  }

  // Returns the number of recoveries that follow.
  size_t add_log_node() {
    recovery_count = 0;
    cluster->add_machine({kLogOnly});
    run_transactions(10s);
    return recovery_count;
  }
};

TEST_F(ImprovementBudget, PermitsOneRecoveryInTenMinutes) {
  EXPECT_EQ(add_log_node(), 1);
  EXPECT_EQ(add_log_node(), 0);
  get_world().run_for(570s);
  EXPECT_EQ(recovery_count, 0);
  get_world().run_for(30s);
  EXPECT_EQ(recovery_count, 1);
}

TEST_F(ImprovementBudget, WaitingImprovementJoinsTheNextRecovery) {
  ASSERT_EQ(add_log_node(), 1);
  ASSERT_EQ(add_log_node(), 0);
  ASSERT_TRUE(configure({.commit_proxy_count = 2}).is_ok());
  run_transactions(2s);
  EXPECT_EQ(recovery_count, 1);
  EXPECT_TRUE(has_role(*cluster->get_machines().back().nodes.front(), RoleKind::log));
}

TEST_F(ImprovementBudget, IsNotRenewedByAnElection) {
  ASSERT_EQ(add_log_node(), 1);
  cluster->find_role(RoleKind::controller).crash();
  run_transactions(5s);
  EXPECT_EQ(add_log_node(), 0);
}

// The script `no_fault` adds only machines with storage.
TEST_F(ImprovementBudget, CoversStatelessAndLogMachinesInAnyOrder) {
  for (uint64_t seed = 0; seed < 8; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.machines = std::vector(5, MachineLayout{kAnyRole})}, seed);
    get_world().run_for(60s);
    recovery_count = 0;
    for (int index = 0; index < 3; ++index) {
      cluster->add_machine({(seed >> index) % 2 == 0 ? kStatelessOnly : kLogOnly});
      run_transactions(8s);
    }
    EXPECT_EQ(recovery_count, 1);
  }
}

class ProxyLink : public ClusterFixture {
 protected:
  void SetUp() override {
    ClusterOptions options{.machines = std::vector<MachineLayout>(5, {kStatelessOnly})};
    options.machines.resize(9, {kLogOnly});
    options.machines.resize(12, {kStorageOnly});
    start_cluster(std::move(options));
  }
};

TEST_F(ProxyLink, ReadVersionProxyWithoutTheSequencerIsReplacedWithoutARecovery) {
  for (int index = 0; index < 3; ++index) {
    Process& proxy = cluster->find_role(RoleKind::read_version_proxy);
    Process& sequencer = cluster->find_role(RoleKind::sequencer);
    ASSERT_NE(&proxy, &sequencer);
    get_network().partition({&proxy}, {&sequencer});
    EXPECT_LT(run_transactions(12s), 1s);
    EXPECT_FALSE(has_role(proxy, RoleKind::read_version_proxy));
    get_network().heal();
  }
  EXPECT_EQ(recovery_count, 0);
}

class LostControllerPing : public ProxyLink {
 protected:
  // Cuts the controller off from a node with `role`, and a read version proxy from the sequencer.
  // Commits need neither link.
  void cut_links_briefly(RoleKind role) {
    Process& controller = cluster->find_role(RoleKind::controller);
    Process& node = find_worker(role);
    Process& proxy = cluster->find_role(RoleKind::read_version_proxy);
    Process& sequencer = cluster->find_role(RoleKind::sequencer);
    ASSERT_EQ((std::set{&controller, &sequencer, &proxy}.size()), 3);
    get_network().partition({&controller}, {&node});
    get_network().partition({&proxy}, {&sequencer});
    get_world().run_for(700ms);
    get_network().heal();
    run_transactions(5s);
    EXPECT_FALSE(has_role(proxy, RoleKind::read_version_proxy));
  }
};

TEST_F(LostControllerPing, SequencerThatTheLogsReachIsNotSilent) {
  cut_links_briefly(RoleKind::sequencer);
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(LostControllerPing, LogThatTheSequencerReachesIsNotSilent) {
  cut_links_briefly(RoleKind::log);
  EXPECT_EQ(recovery_count, 0);
}

}  // namespace
}  // namespace cirrus::simulator
