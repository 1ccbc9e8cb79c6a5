#include <gtest/gtest.h>

#include "protocol/proxy_messages.h"
#include "roles/controller/controller.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "simulator/cluster/message_tap.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {
namespace {

constexpr uint32_t kProxyCount = 6;
constexpr int kClientCount = 60;
constexpr double kMaxShare = 2.0 / kProxyCount;

Task<Status> rewrite_key(Transaction& transaction, Bytes key) {
  const auto value = co_await transaction.get(key);
  CIRRUS_CO_RETURN_IF_ERROR(value);
  transaction.set(key, "value");
  co_return Status();
}

Task<> run_client(Database& database, Bytes key) {
  const auto body = [&](Transaction& transaction) { return rewrite_key(transaction, key); };
  while (true) {
    const Status status = co_await run_transaction(database, database.get_default_tenant(), body);
    EXPECT_TRUE(status.is_ok());
    co_await sleep_for(database.get_runtime().get_random().draw_duration(0ms, 200ms));
  }
}

ProcessList start_clients(SimulatedCluster& cluster) {
  ProcessList clients;
  for (int index = 0; index < kClientCount; ++index) {
    Process& process = cluster.get_world().add_process(fmt::format("client{}", index));
    clients.push_back(&process);
    process.spawn(run_client(cluster.open_database(process), process.get_name()));
  }
  return clients;
}

double compute_largest_share(const std::map<rpc::ServiceId, int>& request_counts) {
  int max_count = 0;
  double total_count = 0;
  for (const auto& [service, count] : request_counts) {
    max_count = std::max(max_count, count);
    total_count += count;
  }
  return max_count / total_count;
}

// Drives all clients to one proxy of `role`, and then ends the generation. Returns the share of the
// requests that the busiest new proxy gets.
template <typename Request>
double measure_largest_share(RoleKind role) {
  MessageTap tap;
  std::map<rpc::ServiceId, int> request_counts;
  tap.subscribe<Request>(TapPoint::request_received,
                         [&](const auto& call) { ++request_counts[call.service]; });
  ClusterOptions options{
      .configuration = {.commit_proxy_count = kProxyCount, .read_version_proxy_count = kProxyCount},
      .tap = &tap};
  options.machines.insert(options.machines.end(), 2 * kProxyCount, {kStatelessOnly});
  SimulatedCluster cluster(1, std::move(options));
  World& world = cluster.get_world();
  EXPECT_TRUE(cluster.wait_until_fully_replicated().is_ok());
  const ProcessList clients = start_clients(cluster);
  ProcessList proxies = cluster.find_roles(role);
  proxies.pop_back();
  world.run_for(500ms);
  world.get_network().partition(clients, proxies);
  world.run_for(10s);
  world.get_network().heal();
  cluster.find_role(RoleKind::sequencer).crash();
  world.run_for(2s);
  request_counts.clear();
  world.run_for(500ms);
  return compute_largest_share(request_counts);
}

TEST(ProxyBalance, CommitsSpreadEvenlyInTheNextGeneration) {
  EXPECT_LT(measure_largest_share<CommitRequest>(RoleKind::commit_proxy), kMaxShare);
}

TEST(ProxyBalance, ReadVersionsSpreadEvenlyInTheNextGeneration) {
  EXPECT_LT(measure_largest_share<ReadVersionRequest>(RoleKind::read_version_proxy), kMaxShare);
}

Task<Status> write_large_value(Transaction& transaction) {
  transaction.set("key", Bytes(100'000, 'v'));
  co_return Status();
}

// The commits take fewer turns than a client with small commits keeps its proxy for.
Task<> write_large_values(Database& database) {
  for (int index = 0; index < 100; ++index) {
    const Status status =
        co_await run_transaction(database, database.get_default_tenant(), write_large_value);
    EXPECT_TRUE(status.is_ok());
  }
}

TEST(ProxyBalance, OneBulkWriterUsesSeveralCommitProxies) {
  MessageTap tap;
  std::map<rpc::ServiceId, int> request_counts;
  tap.subscribe<CommitRequest>(TapPoint::request_received,
                               [&](const auto& call) { ++request_counts[call.service]; });
  ClusterOptions options{.configuration = {.commit_proxy_count = kProxyCount}, .tap = &tap};
  options.machines.insert(options.machines.end(), kProxyCount, {kStatelessOnly});
  SimulatedCluster cluster(1, std::move(options));
  ASSERT_TRUE(cluster.wait_until_fully_replicated().is_ok());
  Process& client = cluster.get_world().add_process("client");
  request_counts.clear();
  client.spawn(write_large_values(cluster.open_database(client)));
  cluster.get_world().run_for(10s);
  EXPECT_GE(request_counts.size(), 3U);
}

TEST(ProxyBalance, BusyReadVersionProxiesRedirectTheirExcessClients) {
  MessageTap tap;
  std::map<rpc::ServiceId, int> request_counts;
  tap.subscribe<ReadVersionRequest>(TapPoint::request_received,
                                    [&](const auto& call) { ++request_counts[call.service]; });
  ClusterOptions options{.configuration = {.read_version_proxy_count = kProxyCount}, .tap = &tap};
  options.machines.insert(options.machines.end(), 2 * kProxyCount, {kStatelessOnly});
  options.roles.read_version_proxy->min_balanced_requests_per_second = 10;
  SimulatedCluster cluster(1, std::move(options));
  ASSERT_TRUE(cluster.wait_until_fully_replicated().is_ok());
  ProcessList proxies = cluster.find_roles(RoleKind::read_version_proxy);
  proxies.resize(kProxyCount / 2);
  cluster.get_world().get_network().partition(start_clients(cluster), proxies);
  cluster.get_world().run_for(8s);
  EXPECT_GE(compute_largest_share(request_counts), 2.0 / kProxyCount);

  cluster.get_world().get_network().heal();
  cluster.get_world().run_for(12s);
  request_counts.clear();
  cluster.get_world().run_for(8s);
  EXPECT_LT(compute_largest_share(request_counts), 1.15 / kProxyCount);
}

TEST(ProxyBalance, LoadAddsProxiesAndClientsUseThem) {
  MessageTap tap;
  std::set<rpc::ServiceId> used_services;
  tap.subscribe<ReadVersionRequest>(TapPoint::request_received,
                                    [&](const auto& call) { used_services.insert(call.service); });
  ClusterOptions options{.configuration = {.commit_proxy_count = 1}, .tap = &tap};
  options.machines.insert(options.machines.end(), kProxyCount, {kStatelessOnly});
  options.roles.controller->proxy_packets_per_second = 200;
  SimulatedCluster cluster(1, std::move(options));
  ASSERT_TRUE(cluster.wait_until_fully_replicated().is_ok());
  const ClusterView idle_view = *cluster.inspect().view;
  EXPECT_EQ(idle_view.read_version_proxies.size(), 1);

  start_clients(cluster);
  cluster.get_world().run_for(4s);
  used_services.clear();
  cluster.get_world().run_for(500ms);
  EXPECT_EQ(used_services.size(), 4);
  EXPECT_EQ(cluster.inspect().view->get_generation().id, idle_view.get_generation().id);
}

}  // namespace
}  // namespace cirrus::simulator
