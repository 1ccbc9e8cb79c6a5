#include <gtest/gtest.h>

#include "roles/rate_limiter/team_lag.h"

namespace cirrus::rate_limiter {
namespace {

class CatchUpDetectorTest : public testing::Test {
 protected:
  // The member applies `speed` seconds of its stream in each second.
  bool run_member(double speed, int second_count) {
    for (; second_count > 0; --second_count) {
      now_ += 1s;
      lag_ = std::max(lag_ + from_seconds(1 - speed), Duration());
      detector_.record_lags({{{1, 1}, lag_}, {{1, 2}, 0s}}, now_);
    }
    return detector_.list_teams() == std::vector<TeamId>{1};
  }

  CatchUpDetector detector_;
  Instant now_;
  Duration lag_ = 100s;
};

TEST_F(CatchUpDetectorTest, HelpsAMemberAtTheSpeedOfItsTeamUntilItHasCaughtUp) {
  EXPECT_FALSE(run_member(1, 9));
  EXPECT_TRUE(run_member(1, 2));
  EXPECT_TRUE(run_member(2, 99));
  EXPECT_TRUE(run_member(2, 18));
  EXPECT_FALSE(run_member(2, 1));
}

TEST_F(CatchUpDetectorTest, IgnoresAFastMemberAndAVerySlowOne) {
  EXPECT_FALSE(run_member(3, 30));
  EXPECT_FALSE(run_member(0.2, 60));
}

TEST_F(CatchUpDetectorTest, AbandonsAMemberThatStops) {
  EXPECT_TRUE(run_member(1, 11));
  EXPECT_FALSE(run_member(0, 40));
}

}  // namespace
}  // namespace cirrus::rate_limiter
