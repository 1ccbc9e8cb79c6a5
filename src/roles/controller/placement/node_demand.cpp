#include "roles/controller/placement/node_demand.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace cirrus::controller {
namespace {

constexpr double kHeadroomFactor = 1.25;

}  // namespace

void NodeDemand::advance_clock(Duration now) {
  if (now - sample_time_ < options_.demand_sample_period) return;
  const double seconds = to_seconds(now - std::exchange(sample_time_, now));
  record_sample(std::exchange(work_seconds_, 0) / seconds);
}

void NodeDemand::adopt_excess_load() {
  if (excess_loads_.size() < 2) return;
  const double sustained_load = std::ranges::min(std::exchange(excess_loads_, {}));
  node_count_ = static_cast<uint32_t>(std::ceil(kHeadroomFactor * sustained_load));
  last_needed_time_ = sample_time_;
}

void NodeDemand::record_sample(double load) {
  load > node_count_ ? excess_loads_.push_back(load) : excess_loads_.clear();
  if (excess_loads_.size() >= growth_sample_count_) adopt_excess_load();

  const uint32_t reduced_count = (node_count_ + 1) / 2;
  if (kHeadroomFactor * load > reduced_count) last_needed_time_ = sample_time_;
  if (sample_time_ - last_needed_time_ < options_.demand_retention) return;
  node_count_ = reduced_count;
  last_needed_time_ = sample_time_;
}

}  // namespace cirrus::controller
