#pragma once

#include <cstdint>

#include "base/random.h"

namespace cirrus::traffic {

// Draws ranks in [0, count), rank r with a probability proportional to (r + 1)^-exponent. It uses
// the rejection-inversion method of Hörmann and Derflinger, which needs no table.
class ZipfDistribution {
 public:
  // Requires: count > 0 and 0 <= exponent < 1.
  ZipfDistribution(uint32_t count, double exponent);

  uint32_t draw_rank(Random& random) const;

  // The inverse of the distribution function. It omits the rejection step, so the probability of
  // a rank is off by at most 3%.
  uint32_t get_rank_at(double fraction) const;

  // Draws a rank and permutes it, so that popular indexes are not adjacent.
  uint32_t draw_index(Random& random) const;

 private:
  double compute_weight(double position) const;
  double compute_integral(double position) const;
  double invert_integral(double area) const;

  uint32_t count_;
  double exponent_;
  double min_area_;
  double max_area_;
  // A draw that rounds up by at most this much is accepted without the exact test.
  double acceptance_margin_;
};

}  // namespace cirrus::traffic
