#pragma once

#include <algorithm>

namespace cirrus::client {

// A first read that misses has wasted a storage request. While most of a tenant's first reads miss,
// only one in kOutcomeWeight + 1 is sent before its read version.
class SpeculationThrottle {
 public:
  bool admit_read() {
    if (miss_score_ < kMaxMissScore) return true;
    --miss_score_;
    return false;
  }

  void record_outcome(bool is_hit) {
    miss_score_ = std::clamp(miss_score_ + (is_hit ? -kOutcomeWeight : kOutcomeWeight), 0,
                             kMaxMissScore + kOutcomeWeight);
  }

 private:
  static constexpr int kOutcomeWeight = 8;
  static constexpr int kMaxMissScore = 16 * kOutcomeWeight;

  int miss_score_ = 0;
};

}  // namespace cirrus::client
