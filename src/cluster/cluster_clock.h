#pragma once

#include <optional>
#include <vector>

#include "cluster/role.h"

namespace cirrus {

struct TimeBounds {
  UnixTime earliest{};
  UnixTime latest{};
};

// Bounds the median of `clock_count` clocks from the `readings` of some of them, whatever the
// others show. Empty unless a majority has been read.
std::optional<TimeBounds> bound_median(const std::vector<TimeBounds>& readings, size_t clock_count);

// The cluster's time: the median wall clock of the coordinators, which are in distinct zones.
//
// Invariant: a majority of those clocks shows at least `earliest`, and a majority at most `latest`.
// So a minority of wrong clocks, this node's included, moves neither bound past the true time.
// Between comparisons the time advances by this node's monotonic and wall clocks, while they agree.
// It sends requests only while it is being read.
class ClusterClock {
 public:
  explicit ClusterClock(const RoleContext& context);

  // Empty unless a recent comparison of the clocks has given narrow bounds. The call starts one.
  std::optional<TimeBounds> find_time();

  // Continues the last successful comparison, however old it is. Empty before the first.
  std::optional<UnixTime> extrapolate_latest_time() const;

  // Empty after `timeout`.
  Task<std::optional<TimeBounds>> wait_for_time(Duration timeout);

 private:
  struct LocalTime {
    Instant monotonic;
    UnixTime wall{};
  };

  LocalTime read_local_time() const;
  Task<> compare_clocks_while_used();
  Task<std::optional<TimeBounds>> measure_time(Instant start_time);

  RoleContext context_;
  std::optional<TimeBounds> bounds_;  // At `comparison_time_`.
  LocalTime comparison_time_;
  bool is_used_ = false;  // Since the last comparison began.
  Condition used_;
  Condition outdated_;
  Condition compared_;
  TaskGroup tasks_;
};

}  // namespace cirrus
