#include "runtime/wake_moderator.h"

#include <gtest/gtest.h>

namespace cirrus {
namespace {

constexpr Instant kStart(1s);

Duration get_delay(const WakeModerator& moderator, Duration elapsed) {
  return moderator.get_next_input_time(kStart + elapsed) - (kStart + elapsed);
}

TEST(WakeModerator, DelaysInputOnlySoonAfterARequest) {
  WakeModerator moderator;
  EXPECT_EQ(get_delay(moderator, 0ms), 0ms);
  moderator.record_request(2ms, kStart);
  EXPECT_EQ(get_delay(moderator, 9ms), 2ms);
  EXPECT_EQ(get_delay(moderator, WakeModerator::kLifetime), 0ms);
}

TEST(WakeModerator, TheMostUrgentRecentRequestDecides) {
  WakeModerator moderator;
  moderator.record_request(2ms, kStart);
  moderator.record_request(0ms, kStart + 1ms);
  moderator.record_request(2ms, kStart + 10ms);
  EXPECT_EQ(get_delay(moderator, 10ms), 0ms);
  moderator.record_request(2ms, kStart + 11ms);
  EXPECT_EQ(get_delay(moderator, 11ms), 2ms);
}

TEST(WakeModerator, DelaysInputOnlyWhileRequestsAreCloserThanTheDelay) {
  WakeModerator moderator;
  Duration elapsed{};
  for (const Duration gap : {3ms, 1ms, 3ms}) {
    for (int count = 0; count < 100; ++count) {
      elapsed += gap;
      moderator.record_request(2ms, kStart + elapsed);
    }
    EXPECT_EQ(get_delay(moderator, elapsed), gap < 2ms ? 2ms : 0ms);
  }
}

}  // namespace
}  // namespace cirrus
