#pragma once

#include <algorithm>
#include <vector>

#include "protocol/node_messages.h"

namespace cirrus {

// Finds the nodes whose wall clocks differ from the median. They refuse valid credentials or accept
// expired ones.
class ClockComparison {
 public:
  // `reports` are those of the live nodes.
  explicit ClockComparison(const std::vector<const NodeReport*>& reports) {
    std::vector<int64_t> times;
    for (const NodeReport* report : reports) {
      if (report->wall_time_seconds.has_value()) times.push_back(*report->wall_time_seconds);
    }
    if (times.empty()) return;
    const auto median = times.begin() + (std::ssize(times) - 1) / 2;
    std::ranges::nth_element(times, median);
    median_seconds_ = *median;
  }

  int64_t get_offset_seconds(const NodeReport& report) const {
    return report.wall_time_seconds.value_or(median_seconds_) - median_seconds_;
  }

  bool has_wrong_clock(const NodeReport& report) const {
    return std::abs(get_offset_seconds(report)) > kMaxOffsetSeconds;
  }

 private:
  static constexpr int64_t kMaxOffsetSeconds = 60;  // Far above the age of a live node's report.

  int64_t median_seconds_ = 0;
};

}  // namespace cirrus
