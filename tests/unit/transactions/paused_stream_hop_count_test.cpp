#include "roles/log/log_options.h"
#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kHopDuration = 2ms;

ClusterOptions make_options(bool are_logs_busy) {
  ClusterOptions options;
  NetworkModel& network = options.world.network;
  network.min_latency = network.max_latency = kHopDuration;
  network.short_write_probability = 0;
  options.roles.log->max_unrequested_batches_per_second = are_logs_busy ? 1 : 1'000'000;
  return options;
}

// The parameter tells whether the logs pause their streams. A second client writes all the time.
class StreamHopCount : public TransactionFixture, public testing::WithParamInterface<bool> {
 protected:
  StreamHopCount() : TransactionFixture(make_options(GetParam())) {
    cluster_.get_client().spawn(write_continuously());
    world_.run_for(1s);
  }

  Task<Status> write_value(Bytes key, Bytes value) {
    Transaction transaction(database_);
    transaction.set(key, value);
    co_return co_await transaction.commit();
  }

  Task<> write_continuously() {
    while (true) EXPECT_EQ(get_outcome_name(co_await write_value("other", "value")), "ok");
  }

  Task<Duration> time_dependent_read() {
    Transaction transaction(database_);
    EXPECT_EQ(get_outcome_name(co_await transaction.get_read_version()), "ok");
    const Duration start_time = world_.get_time();
    EXPECT_EQ(*co_await transaction.get("key"), "old");
    co_return world_.get_time() - start_time;
  }

  Task<Duration> time_read_after_write() {
    const Bytes key = fmt::format("key/{}", ++change_count_);
    EXPECT_EQ(get_outcome_name(co_await write_value(key, "new")), "ok");
    const Duration start_time = world_.get_time();
    Transaction transaction(database_);
    EXPECT_EQ(*co_await transaction.get(key), "new");
    co_return world_.get_time() - start_time;
  }

  // From the acknowledgment of the change.
  Task<Duration> time_watch() {
    Transaction transaction(database_);
    Watch watch = transaction.watch("watched");
    EXPECT_EQ(get_outcome_name(co_await transaction.commit()), "ok");
    // A fixed delay would lock the change to one phase of the other writer's commits.
    co_await sleep_for(world_.get_random().draw_duration(130ms, 160ms));
    EXPECT_EQ(get_outcome_name(co_await write_value("watched", serialize(++change_count_))), "ok");
    const Duration start_time = world_.get_time();
    EXPECT_EQ(get_outcome_name(co_await watch.wait_for_change()), "ok");
    co_return world_.get_time() - start_time;
  }

  double measure_hop_count(Task<Duration> (StreamHopCount::*time_operation)(), Duration pause) {
    constexpr int kWarmUpCount = 100;
    constexpr int kMeasuredCount = 100;
    Duration total_latency{};
    for (int index = 0; index < kWarmUpCount + kMeasuredCount; ++index) {
      world_.run_for(pause);
      const Duration latency = cluster_.run((this->*time_operation)());
      if (index >= kWarmUpCount) total_latency += latency;
    }
    const double hop_count = to_seconds(total_latency) / to_seconds(kHopDuration) / kMeasuredCount;
    fmt::print("{:.2f} hops\n", hop_count);
    return hop_count;
  }

  double measure_reads(Duration pause) {
    return measure_hop_count(&StreamHopCount::time_dependent_read, pause);
  }
  double measure_reads_after_writes(Duration pause) {
    return measure_hop_count(&StreamHopCount::time_read_after_write, pause);
  }
  double measure_watches() { return measure_hop_count(&StreamHopCount::time_watch, 0s); }

  uint64_t change_count_ = 0;
};

TEST_P(StreamHopCount, RareDependentReadCostsAtMostOneExchangeWithALog) {
  EXPECT_LE(measure_reads(230ms), GetParam() ? 4.2 : 2.2);
}

TEST_P(StreamHopCount, FrequentDependentReadsDoNotWaitForTheStream) {
  EXPECT_LE(measure_reads(0s), 2.2);
}

TEST_P(StreamHopCount, ReadOfAJustWrittenKeyIsNotRepeated) {
  for (const Duration pause : {230ms, 0ms}) EXPECT_LE(measure_reads_after_writes(pause), 4.2);
}

TEST_P(StreamHopCount, WatchFiresWithTheNextRecord) { EXPECT_LE(measure_watches(), 4.2); }

INSTANTIATE_TEST_SUITE_P(, StreamHopCount, testing::Bool());

}  // namespace
}  // namespace cirrus::simulator
