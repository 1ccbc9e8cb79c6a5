#include "base/token_bucket.h"

#include <gtest/gtest.h>

namespace cirrus {
namespace {

TEST(TokenBucket, AllowsOneBurstHoweverLongItWasIdle) {
  TokenBucket bucket(100, 500ms);
  for (const Instant now : {Instant(), Instant(1h)}) {
    EXPECT_TRUE(bucket.is_full(now));
    EXPECT_EQ(bucket.get_balance(now), 50);
    bucket.take_tokens(50, now);
    EXPECT_EQ(bucket.get_delay(now), 0s);
    bucket.take_tokens(25, now);
    EXPECT_EQ(bucket.get_balance(now), -25);
    EXPECT_EQ(bucket.get_delay(now), 250ms);
    EXPECT_EQ(bucket.get_delay(now + 300ms), 0s);
    EXPECT_FALSE(bucket.is_full(now + 749ms));
  }
}

TEST(TokenBucket, RepaysADebtAtTheNewRate) {
  TokenBucket bucket(1, 0s);
  const Instant now;
  bucket.take_tokens(1000, now);
  bucket.set_rate(500, now);
  EXPECT_EQ(bucket.get_delay(now), 2s);
}

}  // namespace
}  // namespace cirrus
