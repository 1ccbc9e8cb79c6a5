#include <gtest/gtest.h>

#include "cluster/cluster_health.h"

namespace cirrus {
namespace {

TEST(ClockProblem, NamesOnlyTheLiveNodeFarFromTheMedian) {
  ClusterStatus status;
  status.view.emplace().state.generations.emplace_back();
  uint16_t port = 0;
  for (const int64_t seconds : {1000, 1030, 8230, 0}) {
    ObservedNode& node = status.nodes.emplace_back();
    node.is_alive = seconds != 0;
    ++port;
    node.report = {.node = {port, {"host", port}}, .wall_time_seconds = seconds};
  }
  assess_health(status, Status());
  ASSERT_EQ(status.problems.size(), 1);
  EXPECT_NE(status.problems[0].find("host:3 is +7200 s"), std::string::npos);
}

}  // namespace
}  // namespace cirrus
