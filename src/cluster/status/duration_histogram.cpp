#include "cluster/status/duration_histogram.h"

namespace cirrus {

void DurationHistogram::record_duration(Duration duration, uint64_t sample_count) {
  size_t index = 0;
  while (index < kBoundCount && duration > get_bound(index)) ++index;
  counts_[index] += sample_count;
  total_seconds_ += to_seconds(duration) * static_cast<double>(sample_count);
}

void DurationHistogram::append_metrics(std::string_view name, std::vector<Metric>& metrics) const {
  uint64_t count = 0;
  for (size_t index = 0; index <= kBoundCount; ++index) {
    count += counts_[index];
    const std::string bound =
        index == kBoundCount ? "+Inf" : fmt::format("{}", to_seconds(get_bound(index)));
    metrics.push_back(
        make_metric(fmt::format(R"({}_seconds_bucket{{le="{}"}})", name, bound), count));
  }
  metrics.push_back(make_metric(fmt::format("{}_seconds_sum", name), total_seconds_));
  metrics.push_back(make_metric(fmt::format("{}_seconds_count", name), count));
}

}  // namespace cirrus
