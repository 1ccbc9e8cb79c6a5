#include "roles/controller/failure_detection/failure_timeout.h"

#include <algorithm>
#include <cmath>

namespace cirrus::controller {
namespace {

constexpr int kMeanSampleCount = 256;
// The mean predicts the stalls of a network before the first long one has been seen.
constexpr int kMeanFactor = 25;
constexpr int kPeakFactor = 2;
// The rate at which a 100 Mbit/s link sends a commit to three logs.
constexpr double kMinCommitBytesPerSecond = 4e6;

}  // namespace

void FailureTimeout::adopt_timeout(Duration timeout, Duration now) {
  raise_peak(timeout / kPeakFactor, now);
}

void FailureTimeout::record_round_trip(Duration round_trip, Duration now) {
  if (round_trip >= options_.max_failure_timeout) return;
  round_trip = std::min(round_trip, get_timeout(now));
  raise_peak(round_trip, now);
  mean_round_trip_ += (round_trip - mean_round_trip_) / kMeanSampleCount;
}

void FailureTimeout::record_false_alarm(Duration now) { raise_peak(get_timeout(now), now); }

Duration FailureTimeout::get_timeout(Duration now, uint64_t outstanding_bytes) const {
  const Duration idle_timeout =
      std::max(options_.min_failure_timeout + kMeanFactor * mean_round_trip_,
               kPeakFactor * get_peak_round_trip(now));
  const Duration transfer_time =
      from_seconds(static_cast<double>(outstanding_bytes) / kMinCommitBytesPerSecond);
  return std::min(idle_timeout + transfer_time, options_.max_failure_timeout);
}

Duration FailureTimeout::get_peak_round_trip(Duration now) const {
  const double half_life_count =
      to_seconds(now - peak_time_) / to_seconds(options_.failure_timeout_half_life);
  return from_seconds(to_seconds(peak_round_trip_) * std::exp2(-half_life_count));
}

void FailureTimeout::raise_peak(Duration round_trip, Duration now) {
  if (round_trip <= get_peak_round_trip(now)) return;
  peak_round_trip_ = round_trip;
  peak_time_ = now;
}

}  // namespace cirrus::controller
