#include <gtest/gtest-spi.h>

#include "unit/controller/cluster_fixture.h"

namespace cirrus::simulator {
namespace {

// Pings, heartbeats and election messages are smaller.
constexpr size_t kMaxSegmentBytes = 1000;

using MtuBlackHole = ClusterFixture;

TEST_F(MtuBlackHole, OnTheControllerStopsCommitsForLessThanFiveSeconds) {
  Duration max_gap{};
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    start_cluster({.machines = std::vector(4, MachineLayout{kAnyRole}), .coordinator_count = 3},
                  seed);
    get_network().limit_segment_size(cluster->find_role(RoleKind::controller), kMaxSegmentBytes);
    max_gap = std::max(max_gap, run_transactions(10s));
    check_acknowledged_commits();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(max_gap, 5s), "max_gap");
}

}  // namespace
}  // namespace cirrus::simulator
