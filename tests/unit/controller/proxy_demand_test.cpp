#include "roles/controller/controller.h"
#include "roles/controller/placement/placement.h"
#include "unit/controller/cluster_fixture.h"
#include "unit/controller/registry_fixture.h"

namespace cirrus::controller {
namespace {

class ProxyDemandTest : public RegistryFixture {
 protected:
  using Counts = std::pair<uint32_t, uint32_t>;  // Read version proxies and commit proxies.

  void add_stateless_nodes(uint32_t machine_count) {
    add_nodes(6, kStateless);
    reports[1].roles = {{RoleKind::read_version_proxy, 1000}, {RoleKind::commit_proxy, 1001}};
    for (auto& [id, report] : reports) {
      report.node.address.host = fmt::format("10.0.1.{}", id % machine_count);
      registry.open_session(report);
    }
  }

  // The rates are in packets per second.
  Counts run_load(uint64_t read_version_rate, uint64_t commit_rate, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      reports[1].roles[0].packet_count += read_version_rate / 10;
      reports[1].roles[1].packet_count += commit_rate / 10;
      run_for(100ms);
    }
    const RoleCounts counts = Placement(registry, configuration, 0).get_role_counts();
    return {counts.read_version_proxies, counts.commit_proxies};
  }

  // The node of the commit proxy uses `core_count` cores.
  RoleCounts run_cpu_load(double core_count, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      reports[1].cpu_time += from_seconds(core_count / 10);
      run_for(100ms);
    }
    return Placement(registry, configuration, 0).get_role_counts();
  }

  ClusterConfiguration configuration;
};

TEST_F(ProxyDemandTest, CountsFollowASustainedLoadUpToTheMachineCount) {
  add_stateless_nodes(6);
  EXPECT_EQ(run_load(100'000, 50'000, 500ms), Counts(1, 1));
  EXPECT_EQ(run_load(2500, 500, 20s), Counts(1, 1));
  EXPECT_EQ(run_load(12'500, 3000, 20s), Counts(4, 1));
  EXPECT_EQ(run_load(100'000, 50'000, 4s), Counts(5, 1));
  EXPECT_EQ(run_load(100'000, 50'000, 10s), Counts(4, 2));
}

TEST_F(ProxyDemandTest, CountsFallOnlyAfterTheRetention) {
  add_stateless_nodes(6);
  for (int cycle = 0; cycle < 4; ++cycle) {
    EXPECT_EQ(run_load(12'500, 0, 5s), Counts(4, 1));
    EXPECT_EQ(run_load(0, 0, options.proxy_retention / 2), Counts(4, 1));
  }
  EXPECT_EQ(run_load(0, 0, options.proxy_retention), Counts(2, 1));
  EXPECT_EQ(run_load(0, 0, options.proxy_retention), Counts(1, 1));
}

TEST_F(ProxyDemandTest, OneMachineGetsNoFurtherProxies) {
  add_stateless_nodes(1);
  EXPECT_EQ(run_load(100'000, 50'000, 20s), Counts(1, 1));
}

TEST_F(ProxyDemandTest, ConfiguredCountsIgnoreTheLoad) {
  add_stateless_nodes(6);
  configuration = {.commit_proxy_count = 1, .read_version_proxy_count = 2};
  EXPECT_EQ(run_load(100'000, 50'000, 20s), Counts(2, 1));
}

TEST_F(ProxyDemandTest, CpuTimeSeparatesTheSequencerAndThenAddsProxiesOnOneMachine) {
  add_stateless_nodes(1);
  EXPECT_FALSE(run_cpu_load(0.6, 20s).has_sequencer_node);
  const RoleCounts counts = run_cpu_load(1, 3s);
  EXPECT_TRUE(counts.has_sequencer_node);
  EXPECT_EQ(counts.commit_proxies, 1);
  EXPECT_EQ(run_cpu_load(1.5, 3s).commit_proxies, 2);
  EXPECT_EQ(run_cpu_load(9, 3s).commit_proxies, 3);
  EXPECT_TRUE(run_cpu_load(0, options.proxy_retention / 2).has_sequencer_node);
  EXPECT_FALSE(run_cpu_load(0, 5 * options.proxy_retention).has_sequencer_node);
}

TEST_F(ProxyDemandTest, PollingForHotKeysIsNoCpuLoad) {
  add_stateless_nodes(1);
  reports[1].is_polling = true;
  EXPECT_FALSE(run_cpu_load(1, 20s).has_sequencer_node);
}

TEST_F(ProxyDemandTest, HandshakesAreNoCpuLoad) {
  add_stateless_nodes(1);
  for (int step = 0; step < 100; ++step) {
    reports[1].background_cpu_time += 100ms;
    ASSERT_FALSE(run_cpu_load(2, 100ms).has_sequencer_node);
  }
}

TEST_F(ProxyDemandTest, ANewControllerKeepsTheCounts) {
  add_stateless_nodes(6);
  ClusterView view;
  view.read_version_proxies.resize(3);
  view.transaction_roles.commit_proxies.resize(2);
  registry.adopt_proxy_counts(view);
  EXPECT_EQ(run_load(0, 0, 20s), Counts(3, 2));
  disconnect_node(6);
  EXPECT_EQ(run_load(0, 0, 1s), Counts(3, 2));
}

using BusyCommitNode = simulator::ClusterFixture;

TEST_F(BusyCommitNode, SequencerLeavesWithTheLoadAndReturnsAfterIt) {
  simulator::ClusterOptions options{.configuration = {.commit_proxy_count = 1}};
  options.roles.controller->commit_node_core_count = 0.001;
  options.roles.controller->proxy_retention = 10s;
  start_cluster(options);
  const auto is_apart = [&] {
    return is_sequencer_apart(cluster->inspect().view->transaction_roles);
  };
  ASSERT_FALSE(is_apart());
  for (const Duration end_time = get_world().get_time() + 10s; get_world().get_time() < end_time;) {
    ASSERT_TRUE(cluster->set_value("key", "value").is_ok());
  }
  EXPECT_TRUE(is_apart());
  EXPECT_EQ(recovery_count, 1);
  get_world().run_for(60s);
  EXPECT_FALSE(is_apart());
  EXPECT_EQ(recovery_count, 2);
}

}  // namespace
}  // namespace cirrus::controller
