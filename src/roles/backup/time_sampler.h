#pragma once

#include <deque>

#include "backup/manifest.h"
#include "cluster/role.h"

namespace cirrus::backup {

// Records which read version the cluster had at which time. The time is the median wall clock of
// the coordinators, which are in distinct zones, so one wrong clock has no effect.
class TimeSampler {
 public:
  TimeSampler(RoleContext context, Duration sample_interval);

  // Empty until a majority of the coordinators has answered.
  std::optional<UnixTime> find_cluster_time() const;

  Task<TimeSample> wait_for_next_sample();

  // Removes and returns the samples up to `version`.
  std::vector<TimeSample> take_samples(Version version);

 private:
  Task<> sample_versions(Duration interval);
  Task<> compare_clocks();

  RoleContext context_;
  std::optional<Duration> clock_offset_;  // From the monotonic clock to the cluster's time.
  std::deque<TimeSample> samples_;
  TimeSample last_sample_;
  Condition sampled_;
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
