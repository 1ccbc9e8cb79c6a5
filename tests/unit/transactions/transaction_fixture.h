#pragma once

#include <gtest/gtest.h>

#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {

// Returns "ok", or the name of the error.
inline std::string get_outcome_name(const auto& result) {
  return result.is_ok() ? "ok" : get_error_definition(result.get_error().code).name;
}

// A simulated cluster that has committed once, so that the client's caches are warm.
class TransactionFixture : public testing::Test {
 protected:
  explicit TransactionFixture(ClusterOptions options = {}) : cluster_(1, std::move(options)) {
    EXPECT_EQ(get_outcome_name(cluster_.wait_until_fully_replicated()), "ok");
    EXPECT_EQ(get_outcome_name(cluster_.set_value("key", "old")), "ok");
    EXPECT_EQ(*cluster_.get_value("key"), "old");
  }

  template <typename Value>
  std::string run_to_outcome(Task<Value> task,
                             Duration timeout = SimulatedCluster::kDefaultTimeout) {
    return get_outcome_name(cluster_.run(std::move(task), timeout));
  }

  template <typename Value>
  Future<Value> start_task(Task<Value> task) {
    return world_.start(cluster_.get_client(), std::move(task));
  }

  template <typename Value>
  std::string wait_for_outcome(const Future<Value>& future,
                               Duration timeout = SimulatedCluster::kDefaultTimeout) {
    world_.run_until([&] { return future.is_ready(); }, timeout);
    return future.is_ready() ? get_outcome_name(future.get_value()) : "pending";
  }

  SimulatedCluster cluster_;
  World& world_ = cluster_.get_world();
  SimulatedNetwork& network_ = world_.get_network();
  Database& database_ = cluster_.get_database();
  Transaction transaction_{database_};
};

}  // namespace cirrus::simulator
