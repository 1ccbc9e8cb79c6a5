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

// The view predates a forced change of the coordinators.
TEST(CoordinatorProblem, EndsOnceARecoveryHasClaimedTheRegister) {
  for (const RecoveryPhase phase : {RecoveryPhase::claim, RecoveryPhase::fence}) {
    ClusterStatus status;
    status.controller.emplace().recovery.phase = phase;
    status.view.emplace().state.coordinators.resize(3);
    status.view->state.generations.emplace_back();
    assess_health(status, Error{ErrorCode::unavailable, {}});
    const bool is_force_advised = std::ranges::any_of(status.problems, [](const std::string& text) {
      return text.find("force-coordinators") != std::string::npos;
    });
    EXPECT_EQ(is_force_advised, phase == RecoveryPhase::claim);
  }
}

}  // namespace
}  // namespace cirrus
