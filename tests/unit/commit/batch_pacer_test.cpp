#include "cluster/batch_pacer.h"

#include <gtest/gtest.h>

#include <deque>
#include <vector>

namespace cirrus {
namespace {

constexpr PacingOptions kOptions = {100us, 2ms, 1000};

Duration measure_interval(BatchPacer pacer, size_t transactions_per_second, bool is_contended) {
  pacer.record_request(1, transactions_per_second, Instant(1s));
  pacer.record_batch_start(Instant(1s));
  return pacer.get_delay(Instant(1s), is_contended);
}

TEST(BatchPacer, AddsNoDelayAfterAnIdlePeriod) {
  BatchPacer pacer(kOptions, 1, 1);
  pacer.record_request(1, 1'000'000, Instant(1s));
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

struct Load {
  uint64_t connection_count = 0;
  Duration request_interval{};  // Of all connections together.
  bool is_contended = false;
};

// Returns the start times of the batches in the last 300 ms of 1 s, if each takes 500 µs.
std::vector<Instant> list_batch_times(const PacingOptions& options, const Load& load) {
  BatchPacer pacer(options, 1, 1);
  std::vector<Instant> times;
  std::deque<Instant> open_batches;
  uint64_t request_count = 0;
  bool has_requests = false;
  for (Instant now(1s); now < Instant(2s); now += 10us) {
    if (now.time_since_epoch() % load.request_interval == 0s) {
      pacer.record_request(++request_count % load.connection_count, 1, now);
      has_requests = true;
    }
    if (!open_batches.empty() && open_batches.front() + 500us <= now) {
      pacer.record_batch_end(500us);
      open_batches.pop_front();
    }
    if (!has_requests || pacer.get_delay(now, load.is_contended) > 0s) continue;
    pacer.record_batch_start(now);
    open_batches.push_back(now);
    has_requests = false;
    if (now >= Instant(1700ms)) times.push_back(now);
  }
  return times;
}

constexpr PacingOptions kCommitOptions = {250us, 3ms, 40'000};

TEST(BatchPacer, TicksLastAtMostHalfOfTheTimeBetweenTheRequestsOfAConnection) {
  EXPECT_EQ(list_batch_times(kCommitOptions, {100, 100us}).size(), 100);
  EXPECT_EQ(list_batch_times(kCommitOptions, {50, 100us}).size(), 200);
}

TEST(BatchPacer, ProxiesWithDifferentIntervalsShareTheirTicks) {
  EXPECT_TRUE(std::ranges::includes(list_batch_times({100us, 1500us, 160'000}, {200, 30us}),
                                    list_batch_times(kCommitOptions, {100, 100us})));
}

TEST(BatchPacer, FewConnectionsSerialRequestsAndContentionWaitForNoTick) {
  EXPECT_EQ(list_batch_times(kCommitOptions, {7, 100us}).size(),
            list_batch_times(kCommitOptions, {1, 100us}).size());
  EXPECT_EQ(list_batch_times(kCommitOptions, {100, 500us}).size(), 600);
  EXPECT_EQ(list_batch_times(kCommitOptions, {100, 100us, true}).size(), 3000);
}

}  // namespace
}  // namespace cirrus
