#pragma once

#include "base/time.h"

namespace cirrus::storage {

// Finds the highest rate of background transfers at which clients see about their usual delay.
// It learns that delay only while transfers use at most the minimum rate. A delay with another
// cause thus lowers the rate to the minimum, becomes the usual one, and lets the rate rise again.
class TransferRate {
 public:
  // What one control interval has shown.
  struct Sample {
    Duration round_trip{};
    Duration read_delay{};    // The mean of the reads that waited for a version or the disk.
    Duration commit_delay{};  // The mean time for which versions have remained uncommitted.
    double bytes_per_second = 0;
  };

  TransferRate(double min_bytes_per_second, double max_bytes_per_second)
      : min_rate_(min_bytes_per_second), max_rate_(max_bytes_per_second), rate_(min_rate_) {}

  void add_sample(const Sample& sample);

  double get_bytes_per_second() const { return rate_; }
  // The limit for the sum of a sample's delays.
  Duration get_target_delay() const;

 private:
  struct MovingAverage {
    void add_sample(double value);

    double mean = 0;
    double deviation = 0;
    double sample_count = 0;
  };

  double min_rate_;
  double max_rate_;
  double rate_;
  // In seconds.
  MovingAverage usual_delay_;
  MovingAverage recent_delay_;
};

}  // namespace cirrus::storage
