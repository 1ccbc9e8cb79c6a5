#pragma once

#include <algorithm>
#include <optional>

#include "runtime/disk_space.h"

namespace cirrus::log_role {

// Judges the free space of a log's disk. It is measured by bytes written as well as by time, so the
// verdict trails the writes by a fixed amount at any rate.
class SpaceGauge {
 public:
  // Counts a frame, and returns whether the space must be measured after its write.
  bool count_frame(uint64_t byte_count, Instant now) {
    unmeasured_bytes_ += byte_count;
    if (unmeasured_bytes_ < kMeasurementBytes && now < next_measurement_time_) return false;
    unmeasured_bytes_ = 0;
    next_measurement_time_ = now + kMeasurementInterval;
    return true;
  }

  // Trimming frees the log's bytes only after storage nodes, which may share the disk, have written
  // them again. So one batch of each member of a team must fit above the reserve.
  void record_space(const DiskSpace& space, uint64_t untrimmed_bytes, Instant now) {
    const uint64_t required_bytes = compute_disk_reserve(space.total_bytes) +
                                    kStorageCopyCount * std::min(untrimmed_bytes, kMaxBatchBytes);
    if (space.available_bytes >= required_bytes) {
      shortage_start_time_.reset();
    } else if (!shortage_start_time_.has_value()) {
      shortage_start_time_ = now;
    }
  }

  // Growth must wait for trimming.
  bool has_shortage() const { return shortage_start_time_.has_value(); }

  // Trimming has had time to end the shortage, and has not.
  bool has_persistent_shortage(Instant now) const {
    return has_shortage() && now - *shortage_start_time_ >= kTrimTimeout;
  }

 private:
  static constexpr uint64_t kMeasurementBytes = 1 * kMebibyte;
  static constexpr Duration kMeasurementInterval = 100ms;
  static constexpr uint64_t kStorageCopyCount = 3;
  static constexpr uint64_t kMaxBatchBytes = 512 * kMebibyte;
  // Covers the read window, and the interval between metadata snapshots.
  static constexpr Duration kTrimTimeout = 15s;

  uint64_t unmeasured_bytes_ = 0;
  Instant next_measurement_time_ = Instant::min();
  std::optional<Instant> shortage_start_time_;
};

}  // namespace cirrus::log_role
