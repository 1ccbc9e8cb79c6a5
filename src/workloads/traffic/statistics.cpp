#include "workloads/traffic/statistics.h"

#include <algorithm>
#include <bit>
#include <cmath>

namespace cirrus::traffic {

void LatencyHistogram::record(Duration latency) {
  const auto microseconds =
      static_cast<uint64_t>(std::clamp<int64_t>(latency / 1us, 0, (int64_t{1} << kMaxBits) - 1));
  const int shift =
      std::max(0, static_cast<int>(std::bit_width(microseconds)) - kPrecisionBits - 1);
  buckets_[(shift << kPrecisionBits) + (microseconds >> shift)].add(1);
}

void LatencyHistogram::add(const LatencyHistogram& other, int64_t factor) {
  for (size_t index = 0; index < buckets_.size(); ++index) {
    buckets_[index].add(factor * other.buckets_[index].get());
  }
}

int64_t LatencyHistogram::compute_sample_count() const {
  int64_t sample_count = 0;
  for (const Count& bucket : buckets_) sample_count += bucket.get();
  return sample_count;
}

Duration LatencyHistogram::compute_quantile(double fraction) const {
  auto remaining_count = static_cast<int64_t>(std::ceil(fraction * compute_sample_count()));
  if (remaining_count == 0) return {};
  int64_t index = 0;
  for (; remaining_count > buckets_[index].get(); ++index) remaining_count -= buckets_[index].get();
  const int64_t shift = std::max<int64_t>(0, (index >> kPrecisionBits) - 1);
  return std::chrono::microseconds((index - (shift << kPrecisionBits) + 1) << shift);
}

void LoadStatistics::add(const LoadStatistics& other, int64_t factor) {
  for (const auto count :
       {&LoadStatistics::commit_count, &LoadStatistics::write_commit_count,
        &LoadStatistics::attempt_count, &LoadStatistics::unknown_outcome_count}) {
    (this->*count).add(factor * (other.*count).get());
  }
  for (const auto histogram : {&LoadStatistics::read_only_latency, &LoadStatistics::writing_latency,
                               &LoadStatistics::read_version_latency, &LoadStatistics::read_latency,
                               &LoadStatistics::commit_latency}) {
    (this->*histogram).add(other.*histogram, factor);
  }
}

}  // namespace cirrus::traffic
