#pragma once

#include <algorithm>
#include <cstddef>
#include <utility>

namespace cirrus::storage {

// Keeps the limits of the row table steady while the resident size fluctuates below its ceiling.
// The cache needs a minute to find the popular rows, and a limit that follows the buffers of each
// compaction evicts them every few seconds.
//
// Invariant: it returns the limit unchanged while the resident size is 3% of the memory above the
// ceiling, or has been above it for 2 s. It never raises the limit by more than about 1% above a
// size that the table has already had.
class LimitHysteresis {
 public:
  // All sizes are on the scale of the limit.
  struct Sample {
    size_t used_bytes = 0;
    // The limit that follows from the resident size alone, and its maximum.
    size_t limit_bytes = 0;
    size_t max_limit_bytes = 0;
    // The distance from the resident size up to the ceiling, as a fraction of the node's memory.
    double free_fraction = 0;
  };

  // Returns the limit until the next sample.
  size_t adapt_limit(const Sample& sample) {
    ++samples_since_decrease_;
    ++samples_since_peak_;
    if (sample.free_fraction < kPeakFraction) samples_since_peak_ = 0;
    held_bytes_ = std::min(held_bytes_, sample.max_limit_bytes);
    const bool was_exceeded =
        std::exchange(is_exceeded_, is_ceiling_exceeded(sample.free_fraction));
    if (is_exceeded_) {
      if (samples_since_decrease_ >= kDecreaseSampleCount) {
        // Other allocations have grown if a smaller table reaches the ceiling.
        if (!was_exceeded) {
          held_bytes_ = std::clamp(sample.used_bytes, held_bytes_ - held_bytes_ / 4, held_bytes_);
        }
        held_bytes_ -= held_bytes_ / kDecreaseDivisor;
        samples_since_decrease_ = 0;
      }
      return sample.limit_bytes;
    }
    // The table is still filling, or other allocations have displaced most of it.
    if (sample.free_fraction >= kHoldFraction || held_bytes_ < sample.max_limit_bytes / 4) {
      held_bytes_ = std::max(held_bytes_, std::min(sample.used_bytes, sample.limit_bytes));
      return sample.limit_bytes;
    }
    // The allocator may have free blocks, which new rows take without raising the resident size.
    const bool is_table_full = sample.used_bytes >= held_bytes_ - held_bytes_ / 100;
    if (is_table_full && samples_since_peak_ >= kGrowthDelaySampleCount) {
      held_bytes_ = std::min(held_bytes_ + sample.max_limit_bytes / kGrowthSampleCount,
                             sample.max_limit_bytes);
    }
    return held_bytes_;
  }

 private:
  // The engine frees a compaction's buffers sooner than eviction could empty as many pages, so a
  // small excess counts only once it has lasted.
  bool is_ceiling_exceeded(double free_fraction) {
    if (free_fraction > 0) {
      if (excess_sample_count_ > 0) --excess_sample_count_;
      return false;
    }
    excess_sample_count_ = free_fraction < -kMaxExcessFraction
                               ? kMaxExcessSampleCount
                               : std::min(excess_sample_count_ + 1, kMaxExcessSampleCount);
    return excess_sample_count_ == kMaxExcessSampleCount;
  }

  static constexpr double kMaxExcessFraction = 0.03;
  // Within this distance from the ceiling the table keeps its size, to leave room for such buffers.
  static constexpr double kHoldFraction = 0.125;
  // A resident size within this distance delays further growth.
  static constexpr double kPeakFraction = 0.03;
  static constexpr size_t kDecreaseDivisor = 16;
  // A node that uses over half of its memory takes 50 samples each second.
  static constexpr size_t kMaxExcessSampleCount = 100;
  static constexpr size_t kDecreaseSampleCount = 150;
  static constexpr size_t kGrowthDelaySampleCount = 1'000;
  static constexpr size_t kGrowthSampleCount = 20'000;

  // The largest size that the table has had, less the decreases at the ceiling since.
  size_t held_bytes_ = 0;
  size_t samples_since_decrease_ = kDecreaseSampleCount;
  size_t samples_since_peak_ = 0;
  size_t excess_sample_count_ = 0;
  bool is_exceeded_ = false;
};

}  // namespace cirrus::storage
