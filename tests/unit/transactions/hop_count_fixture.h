#pragma once

#include "unit/transactions/transaction_fixture.h"

namespace cirrus::simulator {

// A cluster in which each message between two processes takes kHopDuration, so that the latency of
// a transaction counts its serial hops.
class HopCountFixture : public TransactionFixture {
 protected:
  static constexpr Duration kHopDuration = 20ms;
  // Covers the time of the disks and the CPUs, in hops.
  static constexpr double kTolerance = 0.2;

  enum class Access : uint8_t { read, blind_write, read_and_rewrite };

  explicit HopCountFixture(ClusterOptions options = {})
      : TransactionFixture(add_hop_duration(std::move(options))) {}

  // Returns the mean over one client's consecutive transactions, which each use another key and
  // follow the previous one after `pause`.
  double measure_hop_count(Access access, Duration pause = {}) {
    constexpr int kWarmUpCount = 30;
    constexpr int kMeasuredCount = 30;
    Duration total_latency{};
    for (int index = 0; index < kWarmUpCount + kMeasuredCount; ++index) {
      world_.run_for(pause);
      const Duration start_time = world_.get_time();
      EXPECT_EQ(run_to_outcome(access_key(access, fmt::format("key/{}", index))), "ok");
      if (index >= kWarmUpCount) total_latency += world_.get_time() - start_time;
    }
    const double hop_count = to_seconds(total_latency) / to_seconds(kHopDuration) / kMeasuredCount;
    fmt::print("{:.2f} hops with pauses of {} s\n", hop_count, to_seconds(pause));
    return hop_count;
  }

 private:
  static ClusterOptions add_hop_duration(ClusterOptions options) {
    NetworkModel& network = options.world.network;
    network.min_latency = network.max_latency = kHopDuration;
    network.short_write_probability = 0;
    return options;
  }

  Task<Status> access_key(Access access, Bytes key) {
    Transaction transaction(database_);
    if (access != Access::blind_write) {
      const auto value = co_await transaction.get(key);
      CIRRUS_CO_RETURN_IF_ERROR(value);
    }
    if (access != Access::read) transaction.set(key, "value");
    co_return co_await transaction.commit();
  }
};

}  // namespace cirrus::simulator
