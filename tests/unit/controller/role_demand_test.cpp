#include "cluster/coalescing_counter.h"
#include "roles/controller/controller.h"
#include "roles/controller/placement/placement.h"
#include "roles/log/log_options.h"
#include "unit/controller/cluster_fixture.h"
#include "unit/controller/registry_fixture.h"

namespace cirrus::controller {
namespace {

class RoleDemandTest : public RegistryFixture {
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

TEST_F(RoleDemandTest, CountsFollowASustainedLoadUpToTheMachineCount) {
  add_stateless_nodes(6);
  EXPECT_EQ(run_load(100'000, 50'000, 500ms), Counts(1, 1));
  EXPECT_EQ(run_load(2500, 500, 20s), Counts(1, 1));
  EXPECT_EQ(run_load(12'500, 3000, 20s), Counts(4, 1));
  EXPECT_EQ(run_load(100'000, 50'000, 4s), Counts(5, 1));
  EXPECT_EQ(run_load(100'000, 50'000, 10s), Counts(4, 2));
}

TEST_F(RoleDemandTest, RecoveryAdoptsALoadThatIsNotYetSustained) {
  add_stateless_nodes(6);
  EXPECT_EQ(run_load(0, 50'000, 1500ms), Counts(1, 1));
  registry.get_role_demand().adopt_excess_load();
  EXPECT_EQ(run_load(0, 50'000, 2s), Counts(1, 1));
  registry.get_role_demand().adopt_excess_load();
  EXPECT_EQ(run_load(0, 0, 1s), Counts(1, 2));
}

TEST_F(RoleDemandTest, LateReportsDoNotInterruptASustainedLoad) {
  add_nodes(26, kStateless);
  add_stateless_nodes(32);
  Counts counts;
  for (int cycle = 0; cycle < 3; ++cycle) {
    run_load(0, 15'000, 2s);
    run_load(0, 0, 1s);
    counts = run_load(0, 30'000, 1s);
  }
  EXPECT_GE(counts.second, 4);
}

TEST_F(RoleDemandTest, BurstsWithALowMeanAddNoProxy) {
  add_stateless_nodes(6);
  for (int cycle = 0; cycle < 20; ++cycle) {
    run_load(0, 7000, 1s);
    ASSERT_EQ(run_load(0, 0, 1s), Counts(1, 1));
  }
}

// Returns the packet count after 1 s, in which each connection has `read_count` socket reads.
uint64_t count_proxy_packets(uint64_t connection_count, int read_count,
                             uint64_t transactions_per_read) {
  CoalescingCounter counter;
  uint64_t packet_count = 0;
  for (int read = 0; read < read_count; ++read) {
    for (uint64_t connection_id = 0; connection_id < connection_count; ++connection_id) {
      ++packet_count;
      for (uint64_t index = 0; index < transactions_per_read; ++index) {
        counter.record_arrival(connection_id, packet_count, Instant(1000ms * read / read_count));
        counter.record_transactions(connection_id, 1);
      }
    }
  }
  return packet_count + counter.get_hidden_packet_count();
}

TEST(ProxyPackets, LateReadsDoNotLowerTheCount) {
  EXPECT_EQ(count_proxy_packets(2000, 10, 1), 20'000);
  EXPECT_EQ(count_proxy_packets(2000, 2, 5), 20'000);
  EXPECT_EQ(count_proxy_packets(2000, 1, 10), 20'000);
  EXPECT_EQ(count_proxy_packets(2000, 1, 30), 40'000);
}

TEST(ProxyPackets, BusyConnectionsCountOnlyTheirReads) {
  EXPECT_EQ(count_proxy_packets(8, 200, 100), 1600);
  EXPECT_EQ(count_proxy_packets(100, 25, 2), 2500);
}

TEST(ProxyPackets, OtherNodesAddNone) {
  CoalescingCounter counter;
  counter.record_arrival(1, 0, Instant());
  counter.record_transactions(1, 10);
  EXPECT_EQ(counter.get_hidden_packet_count(), 0);
}

TEST_F(RoleDemandTest, CountsFallOnlyAfterTheRetention) {
  add_stateless_nodes(6);
  for (int cycle = 0; cycle < 4; ++cycle) {
    EXPECT_EQ(run_load(12'500, 0, 5s), Counts(4, 1));
    EXPECT_EQ(run_load(0, 0, options.demand_retention / 2), Counts(4, 1));
  }
  EXPECT_EQ(run_load(0, 0, options.demand_retention), Counts(2, 1));
  EXPECT_EQ(run_load(0, 0, options.demand_retention), Counts(1, 1));
}

TEST_F(RoleDemandTest, OneMachineGetsNoFurtherProxies) {
  add_stateless_nodes(1);
  EXPECT_EQ(run_load(100'000, 50'000, 20s), Counts(1, 1));
}

TEST_F(RoleDemandTest, ConfiguredCountsIgnoreTheLoad) {
  add_stateless_nodes(6);
  configuration = {.commit_proxy_count = 1, .read_version_proxy_count = 2};
  EXPECT_EQ(run_load(100'000, 50'000, 20s), Counts(2, 1));
}

TEST_F(RoleDemandTest, CpuTimeSeparatesTheSequencerAndThenAddsProxiesOnOneMachine) {
  add_stateless_nodes(1);
  EXPECT_FALSE(run_cpu_load(0.6, 20s).has_sequencer_node);
  const RoleCounts counts = run_cpu_load(1, 3s);
  EXPECT_TRUE(counts.has_sequencer_node);
  EXPECT_EQ(counts.commit_proxies, 1);
  EXPECT_EQ(run_cpu_load(1.5, 3s).commit_proxies, 2);
  EXPECT_EQ(run_cpu_load(9, 3s).commit_proxies, 3);
  EXPECT_TRUE(run_cpu_load(0, options.demand_retention / 2).has_sequencer_node);
  EXPECT_FALSE(run_cpu_load(0, 5 * options.demand_retention).has_sequencer_node);
}

TEST_F(RoleDemandTest, PollingForHotKeysIsNoCpuLoad) {
  add_stateless_nodes(1);
  reports[1].is_polling = true;
  EXPECT_FALSE(run_cpu_load(1, 20s).has_sequencer_node);
}

TEST_F(RoleDemandTest, PollingForHotKeysKeepsTheCounts) {
  add_stateless_nodes(1);
  EXPECT_EQ(run_cpu_load(1.5, 3s).commit_proxies, 2);
  reports[1].is_polling = true;
  EXPECT_EQ(run_cpu_load(1.5, 3 * options.demand_retention).commit_proxies, 2);
}

TEST_F(RoleDemandTest, HandshakesAreNoCpuLoad) {
  add_stateless_nodes(1);
  for (int step = 0; step < 100; ++step) {
    reports[1].background_cpu_time += 100ms;
    ASSERT_FALSE(run_cpu_load(2, 100ms).has_sequencer_node);
  }
}

TEST_F(RoleDemandTest, ANewControllerKeepsTheCounts) {
  add_stateless_nodes(6);
  ClusterView view;
  view.read_version_proxies.resize(3);
  view.transaction_roles.commit_proxies.resize(2);
  registry.get_role_demand().adopt_counts(view);
  EXPECT_EQ(run_load(0, 0, 20s), Counts(3, 2));
  disconnect_node(6);
  EXPECT_EQ(run_load(0, 0, 1s), Counts(3, 2));
}

TEST_F(RoleDemandTest, SaturatedReadVersionProxyGetsASecondOnOneMachine) {
  add_stateless_nodes(1);
  reports[1].roles.pop_back();
  EXPECT_EQ(run_cpu_load(0.85, 20s).read_version_proxies, 1);
  EXPECT_EQ(run_cpu_load(1, 3s).read_version_proxies, 2);
}

TEST_F(RoleDemandTest, BusySequencerNodeGivesUpItsResolver) {
  add_nodes(18, kStateless);
  reports[1].roles = {{RoleKind::sequencer, 1000}, {RoleKind::resolver, 1001}};
  EXPECT_EQ(run_cpu_load(0.85, 20s).resolvers, 1);
  EXPECT_EQ(run_cpu_load(1, 5s).resolvers, 1);
  EXPECT_EQ(run_cpu_load(1, 5s).resolvers, 2);
  add_nodes(3, kLog);
  const TransactionRoles roles =
      Placement(registry, configuration, 0).place_generation(random)->transaction_roles;
  const std::set<NodeId> nodes{roles.sequencer.node.id, roles.commit_proxies.at(0).node.id,
                               roles.resolvers.at(0).node.id, roles.resolvers.at(1).node.id};
  EXPECT_EQ(nodes.size(), 4);
  EXPECT_EQ(run_cpu_load(0.75, 3 * options.demand_retention).resolvers, 2);
  EXPECT_EQ(run_cpu_load(0.7, 2 * options.demand_retention).resolvers, 1);
}

TEST_F(RoleDemandTest, SequencerWithoutAResolverAddsNone) {
  add_nodes(18, kStateless);
  reports[1].roles = {{RoleKind::sequencer, 1000}};
  EXPECT_EQ(run_cpu_load(1, 20s).resolvers, 1);
}

TEST_F(RoleDemandTest, ReadVersionProxiesLeaveHostsForTheOtherRolesOfAFleet) {
  add_nodes(26, kStateless);
  add_stateless_nodes(32);
  // The sequencer has a host too.
  EXPECT_EQ(run_load(250'000, 62'500, 10s), Counts(19, 10));
}

TEST_F(RoleDemandTest, FormerlyConfiguredCommitProxiesLeaveTheirHostsToReadVersionProxies) {
  add_nodes(26, kStateless);
  add_stateless_nodes(32);
  ClusterView view;
  view.state.configuration.commit_proxy_count = 26;
  view.transaction_roles.commit_proxies.resize(26);
  view.transaction_roles.sequencer.node.id = 1;
  registry.get_role_demand().adopt_counts(view);
  EXPECT_EQ(run_load(250'000, 62'500, 10s), Counts(19, 10));
}

class LogDemandTest : public RegistryFixture {
 protected:
  struct LogLoad {
    uint64_t packets_per_second = 0;
    double event_loop_core_count = 0;
    double disk_thread_core_count = 0;
    uint64_t bytes_per_second = 0;
  };

  void add_cluster(uint32_t log_node_count, uint32_t host_count, uint32_t storage_node_count = 30) {
    add_nodes(log_node_count, kLog);
    for (auto& [id, report] : reports) {
      report.node.address.host = fmt::format("10.0.1.{}", id % host_count);
      if (id <= 3) report.roles = {{RoleKind::log, 1000 + id}};
      sessions[id] = registry.open_session(report);
    }
    add_nodes(storage_node_count, kStorage);
    record_group_count(1);
  }

  void record_group_count(size_t count) {
    ClusterView view;
    view.state.generations.emplace_back().log_groups.resize(count);
    registry.get_role_demand().record_generation(view);
  }

  // Each of three logs has `load`. Returns the group count.
  uint32_t run_load(const LogLoad& load, Duration duration) {
    for (Duration elapsed{}; elapsed < duration; elapsed += 100ms) {
      for (NodeId id = 1; id <= 3; ++id) {
        NodeReport& report = reports[id];
        report.roles[0].packet_count += load.packets_per_second / 10;
        report.roles[0].appended_bytes += load.bytes_per_second / 10;
        report.background_cpu_time += from_seconds(load.disk_thread_core_count / 10);
        report.cpu_time +=
            from_seconds((load.event_loop_core_count + load.disk_thread_core_count) / 10);
      }
      run_for(100ms);
    }
    return Placement(registry, ClusterConfiguration(), 0).get_role_counts().log_groups;
  }
};

TEST_F(LogDemandTest, GroupsFollowSustainedPackets) {
  add_cluster(17, 17);
  EXPECT_EQ(run_load({LogOptions().max_batches_per_second}, 20s), 1);
  EXPECT_EQ(run_load({100'000}, 5s), 1);
  EXPECT_EQ(run_load({}, 2s), 1);
  EXPECT_EQ(run_load({24'000}, 10s), 3);
  EXPECT_EQ(run_load({}, options.demand_retention / 2), 3);
  EXPECT_EQ(run_load({}, 2 * options.demand_retention), 1);
}

TEST_F(LogDemandTest, GroupsFollowTheReadVersionProxies) {
  add_cluster(17, 17);
  const auto count_groups = [&](size_t proxy_count, Duration duration) {
    ClusterView view;
    view.read_version_proxies.resize(proxy_count);
    registry.get_role_demand().record_generation(view);
    return run_load({}, duration);
  };
  EXPECT_EQ(count_groups(9, 20s), 1);
  EXPECT_EQ(count_groups(19, 5s), 1);
  EXPECT_EQ(count_groups(19, 5s), 3);
  EXPECT_EQ(count_groups(17, 3 * options.demand_retention), 3);
  EXPECT_EQ(count_groups(4, 3 * options.demand_retention), 1);
}

TEST_F(LogDemandTest, GroupsFollowTheBytesAndTheUsableSpace) {
  add_cluster(17, 17);
  const auto set_space = [&](uint64_t available_bytes, uint64_t reclaimable_bytes) {
    for (NodeId id = 1; id <= 3; ++id) {
      reports[id].disk_space.available_bytes = available_bytes;
      reports[id].roles[0].reclaimable_bytes = reclaimable_bytes;
    }
  };
  set_space(0, 0);
  EXPECT_EQ(run_load({.bytes_per_second = 1'000'000}, 20s), 1);
  set_space(15 * kGibibyte, 15 * kGibibyte);
  EXPECT_EQ(run_load({.bytes_per_second = 40'000'000}, 20s), 1);
  set_space(15 * kGibibyte, 0);
  EXPECT_EQ(run_load({.bytes_per_second = 40'000'000}, 10s), 2);
  set_space(90 * kGibibyte, 0);
  EXPECT_EQ(run_load({.bytes_per_second = 200'000'000}, 10s), 4);
}

TEST_F(LogDemandTest, CommitProxiesFollowTheBytesThatTheySend) {
  add_cluster(4, 4);
  add_nodes(32, kStateless);
  for (auto& [id, report] : reports) {
    report.node.address.host = fmt::format("10.0.1.{}", id);
    sessions[id] = registry.open_session(report);
  }
  const auto count_proxies = [&](uint64_t bytes_per_second, Duration duration) {
    run_load({.bytes_per_second = bytes_per_second}, duration);
    return Placement(registry, ClusterConfiguration(), 0).get_role_counts().commit_proxies;
  };
  EXPECT_EQ(count_proxies(30'000'000, 20s), 1);
  EXPECT_EQ(count_proxies(125'000'000, 5s), 1);
  EXPECT_EQ(count_proxies(125'000'000, 5s), 5);
  EXPECT_EQ(count_proxies(400'000'000, 10s), 10);
}

TEST_F(LogDemandTest, OnOneMachineOnlyTheEventLoopsAddGroups) {
  add_cluster(17, 1);
  EXPECT_EQ(run_load({100'000, 0.6, 1}, 20s), 1);
  EXPECT_EQ(run_load({0, 1}, 10s), 2);
}

TEST_F(LogDemandTest, FurtherGroupLeavesASpareAndSurvivesItsLoss) {
  add_cluster(9, 9);
  EXPECT_EQ(run_load({100'000}, 10s), 2);
  record_group_count(2);
  for (const NodeId node : {7, 8, 9}) disconnect_node(node);
  EXPECT_EQ(run_load({}, 1s), 2);
  disconnect_node(6);
  EXPECT_EQ(run_load({}, 1s), 1);
}

TEST_F(LogDemandTest, OneTeamNeedsOneGroup) {
  add_cluster(17, 17, 5);
  EXPECT_EQ(run_load({100'000, 1}, 20s), 1);
}

using BusyLogs = simulator::ClusterFixture;

TEST_F(BusyLogs, GroupsGrowWithTheLoadAndShrinkAfterIt) {
  simulator::ClusterOptions options;
  options.machines.assign(3, {simulator::kStatelessOnly});
  options.machines.insert(options.machines.end(), 7, {simulator::kLogOnly});
  options.machines.insert(options.machines.end(), 6, {simulator::kStorageOnly});
  options.roles.controller->log_packets_per_second = 100;
  options.roles.controller->demand_retention = 10s;
  start_cluster(options);
  const auto count_groups = [&] {
    return cluster->inspect().view->get_generation().log_groups.size();
  };
  get_world().run_for(20s);
  ASSERT_EQ(count_groups(), 1);
  for (const Duration end_time = get_world().get_time() + 30s; get_world().get_time() < end_time;) {
    ASSERT_TRUE(cluster->set_value("key", "value").is_ok());
    ASSERT_TRUE(cluster->get_value("key").is_ok());
  }
  EXPECT_EQ(count_groups(), 2);
  EXPECT_EQ(recovery_count, 1);
  get_world().run_for(90s);
  EXPECT_EQ(count_groups(), 1);
  EXPECT_EQ(recovery_count, 2);
}

// Eight clients each start 20 transactions a second, and a proxy's limit is 100 packets a second.
class SaturatedProxy : public simulator::ClusterFixture {
 protected:
  static Task<> commit_value(Database& database, Bytes key) {
    Transaction transaction(database);
    std::ignore = co_await transaction.get_read_version();
    transaction.set(key, "value");
    std::ignore = co_await transaction.commit();
  }

  static Task<> run_client(simulator::Process& process, Database& database) {
    for (uint64_t index = 0;; ++index) {
      process.spawn(commit_value(database, fmt::format("{}/{}", process.get_name(), index)));
      co_await sleep_for(50ms);
    }
  }

  // The first node of `role` reads its sockets five times a second. Returns the final role count.
  size_t run_load(RoleKind role) {
    simulator::ClusterOptions options;
    options.machines.assign(9, {simulator::kStatelessOnly});
    options.machines.insert(options.machines.end(), 3, {simulator::kLogOnly});
    options.machines.insert(options.machines.end(), 3, {simulator::kStorageOnly});
    options.roles.controller->proxy_packets_per_second = 100;
    options.roles.controller->min_failure_timeout = options.roles.controller->max_failure_timeout;
    start_cluster(options);
    simulator::Process& node = cluster->find_role(role);
    for (int index = 0; index < 8; ++index) {
      simulator::Process& client = get_world().add_process(fmt::format("writer{}", index));
      client.spawn(run_client(client, cluster->open_database(client)));
    }
    for (Duration elapsed{}; elapsed < 16s; elapsed += 200ms) {
      node.pause();
      get_world().run_for(195ms);
      node.resume();
      get_world().run_for(5ms);
    }
    return cluster->find_roles(role).size();
  }
};

TEST_F(SaturatedProxy, CommitProxiesGrowInOneRecovery) {
  EXPECT_GE(run_load(RoleKind::commit_proxy), 2);
  EXPECT_EQ(recovery_count, 1);
}

TEST_F(SaturatedProxy, ReadVersionProxiesGrow) {
  EXPECT_GE(run_load(RoleKind::read_version_proxy), 2);
}

using BusyCommitNode = simulator::ClusterFixture;

TEST_F(BusyCommitNode, SequencerLeavesWithTheLoadAndReturnsAfterIt) {
  simulator::ClusterOptions options{.configuration = {.commit_proxy_count = 1}};
  options.roles.controller->commit_node_core_count = 0.001;
  options.roles.controller->demand_retention = 10s;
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
