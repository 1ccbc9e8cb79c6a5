#include "roles/storage/reads/traffic_sampler.h"

#include <algorithm>
#include <span>

namespace cirrus::storage {
namespace {

constexpr size_t kMaxSampleCount = 4096;
constexpr size_t kMaxSampledKeyBytes = 256;
constexpr Duration kMaxPeriod = 10s;
constexpr Duration kMinPeriod = 10ms;

// A surge is a rate in the last interval of this factor times the earlier one, plus a constant that
// also exceeds the noise of the sampling.
constexpr Duration kSurgeInterval = 500ms;
constexpr double kSurgeFactor = 1.5;
constexpr double kMinSurgeOperationsPerSecond = 1500;
constexpr ptrdiff_t kReportedKeyCount = 16;

}  // namespace

// The distances between samples are random, so that periodic traffic cannot bias them.
void TrafficSampler::add_sample(BytesView key, bool is_write, Instant now) {
  Sample sample{now, Bytes(key.substr(0, kMaxSampledKeyBytes)), 0, is_write};
  for (; countdown_ < 0; sample.operation_count += sample_interval_) {
    countdown_ += random_.draw_between(1, 2 * int64_t{sample_interval_} - 1);
  }
  samples_.push_back(std::move(sample));
  discard_old_samples(now);
  if (now >= next_surge_check_time_) check_for_surge(now);
}

void TrafficSampler::check_for_surge(Instant now) {
  next_surge_check_time_ = now + kSurgeInterval;
  const Instant recent_start = std::max(now - kSurgeInterval, now - (now - period_start_) / 2);
  const auto first_recent = std::ranges::lower_bound(samples_, recent_start, {}, &Sample::time);
  const auto compute_rate = [](auto first, auto last, Duration duration) {
    uint64_t operation_count = 0;
    for (; first != last; ++first) operation_count += first->operation_count;
    return static_cast<double>(operation_count) / to_seconds(duration);
  };
  if (now - recent_start < kMinPeriod) return;
  const double earlier_rate =
      compute_rate(samples_.begin(), first_recent, recent_start - period_start_);
  const double recent_rate = compute_rate(first_recent, samples_.end(), now - recent_start);
  if (recent_rate < kSurgeFactor * earlier_rate + kMinSurgeOperationsPerSecond) return;
  const ptrdiff_t recent_count = samples_.end() - first_recent;
  std::vector<Bytes> keys;
  for (ptrdiff_t index = 0; index < recent_count; index += recent_count / kReportedKeyCount + 1)
    keys.push_back(first_recent[index].key);
  report_surge_(std::move(keys));
}

void TrafficSampler::discard_old_samples(Instant now) {
  period_start_ = std::max(period_start_, now - kMaxPeriod);
  while (!samples_.empty() &&
         (samples_.size() > kMaxSampleCount || samples_.front().time < period_start_)) {
    period_start_ = std::max(period_start_, samples_.front().time);
    samples_.pop_front();
  }
}

void TrafficSampler::estimate_traffic(std::vector<ShardLoad>& loads, Instant now) {
  discard_old_samples(now);
  std::vector<const Sample*> sorted;
  sorted.reserve(samples_.size());
  for (const Sample& sample : samples_) sorted.push_back(&sample);
  std::ranges::sort(sorted, {}, &Sample::key);
  const double seconds = to_seconds(std::max(now - period_start_, kMinPeriod));

  for (ShardLoad& load : loads) {
    if (load.range.is_empty()) continue;
    const std::span samples(std::ranges::lower_bound(sorted, load.range.begin, {}, &Sample::key),
                            std::ranges::lower_bound(sorted, load.range.end, {}, &Sample::key));
    uint64_t read_count = 0;
    uint64_t write_count = 0;
    for (const Sample* sample : samples) {
      (sample->is_write ? write_count : read_count) += sample->operation_count;
    }
    load.reads_per_second = static_cast<double>(read_count) / seconds;
    load.writes_per_second = static_cast<double>(write_count) / seconds;

    uint64_t preceding_count = 0;
    for (const Sample* sample : samples) {
      if (sample->key != samples.front()->key) load.traffic_split_key = sample->key;
      if (!load.traffic_split_key.empty() && 2 * preceding_count >= read_count + write_count) break;
      preceding_count += sample->operation_count;
    }
  }
}

}  // namespace cirrus::storage
