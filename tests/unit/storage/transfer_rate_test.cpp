#include "roles/storage/transfer/transfer_rate.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>

#include "base/random.h"

namespace cirrus::storage {
namespace {

// A resource whose delays are exponential, with the mean of a queue at its utilization.
class TransferRateControl : public testing::Test {
 protected:
  static constexpr double kMinRate = 16;
  static constexpr double kMaxRate = 1024;

  // Returns the mean rate of a transfer that would use `demand`.
  double run_transfer(double demand) {
    constexpr int kSampleCount = 1000;
    double rate_sum = 0;
    for (int index = 0; index < kSampleCount; ++index) {
      const double rate = std::min(demand, rate_.get_bytes_per_second());
      const double mean_seconds = to_seconds(base_delay_) / std::max(1 - rate / capacity_, 0.01);
      rate_.add_sample({from_seconds(-std::log(1 - random_.draw_fraction()) * mean_seconds),
                        read_delay_,
                        {},
                        rate});
      rate_sum += rate;
    }
    return rate_sum / kSampleCount;
  }

  Duration base_delay_ = 3ms;
  Duration read_delay_{};
  double capacity_ = 1e9;
  Random random_{1};
  TransferRate rate_{kMinRate, kMaxRate};
};

TEST_F(TransferRateControl, UsesIdleHardwareDespiteRandomDelays) {
  run_transfer(0);
  EXPECT_GT(run_transfer(kMaxRate), kMaxRate / 2);
}

TEST_F(TransferRateControl, StaysBelowTheCapacity) {
  capacity_ = 200;
  run_transfer(0);
  for (int round = 0; round < 10; ++round) {
    const double rate = run_transfer(kMaxRate);
    EXPECT_GT(rate, 0.15 * capacity_);
    EXPECT_LT(rate, 0.7 * capacity_);
  }
}

TEST_F(TransferRateControl, RecoversFromADelayWithAnotherCause) {
  run_transfer(0);
  base_delay_ = 30ms;
  run_transfer(kMaxRate);
  EXPECT_GT(run_transfer(kMaxRate), kMaxRate / 4);
}

TEST_F(TransferRateControl, KeepsTheMinimumOnAnOverloadedNode) {
  read_delay_ = 200ms;
  run_transfer(0);
  EXPECT_EQ(run_transfer(kMaxRate), kMinRate);
}

TEST_F(TransferRateControl, DoesNotRaiseAnUnusedLimit) {
  run_transfer(50);
  EXPECT_LT(rate_.get_bytes_per_second(), 125);
}

}  // namespace
}  // namespace cirrus::storage
