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

std::vector<std::pair<int64_t, int64_t>> LatencyHistogram::list_buckets() const {
  std::vector<std::pair<int64_t, int64_t>> buckets;
  for (int64_t index = 0; index < std::ssize(buckets_); ++index) {
    const int64_t count = buckets_[index].get();
    const int64_t shift = std::max<int64_t>(0, (index >> kPrecisionBits) - 1);
    if (count != 0) buckets.emplace_back((index - (shift << kPrecisionBits) + 1) << shift, count);
  }
  return buckets;
}

Duration LatencyHistogram::compute_quantile(double fraction) const {
  auto remaining_count = static_cast<int64_t>(std::ceil(fraction * compute_sample_count()));
  for (const auto& [microseconds, count] : list_buckets()) {
    remaining_count -= count;
    if (remaining_count <= 0) return std::chrono::microseconds(microseconds);
  }
  return {};
}

void LoadStatistics::add(const LoadStatistics& other, int64_t factor) {
  for (const auto count :
       {&LoadStatistics::read_only_commit_count, &LoadStatistics::write_commit_count,
        &LoadStatistics::attempt_count, &LoadStatistics::unknown_outcome_count}) {
    (this->*count).add(factor * (other.*count).get());
  }
  for (const auto histogram : {&LoadStatistics::read_only_latency, &LoadStatistics::writing_latency,
                               &LoadStatistics::read_version_latency, &LoadStatistics::read_latency,
                               &LoadStatistics::commit_latency, &LoadStatistics::delivery_latency,
                               &LoadStatistics::expiry_lag}) {
    (this->*histogram).add(other.*histogram, factor);
  }
}

}  // namespace cirrus::traffic
