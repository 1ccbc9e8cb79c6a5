#include "cluster/batch_pacer.h"

#include <gtest/gtest.h>

namespace cirrus {
namespace {

constexpr PacingOptions kOptions = {100us, 2ms, 1000};

Duration measure_interval(BatchPacer pacer, size_t transactions_per_second, bool is_contended) {
  pacer.count_transactions(transactions_per_second);
  pacer.record_batch_start(Instant(1s));
  return pacer.get_delay(Instant(1s), is_contended);
}

TEST(BatchPacer, AddsNoDelayAfterAnIdlePeriod) {
  BatchPacer pacer(kOptions, 1, 1);
  pacer.count_transactions(1'000'000);
  pacer.record_batch_start(Instant(1s));
  EXPECT_EQ(pacer.get_delay(Instant(1s + 2ms), false), 0s);
}

TEST(BatchPacer, IntervalFollowsTheLoadExceptUnderContention) {
  EXPECT_EQ(measure_interval({kOptions, 1, 1}, 1, false), 100us);
  EXPECT_EQ(measure_interval({kOptions, 1, 1}, 500, false), 1ms);
  EXPECT_EQ(measure_interval({kOptions, 1, 1}, 5000, false), 2ms);
  EXPECT_EQ(measure_interval({kOptions, 1, 1}, 5000, true), 25us);
}

TEST(BatchPacer, NoClusterSizeExceedsTheMaximumInterval) {
  EXPECT_EQ(measure_interval({kOptions, 6, 3}, 1, false), 1800us);
  EXPECT_EQ(measure_interval({kOptions, 25, 17}, 5000, false), 2ms);
  EXPECT_EQ(measure_interval({kOptions, 25, 17}, 5000, true), 2ms);
}

TEST(BatchPacer, IntervalFollowsTheLatencyWhileABatchIsOpen) {
  const auto measure_delay = [](Duration latency, int open_count, bool is_contended) {
    BatchPacer pacer(kOptions, 1, 1);
    for (int count = 0; count <= open_count; ++count) pacer.record_batch_start(Instant(1s));
    pacer.record_batch_end(latency);
    return pacer.get_delay(Instant(1s), is_contended);
  };
  EXPECT_EQ(measure_delay(2ms, 1, false), 2ms);
  EXPECT_EQ(measure_delay(2ms, 1, true), 250us);
  EXPECT_EQ(measure_delay(10ms, 1, false), 3ms);
  EXPECT_EQ(measure_delay(80ms, 1, false), 10ms);
  EXPECT_EQ(measure_delay(80ms, 0, false), 100us);
}

TEST(BatchPacer, SlowBatchesOfManyProxiesAreHalfOfTheirLatencyApart) {
  const auto measure_delay = [](size_t proxy_count, Duration latency, bool is_contended) {
    BatchPacer pacer({10us, 2ms, 1000, 300us}, proxy_count, 1);
    for (int count = 0; count < 2; ++count) pacer.record_batch_start(Instant(1s));
    pacer.record_batch_end(latency);
    return pacer.get_delay(Instant(1s), is_contended);
  };
  EXPECT_EQ(measure_delay(20, 4ms, false), 3ms);
  EXPECT_EQ(measure_delay(20, 10ms, false), 5ms);
  EXPECT_EQ(measure_delay(20, 24ms, false), 6ms);
  EXPECT_EQ(measure_delay(20, 24ms, true), 3ms);
  EXPECT_EQ(measure_delay(10, 24ms, false), 3ms);
}

}  // namespace
}  // namespace cirrus
