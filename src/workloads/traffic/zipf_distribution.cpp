#include "workloads/traffic/zipf_distribution.h"

#include <algorithm>
#include <cmath>

namespace cirrus::traffic {

ZipfDistribution::ZipfDistribution(uint32_t count, double exponent)
    : count_(count),
      exponent_(exponent),
      min_area_(compute_integral(1.5) - 1),
      max_area_(compute_integral(count + 0.5)),
      acceptance_margin_(2 - invert_integral(compute_integral(2.5) - compute_weight(2))) {}

uint32_t ZipfDistribution::draw_rank(Random& random) const {
  while (true) {
    const double area = min_area_ + random.draw_fraction() * (max_area_ - min_area_);
    const double position = invert_integral(area);
    const auto nearest = std::clamp(static_cast<uint32_t>(std::lround(position)), 1U, count_);
    if (nearest - position <= acceptance_margin_ ||
        area >= compute_integral(nearest + 0.5) - compute_weight(nearest)) {
      return nearest - 1;
    }
  }
}

uint32_t ZipfDistribution::get_rank_at(double fraction) const {
  const double position = invert_integral(min_area_ + fraction * (max_area_ - min_area_));
  return std::clamp(static_cast<uint32_t>(std::lround(position)), 1U, count_) - 1;
}

uint32_t ZipfDistribution::draw_index(Random& random) const {
  // A prime above every count, so the mapping is a bijection.
  constexpr uint64_t kMultiplier = 4'294'967'291;
  return (draw_rank(random) + 1) * kMultiplier % count_;
}

double ZipfDistribution::compute_weight(double position) const {
  return std::pow(position, -exponent_);
}

double ZipfDistribution::compute_integral(double position) const {
  return std::pow(position, 1 - exponent_) / (1 - exponent_);
}

double ZipfDistribution::invert_integral(double area) const {
  return std::pow(area * (1 - exponent_), 1 / (1 - exponent_));
}

}  // namespace cirrus::traffic
