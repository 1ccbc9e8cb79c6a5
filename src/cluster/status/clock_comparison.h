#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/node_messages.h"
#include "protocol/zone_label.h"

namespace cirrus {

// Finds the nodes whose wall clocks differ from the median. They refuse valid credentials or accept
// expired ones. Each zone has the same weight, because the nodes of a machine share its clock.
class ClockComparison {
 public:
  // `reports` are those of the live nodes.
  explicit ClockComparison(const std::vector<const NodeReport*>& reports) {
    ZoneMap<std::vector<int64_t>> times_by_zone;
    for (const NodeReport* report : reports) {
      if (!report->wall_time_seconds.has_value()) continue;
      times_by_zone[report->node.zone].push_back(*report->wall_time_seconds);
    }
    std::map<int64_t, double> weights_by_time;
    for (const auto& [zone, times] : times_by_zone) {
      for (const int64_t seconds : times) {
        weights_by_time[seconds] += 1 / static_cast<double>(times.size());
      }
    }
    constexpr double kRoundingError = 1e-9;
    double remaining_weight = static_cast<double>(times_by_zone.size()) / 2;
    for (const auto& [seconds, weight] : weights_by_time) {
      if (remaining_weight > kRoundingError) lower_median_seconds_ = seconds;
      if (remaining_weight > -kRoundingError) upper_median_seconds_ = seconds;
      remaining_weight -= weight;
    }
  }

  // Zero for any time between the two medians.
  int64_t get_offset_seconds(const NodeReport& report) const {
    const int64_t seconds = report.wall_time_seconds.value_or(lower_median_seconds_);
    return seconds - std::clamp(seconds, lower_median_seconds_, upper_median_seconds_);
  }

  // Set if half of the clocks differ from the others, so that nothing tells which are wrong.
  std::optional<int64_t> find_split_seconds() const {
    const int64_t seconds = upper_median_seconds_ - lower_median_seconds_;
    return seconds > kMaxOffsetSeconds ? std::optional(seconds) : std::nullopt;
  }

  bool has_wrong_clock(const NodeReport& report) const {
    return std::abs(get_offset_seconds(report)) > kMaxOffsetSeconds;
  }

 private:
  static constexpr int64_t kMaxOffsetSeconds = 60;  // Far above the age of a live node's report.

  int64_t lower_median_seconds_ = 0;
  int64_t upper_median_seconds_ = 0;
};

}  // namespace cirrus
