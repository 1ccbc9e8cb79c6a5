#pragma once

#include <algorithm>
#include <cstdint>

namespace cirrus::conversion {

// Keeps a conversion from outrunning the deletions and compactions that free the source's space. It
// has no I/O.
//
// Invariant: a step starts only while the copy's tables exceed a baseline by at most a quarter, or
// by `min_growth_bytes`. The baseline is their first size, or a later one that compactions have
// failed to lower, because the rows have grown or take more space in the target.
class GrowthLimit {
 public:
  static constexpr uint32_t kMaxRefusalCount = 120;

  explicit GrowthLimit(uint64_t min_growth_bytes) : min_growth_bytes_(min_growth_bytes) {}

  // Call it before each attempt at a step.
  bool admit_step(uint64_t table_bytes) {
    if (baseline_bytes_ == 0 || refusal_count_ == kMaxRefusalCount) baseline_bytes_ = table_bytes;
    const bool is_admitted =
        table_bytes <= baseline_bytes_ + std::max(baseline_bytes_ / 4, min_growth_bytes_);
    if (is_admitted || refusal_count_ == 0 || table_bytes < lowest_refused_bytes_) {
      lowest_refused_bytes_ = table_bytes;
      refusal_count_ = 0;
    }
    if (!is_admitted) ++refusal_count_;
    return is_admitted;
  }

 private:
  uint64_t min_growth_bytes_;
  uint64_t baseline_bytes_ = 0;
  uint64_t lowest_refused_bytes_ = 0;
  uint32_t refusal_count_ = 0;  // Since `lowest_refused_bytes_` was measured.
};

}  // namespace cirrus::conversion
