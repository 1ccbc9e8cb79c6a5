#include <gtest/gtest.h>

#include "cluster/status/cluster_health.h"

namespace cirrus {
namespace {

// Each pair is a node's zone and its wall time, which is 0 for a dead node. Ports start at 1.
std::vector<std::string> list_clock_problems(
    const std::vector<std::pair<std::string, int64_t>>& clocks) {
  ClusterStatus status;
  status.view.emplace().state.generations.emplace_back();
  uint16_t port = 0;
  for (const auto& [zone, seconds] : clocks) {
    ObservedNode& node = status.nodes.emplace_back();
    node.is_alive = seconds != 0;
    ++port;
    node.report = {.node = {port, {"host", port}, zone}, .wall_time_seconds = seconds};
  }
  assess_health(status, Status());
  return status.problems;
}

TEST(ClockProblem, NamesOnlyTheLiveNodeFarFromTheMedian) {
  const auto problems = list_clock_problems({{"a", 1000}, {"b", 1030}, {"c", 8230}, {"d", 0}});
  ASSERT_EQ(problems.size(), 1);
  EXPECT_NE(problems[0].find("host:3 is +7200 s"), std::string::npos);
}

TEST(ClockProblem, BlamesNoNodeIfHalfOfTheZonesDiffer) {
  const auto problems = list_clock_problems({{"a", 1000}, {"b", 8200}});
  ASSERT_EQ(problems.size(), 1);
  EXPECT_NE(problems[0].find("Half of the clocks are 7200 s or more ahead"), std::string::npos);
}

TEST(ClockProblem, NamesOneOfFourNodesInTwoZones) {
  const auto problems = list_clock_problems({{"a", 1000}, {"a", 1000}, {"b", 1000}, {"b", 8200}});
  ASSERT_EQ(problems.size(), 1);
  EXPECT_NE(problems[0].find("host:4 is +7200 s"), std::string::npos);
}

TEST(ClockProblem, ZoneWithMostNodesDoesNotDecideTheMedian) {
  const auto problems =
      list_clock_problems({{"a", 1000}, {"b", 1030}, {"c", 8230}, {"c", 8230}, {"c", 8230}});
  ASSERT_EQ(problems.size(), 3);
  for (const std::string& problem : problems) EXPECT_NE(problem.find("+7200 s"), std::string::npos);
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
