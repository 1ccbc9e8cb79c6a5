#pragma once

#include "roles/controller/controller.h"

namespace cirrus::controller {

// Derives from measured round trips how long a node or a link may be silent before it counts as
// failed. Times are readings of NodeRegistry::get_clock().
class FailureTimeout {
 public:
  explicit FailureTimeout(const ControllerOptions& options) : options_(options) {}

  // Continues from the `timeout` of the previous controller.
  void adopt_timeout(Duration timeout, Duration now);

  // One call at most doubles the timeout.
  void record_round_trip(Duration round_trip, Duration now);

  // Doubles the timeout, after a node that it declared failed has answered a little later.
  void record_false_alarm(Duration now);

  // `outstanding_bytes` is the size of the large commits in progress, which delay other messages.
  Duration get_timeout(Duration now, uint64_t outstanding_bytes = 0) const;

 private:
  Duration get_peak_round_trip(Duration now) const;
  void raise_peak(Duration round_trip, Duration now);

  const ControllerOptions& options_;
  Duration mean_round_trip_{};
  Duration peak_round_trip_{};  // As of `peak_time_`.
  Duration peak_time_{};
};

}  // namespace cirrus::controller
