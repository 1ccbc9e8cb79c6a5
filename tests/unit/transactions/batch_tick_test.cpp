#include <gtest/gtest.h>

#include <cmath>

#include "protocol/log_messages.h"
#include "roles/commit_proxy/commit_proxy.h"
#include "roles/read_version_proxy/read_version_proxy.h"
#include "simulator/cluster/message_tap.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {
namespace {

struct Load {
  int open_loop_count = 0;
  int closed_loop_count = 0;  // Each is a process with one transaction at a time.
};

struct Counts {
  int open_loop_commit_count = 0;
  int closed_loop_commit_count = 0;
  int append_count = 0;
};

Task<> rewrite_random_key(Database& database, int& commit_count) {
  Transaction transaction(database);
  const Bytes key = std::to_string(database.get_runtime().get_random().draw_bits());
  const auto value = co_await transaction.get(key);
  transaction.set(key, "value");
  const auto result = co_await transaction.commit();
  if (value.is_ok() && result.is_ok()) ++commit_count;
}

Task<> run_open_loop(Database& database, int& commit_count) {
  constexpr double kRatePerSecond = 100;
  TaskGroup transactions(database.get_runtime().get_scheduler());
  while (true) {
    const double fraction = database.get_runtime().get_random().draw_fraction();
    co_await sleep_for(from_seconds(-std::log(1 - fraction) / kRatePerSecond));
    transactions.spawn(rewrite_random_key(database, commit_count));
  }
}

Task<> run_closed_loop(Database& database, int& commit_count) {
  while (true) co_await rewrite_random_key(database, commit_count);
}

// Returns the counts of one second.
Counts measure_counts(const Load& load, bool has_ticks) {
  Counts counts;
  MessageTap tap;
  tap.subscribe<AppendMessage>(TapPoint::request_sent,
                               [&](const auto& /*call*/) { ++counts.append_count; });
  ClusterOptions options{.configuration = {.commit_proxy_count = 1, .read_version_proxy_count = 1},
                         .tap = &tap};
  if (!has_ticks) {
    options.roles.commit_proxy->pacing.min_tick_connection_count = SIZE_MAX;
    options.roles.read_version_proxy->pacing.min_tick_connection_count = SIZE_MAX;
  }
  SimulatedCluster cluster(1, std::move(options));
  EXPECT_TRUE(cluster.wait_until_fully_replicated().is_ok());
  World& world = cluster.get_world();
  for (int index = 0; index < load.open_loop_count + load.closed_loop_count; ++index) {
    Process& client = world.add_process(fmt::format("client{}", index));
    auto& database = client.emplace<Database>(client.get_runtime(), cluster.get_cluster_file(),
                                              DatabaseOptions{});
    client.spawn(index < load.open_loop_count
                     ? run_open_loop(database, counts.open_loop_commit_count)
                     : run_closed_loop(database, counts.closed_loop_commit_count));
  }
  world.run_for(500ms);
  counts = {};
  world.run_for(1s);
  return counts;
}

TEST(BatchTicks, ManyLightClientsCauseOneAppendForEachTickAndLog) {
  const Counts counts = measure_counts({.open_loop_count = 48}, /*has_ticks=*/true);
  EXPECT_GT(counts.open_loop_commit_count, 4400);
  EXPECT_LT(counts.append_count, 3 * 400);
}

TEST(BatchTicks, LoneClientKeepsItsRate) {
  const Load load{.closed_loop_count = 1};
  EXPECT_EQ(measure_counts(load, /*has_ticks=*/true).closed_loop_commit_count,
            measure_counts(load, /*has_ticks=*/false).closed_loop_commit_count);
}

TEST(BatchTicks, ManyClosedLoopsKeepThreeQuartersOfTheirRate) {
  const Load load{.closed_loop_count = 16};
  EXPECT_GT(measure_counts(load, /*has_ticks=*/true).closed_loop_commit_count,
            0.75 * measure_counts(load, /*has_ticks=*/false).closed_loop_commit_count);
}

}  // namespace
}  // namespace cirrus::simulator
