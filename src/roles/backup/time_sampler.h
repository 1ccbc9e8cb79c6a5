#pragma once

#include <deque>

#include "backup/manifest.h"
#include "cluster/cluster_clock.h"

namespace cirrus::backup {

// Records which read version the cluster had at which time of its ClusterClock. While that time is
// uncertain, or the wall clocks disagree with it, the samples are estimates.
class TimeSampler {
 public:
  TimeSampler(RoleContext context, Duration sample_interval);

  // Empty until a majority of the coordinators has answered.
  std::optional<UnixTime> find_cluster_time() const;

  Task<TimeSample> wait_for_next_sample();

  // Returns the version of the last sample in (begin_version, end_version].
  std::optional<Version> find_last_version(Version begin_version, Version end_version) const;

  // Removes and returns the samples up to `version`.
  std::vector<TimeSample> take_samples(Version version);

 private:
  Task<> sample_versions(Duration interval);
  void measure_time();

  RoleContext context_;
  ClusterClock clock_{context_};
  // The last time that the clock has given, without a version, and when it has.
  std::optional<TimeSample> measured_time_;
  Instant measurement_time_;
  std::deque<TimeSample> samples_;
  TimeSample last_sample_;
  Condition sampled_;
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
