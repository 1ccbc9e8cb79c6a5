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
  low_load_.reset();
  const double sustained_load = std::ranges::min(std::exchange(excess_loads_, {}));
  node_count_ = static_cast<uint32_t>(std::ceil(kHeadroomFactor * sustained_load));
  last_needed_time_ = sample_time_;
}

// The report of a saturated node may be late, which moves its work to the next sample. A low sample
// therefore ends the excess only if its mean with the next one is low too.
void NodeDemand::update_excess_loads(double load) {
  if (const std::optional<double> low_load = std::exchange(low_load_, std::nullopt)) {
    const double mean_load = (*low_load + load) / 2;
    if (mean_load > node_count_) {
      excess_loads_.insert(excess_loads_.end(), 2, mean_load);
      return;
    }
    excess_loads_.clear();
  }
  if (load > node_count_) {
    excess_loads_.push_back(load);
  } else if (!excess_loads_.empty()) {
    low_load_ = load;
  }
}

void NodeDemand::record_sample(double load) {
  update_excess_loads(load);
  if (excess_loads_.size() >= growth_sample_count_) adopt_excess_load();

  const uint32_t reduced_count = (node_count_ + 1) / 2;
  if (kHeadroomFactor * load > reduced_count) last_needed_time_ = sample_time_;
  if (sample_time_ - last_needed_time_ < options_.demand_retention) return;
  node_count_ = reduced_count;
  last_needed_time_ = sample_time_;
}

}  // namespace cirrus::controller
