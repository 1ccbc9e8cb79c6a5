#pragma once

#include <algorithm>
#include <map>
#include <string_view>
#include <vector>

#include "protocol/node_messages.h"

namespace cirrus {

// Finds the nodes whose wall clocks differ from the median. They refuse valid credentials or accept
// expired ones. Each zone counts once, because the nodes of a machine share its clock.
class ClockComparison {
 public:
  // `reports` are those of the live nodes.
  explicit ClockComparison(const std::vector<const NodeReport*>& reports) {
    std::map<std::string_view, std::vector<int64_t>> times_by_zone;
    for (const NodeReport* report : reports) {
      if (!report->wall_time_seconds.has_value()) continue;
      times_by_zone[report->node.zone].push_back(*report->wall_time_seconds);
    }
    std::vector<int64_t> zone_times;
    zone_times.reserve(times_by_zone.size());
    for (auto& [zone, times] : times_by_zone) zone_times.push_back(select_median(times));
    if (!zone_times.empty()) median_seconds_ = select_median(zone_times);
  }

  int64_t get_offset_seconds(const NodeReport& report) const {
    return report.wall_time_seconds.value_or(median_seconds_) - median_seconds_;
  }

  bool has_wrong_clock(const NodeReport& report) const {
    return std::abs(get_offset_seconds(report)) > kMaxOffsetSeconds;
  }

 private:
  static constexpr int64_t kMaxOffsetSeconds = 60;  // Far above the age of a live node's report.

  static int64_t select_median(std::vector<int64_t>& times) {
    const auto median = times.begin() + (std::ssize(times) - 1) / 2;
    std::ranges::nth_element(times, median);
    return *median;
  }

  int64_t median_seconds_ = 0;
};

}  // namespace cirrus
