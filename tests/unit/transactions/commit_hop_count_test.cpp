#include "unit/transactions/hop_count_fixture.h"

namespace cirrus::simulator {
namespace {

using CommitHopCount = HopCountFixture;

TEST_F(CommitHopCount, IsThatOfTheProtocol) {
  for (const Duration pause : {0ms, 1100ms}) {
    EXPECT_LE(measure_hop_count(Access::read, pause), 6 + kTolerance);
    EXPECT_LE(measure_hop_count(Access::blind_write, pause), 6 + kTolerance);
    EXPECT_LE(measure_hop_count(Access::read_and_rewrite, pause), 12 + kTolerance);
  }
}

}  // namespace
}  // namespace cirrus::simulator
