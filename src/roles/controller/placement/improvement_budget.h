#pragma once

#include "roles/controller/controller.h"

namespace cirrus::controller {

// Limits the recoveries that only improve a working placement to one in `improvement_interval`.
// Any other recovery places all roles anew, and so includes the improvements that are waiting.
// Times are readings of NodeRegistry::get_clock().
class ImprovementBudget {
 public:
  // The controller of a cluster that is starting may correct its first placement freely, because
  // nodes are still registering. A successor cannot know when its predecessor used the budget.
  ImprovementBudget(const ControllerOptions& options, bool is_cluster_starting)
      : interval_(options.improvement_interval),
        first_placement_end_(is_cluster_starting ? options.first_placement_period : Duration()),
        next_time_(is_cluster_starting ? Duration() : interval_) {}

  bool is_available(Duration now) const { return now >= next_time_; }

  void record_improvement(Duration now) {
    CIRRUS_ASSERT(is_available(now), "the next improvement is due at {} s, not at {} s",
                  to_seconds(next_time_), to_seconds(now));
    if (now >= first_placement_end_) next_time_ = now + interval_;
  }

 private:
  Duration interval_;
  Duration first_placement_end_;
  Duration next_time_;
};

}  // namespace cirrus::controller
