#pragma once

#include <array>
#include <vector>

#include "protocol/node_messages.h"

namespace cirrus {

// Counts durations in buckets whose upper bounds double from 125 µs to about 4 s.
class DurationHistogram {
 public:
  void record_duration(Duration duration, uint64_t sample_count = 1);

  // Appends the series of the Prometheus histogram `<name>_seconds`.
  void append_metrics(std::string_view name, std::vector<Metric>& metrics) const;

 private:
  static constexpr Duration kFirstBound = 125us;
  static constexpr size_t kBoundCount = 16;

  static Duration get_bound(size_t index) { return kFirstBound * (int64_t{1} << index); }

  std::array<uint64_t, kBoundCount + 1> counts_{};  // The last bucket has no upper bound.
  double total_seconds_ = 0;
};

}  // namespace cirrus
