#include "simulator/simulated_cluster.h"

#include <gtest/gtest.h>

#include "simulator/checks/replica_comparison.h"

namespace cirrus::simulator {
namespace {

std::string describe(const Status& status) {
  return status.is_ok() ? "ok" : status.get_error().to_string();
}

class RoleLoss : public testing::TestWithParam<RoleKind> {};

TEST_P(RoleLoss, CommitsResumeWithinFiveSecondsAndKeepData) {
  for (const bool is_pause : {false, true}) {
    SimulatedCluster cluster(1);
    ASSERT_EQ(describe(cluster.set_value("before", "1")), "ok");
    ASSERT_EQ(describe(cluster.wait_until_fully_replicated()), "ok");
    Process& holder = cluster.find_role(GetParam());
    is_pause ? holder.pause() : holder.crash();
    EXPECT_EQ(describe(cluster.set_value("after", "2", 5s)), "ok");
    EXPECT_EQ(*cluster.get_value("before"), "1");
  }
}

INSTANTIATE_TEST_SUITE_P(SimulatedCluster, RoleLoss,
                         testing::Values(RoleKind::coordinator, RoleKind::controller,
                                         RoleKind::sequencer, RoleKind::read_version_proxy,
                                         RoleKind::commit_proxy, RoleKind::resolver, RoleKind::log,
                                         RoleKind::storage, RoleKind::distributor),
                         [](const auto& test) { return std::string(get_role_name(test.param)); });

TEST(SimulatedCluster, AcknowledgedDataSurvivesPowerLossOfAllNodes) {
  for (const EngineKind engine :
       {EngineKind::model, EngineKind::rocksdb, EngineKind::native, EngineKind::mixed}) {
    SimulatedCluster cluster(1, {.engine = engine});
    ASSERT_EQ(describe(cluster.set_value("key", "value")), "ok");
    for (Process* node : cluster.get_nodes()) node->lose_power(PowerLossModel{});
    for (Process* node : cluster.get_nodes()) node->restart();
    EXPECT_EQ(*cluster.get_value("key"), "value");
    EXPECT_EQ(describe(cluster.wait_until_fully_replicated()), "ok");
    EXPECT_EQ(describe(compare_replicas(cluster)), "ok");
  }
}

}  // namespace
}  // namespace cirrus::simulator
