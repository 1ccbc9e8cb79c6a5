#include "cluster/quotas/latency_buckets.h"

#include <cmath>
#include <numeric>

namespace cirrus {
namespace {

constexpr size_t kBucketCount = 80;

Duration get_upper_bound(size_t bucket) {
  constexpr std::array<Duration, 4> kFirstBounds{125us, 150us, 175us, 210us};
  return kFirstBounds[bucket % kFirstBounds.size()] * (int64_t{1} << bucket / kFirstBounds.size());
}

void add_to_bucket(OperationSample& sample, size_t bucket, uint64_t operation_count) {
  bucket = std::min(bucket, kBucketCount - 1);
  sample.latency_counts.resize(std::max(sample.latency_counts.size(), bucket + 1));
  sample.latency_counts[bucket] += operation_count;
}

}  // namespace

void add_latency(OperationSample& sample, Duration latency, uint64_t operation_count) {
  size_t bucket = 0;
  while (bucket < kBucketCount && latency > get_upper_bound(bucket)) ++bucket;
  add_to_bucket(sample, bucket, operation_count);
  sample.total_latency += latency * static_cast<int64_t>(operation_count);
}

void merge_samples(OperationSample& total, const OperationSample& part) {
  for (const auto count : {&OperationSample::served_count, &OperationSample::served_bytes,
                           &OperationSample::conflict_count, &OperationSample::throttled_count,
                           &OperationSample::shed_count}) {
    total.*count += part.*count;
  }
  for (size_t bucket = 0; bucket < part.latency_counts.size(); ++bucket) {
    add_to_bucket(total, bucket, part.latency_counts[bucket]);
  }
  total.total_latency += part.total_latency;
  total.total_wait += part.total_wait;
}

std::optional<Duration> compute_latency_quantile(const OperationSample& sample, double fraction) {
  const std::vector<uint64_t>& counts = sample.latency_counts;
  const auto total_count = static_cast<double>(std::reduce(counts.begin(), counts.end()));
  const auto rank = static_cast<uint64_t>(std::max(std::ceil(fraction * total_count), 1.0));
  uint64_t count = 0;
  for (size_t bucket = 0; bucket < std::min(counts.size(), kBucketCount); ++bucket) {
    count += counts[bucket];
    if (count >= rank) return get_upper_bound(bucket);
  }
  return std::nullopt;
}

}  // namespace cirrus
