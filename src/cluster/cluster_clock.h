#pragma once

#include <optional>

#include "cluster/clock_measurement.h"
#include "cluster/role.h"

namespace cirrus {

// The cluster's time, by the clocks of the coordinators, which are in distinct zones.
//
// Invariant: both the median wall clock and the median elapsed time have reached `earliest`. So
// neither a minority of wrong clocks, this node's included, nor a step of all wall clocks moves it
// past the true time. Between comparisons the time advances by this node's monotonic and wall
// clocks, while they agree. It sends requests only while it is being read.
class ClusterClock {
 public:
  explicit ClusterClock(const RoleContext& context);

  // Empty unless a majority of the coordinators has answered recently. The call starts a
  // comparison.
  std::optional<ClockMeasurement> find_measurement();

  // Also empty if that measurement is not certain.
  std::optional<TimeBounds> find_time();

  // Continues the last certain measurement, however old it is. Empty before the first.
  std::optional<UnixTime> extrapolate_latest_time() const;

  // Empty after `timeout`.
  Task<std::optional<TimeBounds>> wait_for_time(Duration timeout);

 private:
  struct LocalTime {
    Instant monotonic;
    UnixTime wall{};
  };

  struct Comparison {
    ClockMeasurement measurement;
    LocalTime time;
  };

  LocalTime read_local_time() const;
  // Empty if `comparison` is too old at `now`, or if the local clocks disagree about its age.
  static std::optional<ClockMeasurement> extrapolate(const std::optional<Comparison>& comparison,
                                                     LocalTime now);
  void record_comparison(const Comparison& comparison);
  // Lets a peer measure the time of the call.
  Task<std::optional<ClockMeasurement>> request_measurement();
  Task<> compare_clocks_while_used();

  RoleContext context_;
  std::optional<Comparison> certain_comparison_;
  std::optional<Comparison> uncertain_comparison_;
  uint64_t failed_request_count_ = 0;
  bool is_used_ = false;  // Since the last comparison began.
  Condition used_;
  Condition outdated_;
  Condition compared_;
  TaskGroup tasks_;
};

}  // namespace cirrus
