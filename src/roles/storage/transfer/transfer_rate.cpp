#include "roles/storage/transfer/transfer_rate.h"

#include <algorithm>
#include <cmath>

namespace cirrus::storage {
namespace {

// The rate is stable if a fifth of the samples exceed the target.
constexpr double kIncreaseFactor = 1.1;
constexpr double kDecreaseFactor = 0.7;
// An unused limit has not been tested, so it decays.
constexpr double kUnusedFactor = 0.97;

constexpr double kMaxSampleCount = 32;
constexpr Duration kMinTolerance = 4ms;

// A node whose reads wait this long is overloaded, however usual that is.
constexpr Duration kMaxReadDelay = 50ms;

}  // namespace

void TransferRate::add_sample(const Sample& sample) {
  const Duration delay = sample.round_trip + sample.read_delay + sample.commit_delay;
  const bool is_overloaded = sample.read_delay > kMaxReadDelay;
  const bool is_congested = is_overloaded || delay > get_target_delay();
  const bool is_quiet = std::min(rate_, sample.bytes_per_second) <= min_rate_;
  if (is_quiet && !is_overloaded) usual_delay_.add_sample(to_seconds(delay));
  recent_delay_.add_sample(to_seconds(delay));
  // Transfers never shorten a delay, so the usual one has fallen.
  if (recent_delay_.mean < usual_delay_.mean / 2) usual_delay_ = recent_delay_;
  if (is_congested) {
    rate_ *= kDecreaseFactor;
  } else {
    rate_ *= sample.bytes_per_second >= rate_ / 2 ? kIncreaseFactor : kUnusedFactor;
  }
  rate_ = std::min(std::max(rate_, min_rate_), max_rate_);
}

Duration TransferRate::get_target_delay() const {
  return from_seconds(usual_delay_.mean + std::max({usual_delay_.mean, 2 * usual_delay_.deviation,
                                                    to_seconds(kMinTolerance)}));
}

void TransferRate::MovingAverage::add_sample(double value) {
  sample_count = std::min(sample_count + 1, kMaxSampleCount);
  mean += (value - mean) / sample_count;
  deviation += (std::abs(value - mean) - deviation) / sample_count;
}

}  // namespace cirrus::storage
