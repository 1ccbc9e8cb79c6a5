#include "cluster/connection_counter.h"

#include <gtest/gtest.h>

namespace cirrus {
namespace {

TEST(ConnectionCounter, CountsTheDistinctConnectionsOfTheLastPeriod) {
  constexpr Instant kStart(1s);
  ConnectionCounter counter;
  for (uint64_t index = 0; index < 30; ++index) counter.record_request(index % 10, kStart);
  EXPECT_EQ(counter.get_count(), 0);
  counter.record_request(0, kStart + ConnectionCounter::kPeriod);
  EXPECT_EQ(counter.get_count(), 10);
  counter.record_request(0, kStart + 3 * ConnectionCounter::kPeriod);
  EXPECT_EQ(counter.get_count(), 0);
}

}  // namespace
}  // namespace cirrus
