#pragma once

#include <algorithm>

#include "base/time.h"

namespace cirrus::client {

// The margin with which a commit begins. If the configured one is shorter than the way to a batch,
// each commit would expire several times, and those transmissions would lengthen the way further.
class ExpiryMargin {
 public:
  explicit ExpiryMargin(Duration configured_margin) : configured_margin_(configured_margin) {}

  Duration get_initial_margin() const { return std::max(configured_margin_, learned_margin_); }

  // Returns the margin for the next transmission of a commit that has expired with `margin`.
  Duration record_expiry(Duration margin) {
    const Duration next_margin = std::min(2 * margin, kMaxMargin);
    learned_margin_ = std::clamp(next_margin, learned_margin_, kMaxLearnedMargin);
    return next_margin;
  }

  void record_success() { learned_margin_ -= learned_margin_ / 64; }

 private:
  static constexpr Duration kMaxMargin = 1h;
  // A lost reply costs the margin in time, and a recovery also lets commits expire.
  static constexpr Duration kMaxLearnedMargin = 1s;

  Duration configured_margin_;
  Duration learned_margin_{};
};

}  // namespace cirrus::client
