#include <gtest/gtest.h>

#include "simulator/scenarios/fleet_layout.h"

namespace cirrus::simulator {
namespace {

// Clients too idle to batch, which keep the one commit proxy at about 60% of its packet limit.
constexpr Duration kPacketCost = 60us;
constexpr LoadShape kLoad = {.key_count = 4000,
                             .client_count = 500,
                             .transactions_per_second = 16'000,
                             .concurrent_arrivals = 512ms};

// The backlog of the outage overloads the proxy. If refused commits are retried at once, the
// refusals take its packets, and the backlog never drains.
TEST(RetryStorm, ThroughputReturnsAfterARecoveryNearCapacity) {
  ClusterOptions options = make_fleet_options({.storage_machine_count = 24,
                                               .nodes_per_storage_machine = 1,
                                               .configuration = {.commit_proxy_count = 1,
                                                                 .read_version_proxy_count = 10,
                                                                 .resolver_count = 1,
                                                                 .log_group_count = 1}});
  options.world.network.packet_cost = kPacketCost;
  LoadRun run({.seed = 1}, std::move(options), kLoad);
  run.start_clients();
  run.run_until(2s);
  run.get_cluster().find_role(RoleKind::log).lose_power();
  run.measure_load("outage", 1s);
  run.run_until(6s);
  run.measure_load("recovered", 2s);

  const RunResult result = run.make_result();
  EXPECT_LT(result.measurements.at("outage_commits_per_second"),
            0.9 * kLoad.transactions_per_second);
  EXPECT_GT(result.measurements.at("recovered_commits_per_second"),
            0.9 * kLoad.transactions_per_second);
  EXPECT_EQ(result.violations, std::vector<std::string>());
}

}  // namespace
}  // namespace cirrus::simulator
