#include "unit/transactions/hop_count_fixture.h"

namespace cirrus::simulator {
namespace {

struct Layout {
  uint32_t commit_proxy_count = 0;
  uint32_t log_group_count = 0;
  double commit_hop_count = 0;
};

class CommitHopCount : public HopCountFixture, public testing::WithParamInterface<Layout> {
 protected:
  CommitHopCount()
      : HopCountFixture({.configuration = {.commit_proxy_count = GetParam().commit_proxy_count,
                                           .log_group_count = GetParam().log_group_count}}) {}
};

TEST_P(CommitHopCount, IsThatOfTheLayoutWhetherBusyOrIdle) {
  const double expected = GetParam().commit_hop_count;
  for (const Duration pause : {0ms, 1100ms}) {
    EXPECT_NEAR(measure_hop_count(Access::blind_write, pause), expected, kTolerance);
    const double read_hop_count = measure_hop_count(Access::read, pause);
    EXPECT_LE(read_hop_count, 4 + kTolerance);
    EXPECT_LE(measure_hop_count(Access::read_and_rewrite, pause),
              read_hop_count + expected + kTolerance);
  }
}

INSTANTIATE_TEST_SUITE_P(, CommitHopCount,
                         testing::Values(Layout{0, 0, 4}, Layout{3, 1, 6}, Layout{3, 2, 7}));

}  // namespace
}  // namespace cirrus::simulator
