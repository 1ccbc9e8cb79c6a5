// Views and heartbeats while the controller is dead, partly unreachable or on a slow link.

#include "node/link_speed.h"
#include "protocol/coordinator_messages.h"
#include "protocol/view_messages.h"
#include "simulator/cluster/message_tap.h"
#include "unit/controller/cluster_fixture.h"
#include "unit/controller/registry_fixture.h"

namespace cirrus::simulator {
namespace {

using RelayedHeartbeat = controller::RegistryFixture;

TEST_F(RelayedHeartbeat, KeepsANodeListedButNotRecruitable) {
  const NodeId node = add_node();
  disconnect_node(node);
  const uint64_t token = registry.record_relayed_heartbeat(reports[node], 0, 11);
  EXPECT_FALSE(registry.list_nodes().front().is_alive);
  registry.record_relayed_heartbeat(reports[node], token, 12);
  EXPECT_TRUE(registry.list_nodes().front().is_alive);
  EXPECT_FALSE(registry.is_alive(node));
  run_for(options.node_silence_timeout);
  EXPECT_FALSE(registry.list_nodes().front().is_alive);
}

TEST_F(RelayedHeartbeat, DelayedReportNeverReplacesANewerOne) {
  const NodeId node = add_node();
  const NodeReport old_report = reports[node];
  const uint64_t token = registry.record_relayed_heartbeat(old_report, 0, 11);
  reports[node].boot_id = 2;
  sessions[node] = registry.open_session(reports[node]);
  disconnect_node(node);
  registry.record_relayed_heartbeat(old_report, token, 12);
  EXPECT_EQ(get_record(node).report.boot_id, 2);
}

TEST(LinkSpeed, OnlyLastingCongestionOfTheOwnLinkCounts) {
  node::LinkSpeed speed;
  Instant now;
  uint64_t byte_count = 0;
  const auto record_samples = [&](int count, Duration round_trip, Duration peer_round_trip,
                                  uint64_t sample_bytes) {
    for (int index = 0; index < count; ++index) {
      speed.record_sample({now += 200ms, round_trip, peer_round_trip, byte_count += sample_bytes});
    }
    speed.record_sample({now += 200ms, 0ms, 0ms, byte_count});
  };
  record_samples(1, 1s, 0ms, 0);
  record_samples(10, 200ms, 100ms, 0);
  record_samples(10, 200ms, 0ms, kMebibyte);
  EXPECT_FALSE(speed.is_slow(now));
  record_samples(3, 200ms, 0ms, 200 * kKibibyte);
  EXPECT_TRUE(speed.is_slow(now));
  EXPECT_FALSE(speed.is_slow(now + 2s));
  EXPECT_TRUE(speed.was_recently_slow(now + 50s));
  EXPECT_FALSE(speed.was_recently_slow(now + 60s));
}

class ViewDistribution : public ClusterFixture {
 protected:
  static constexpr Duration kOutageLimit = 2s;

  ViewDistribution() {
    ClusterOptions options{.machines = std::vector<MachineLayout>(6, {kStatelessOnly}),
                           .tap = &tap_};
    options.machines.insert(options.machines.end(), 3, {kLogOnly});
    options.machines.insert(options.machines.end(), 3, {kStorageOnly});
    start_cluster(options);
    run_transactions(1s);
  }
  ~ViewDistribution() override { cluster.reset(); }

  MessageTap tap_;
};

TEST_F(ViewDistribution, TeamThatCannotReachTheControllerFollowsARecovery) {
  Process& controller = cluster->find_role(RoleKind::controller);
  get_network().partition({&controller}, cluster->find_roles(RoleKind::storage));
  get_network().reset_connections(cluster->find_role(RoleKind::log));
  EXPECT_LT(run_transactions(5s), kOutageLimit);
  EXPECT_GT(recovery_count, 0);
  // The old generation is retired only if the team's reports arrive.
  EXPECT_TRUE(cluster->wait_until_fully_replicated().is_ok());
  EXPECT_EQ(&cluster->find_role(RoleKind::controller), &controller);
}

TEST_F(ViewDistribution, ControllerThatReachesNoLogResignsPromptly) {
  get_network().partition({&cluster->find_role(RoleKind::controller)},
                          cluster->find_roles(RoleKind::log));
  EXPECT_LT(run_transactions(5s), kOutageLimit);
}

TEST_F(ViewDistribution, CutBetweenAProxyAndALogCostsNoMoreThanSilence) {
  get_network().partition({&find_worker(RoleKind::commit_proxy)},
                          {&cluster->find_role(RoleKind::log)});
  EXPECT_LT(run_transactions(5s), ControllerOptions().node_silence_timeout + 300ms);
  EXPECT_GT(recovery_count, 0);
}

using PartialFault = ClusterFixture;

// The placement is random, so a single seed may avoid that node by chance.
TEST_F(PartialFault, SuccessorDoesNotRecruitTheControllerThatResigned) {
  ClusterOptions options{.machines = std::vector<MachineLayout>(3, {kStatelessOnly})};
  options.machines.insert(options.machines.end(), 3, {kLogOnly, kStorageOnly});
  bool has_attempt_failed = false;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster(options, seed);
    call_on_event("recovery_attempt_failed", "", [&](Process&) { has_attempt_failed = true; });
    get_network().partition({&cluster->find_role(RoleKind::controller)},
                            {&cluster->find_role(RoleKind::log)});
    run_transactions(3s);
    EXPECT_GT(recovery_count, 0);
    ASSERT_FALSE(has_attempt_failed);
  }
}

Task<Status> write_large_values(Transaction& transaction) {
  for (int index = 0; index < 95; ++index) {
    transaction.set(fmt::format("large/{}", index), Bytes(100'000, 'x'));
  }
  co_return Status();
}

TEST_F(PartialFault, PingsBehindALargeCommitCauseNoRecovery) {
  ClusterOptions options;
  options.world.network.bytes_per_second = 7 * kMebibyte;
  start_cluster(options);
  Database& database = cluster->get_database();
  for (int round = 0; round < 3; ++round) {
    EXPECT_TRUE(
        cluster->run(run_transaction(database, database.get_default_tenant(), write_large_values))
            .is_ok());
  }
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(ViewDistribution, RolesLeaveASlowLink) {
  for (const RoleKind role : {RoleKind::controller, RoleKind::commit_proxy}) {
    const Process& slow_node = cluster->find_role(role);
    for (const Process* peer : get_world().get_processes()) {
      get_network().delay_traffic(slow_node, *peer, 100ms);
    }
    EXPECT_LT(run_transactions(3s), kOutageLimit);
    EXPECT_FALSE(has_role(slow_node, role));
    EXPECT_LT(run_transactions(1s), 100ms);
  }
}

TEST_F(ViewDistribution, SlowNetworkMovesNoRole) {
  for (const Process* node : cluster->get_nodes()) {
    for (const Process* peer : cluster->get_nodes())
      get_network().delay_traffic(*node, *peer, 40ms);
  }
  run_transactions(10s);
  EXPECT_EQ(recovery_count, 0);
}

TEST_F(ViewDistribution, ClientsFollowAFailoverWithoutAnElectionQuery) {
  int query_count = 0;
  tap_.subscribe<GetElectionRequest>(TapPoint::request_received,
                                     [&](const auto&) { ++query_count; });
  for (const auto fail : {&Process::crash, &Process::pause}) {
    (cluster->find_role(RoleKind::controller).*fail)();
    EXPECT_LT(run_transactions(5s), kOutageLimit);
  }
  EXPECT_EQ(query_count, 0);
}

TEST_F(ViewDistribution, NewClientsDoNotAdoptTheViewOfAnIsolatedCoordinator) {
  Process& isolated = find_worker(RoleKind::coordinator);
  get_network().partition({&isolated}, get_other_nodes({&isolated}));
  run_transactions(3s);
  std::set<const Process*> sources;
  tap_.subscribe<WatchClientViewRequest>(TapPoint::reply_sent, [&](const auto& call) {
    if (call.decode_item().is_ok()) sources.insert(&call.process);
  });
  for (int index = 0; index < 40; ++index) {
    EXPECT_TRUE(cluster->run(cluster->open_database(cluster->get_client()).wait_until_connected(1s))
                    .is_ok());
  }
  EXPECT_FALSE(sources.contains(&isolated));
  EXPECT_GE(sources.size(), 4);
}

}  // namespace
}  // namespace cirrus::simulator
