#pragma once

#include <optional>
#include <utility>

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

  // The lower bound of the last comparison, while find_time() has a result. Unlike that result, it
  // is not after the bounds of a later comparison, even if the coordinators' machines have paused.
  std::optional<UnixTime> find_measured_time();

  // The node's own clocks may all omit a pause of its machine, so only a comparison that begins
  // after an event bounds the time of that event. This starts one soon, and returns its number.
  uint64_t request_comparison();
  // Whether that comparison or a later one has been certain.
  bool has_comparison(uint64_t number) const { return certain_comparison_number_ >= number; }
  // Resumes when a comparison ends.
  Suspension wait_for_comparison(Duration timeout) { return compared_.wait(timeout); }
  // Requests a comparison, and returns once one that follows the call has ended, or after
  // `timeout`.
  Task<> compare_clocks(Duration timeout);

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

  void keep_comparing() {
    if (!std::exchange(is_used_, true)) used_.notify_all();
  }
  LocalTime read_local_time() const;
  // Empty if `comparison` is too old at `now`, if the local clocks disagree about its age, or if
  // the cluster's time has since been set back.
  std::optional<ClockMeasurement> extrapolate(const std::optional<Comparison>& comparison,
                                              LocalTime now) const;
  void record_comparison(const Comparison& comparison);
  // Lets a peer measure the time of the call.
  Task<std::optional<ClockMeasurement>> request_measurement();
  Task<std::optional<Comparison>> obtain_comparison();
  Task<> compare_clocks_while_used();

  RoleContext context_;
  std::optional<Comparison> certain_comparison_;
  std::optional<Comparison> uncertain_comparison_;
  UnixTime measured_time_{};  // Of the last certain comparison, which may not be the kept one.
  // Comparisons are numbered from 1.
  uint64_t started_comparison_number_ = 0;
  uint64_t ended_comparison_number_ = 0;
  uint64_t certain_comparison_number_ = 0;
  bool is_comparison_requested_ = false;
  bool needs_peer_ = false;  // Whether the last measurement came from a peer.
  uint64_t failed_request_count_ = 0;
  bool is_used_ = false;  // Since the last comparison began.
  Condition used_;
  Condition requested_;
  Condition outdated_;
  Condition compared_;
  TaskGroup tasks_;
};

}  // namespace cirrus
