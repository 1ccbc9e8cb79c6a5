#include "roles/resolver/retry_scheduler.h"

#include <gtest/gtest.h>

namespace cirrus::resolver {
namespace {

TEST(RetryScheduler, ReservedSpanBlocksOnlyTransactionsWithFewerConflicts) {
  KeyRangeList ranges;
  ranges.push_back({"a", "z"});
  const auto make_retry = [&](uint64_t retry_id, uint32_t conflict_count) {
    return ConflictRanges{.reads = {ranges.get_encoded()},
                          .writes = {ranges.get_encoded()},
                          .retry_id = retry_id,
                          .conflict_count = conflict_count};
  };
  const ResolverOptions options;
  RetryScheduler scheduler(options);
  ASSERT_TRUE(scheduler.add_waiter(make_retry(1, 20), 1ms, Instant()).has_value());
  ASSERT_EQ(scheduler.release_waiters(Instant()).size(), 1);
  EXPECT_TRUE(scheduler.is_blocked(make_retry(2, 19)));
  EXPECT_FALSE(scheduler.is_blocked(make_retry(2, 20)));
}

}  // namespace
}  // namespace cirrus::resolver
