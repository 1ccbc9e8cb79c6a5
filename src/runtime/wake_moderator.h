#pragma once

#include <algorithm>

#include "base/time.h"

namespace cirrus {

// Lets input wait for a later wake-up of the event loop while all recent requests tolerate that. On
// a virtual machine, a wake-up with cold caches costs more than the request that causes it.
// The end of the wait is a wake-up too, so it saves some only if requests are closer than the
// delay.
class WakeModerator {
 public:
  // How long the smallest tolerated delay applies.
  static constexpr Duration kLifetime = 10ms;

  void record_request(Duration tolerated_delay, Instant now) {
    const Duration gap = std::min(now - last_request_time_, kLifetime);
    mean_gap_ += (gap - mean_gap_) / kMeanGapSampleCount;
    last_request_time_ = now;
    if (tolerated_delay > delay_ && now < end_time_) return;
    delay_ = tolerated_delay;
    end_time_ = now + kLifetime;
  }

  // The time until which input may wait after a turn that began at `turn_time`.
  Instant get_next_input_time(Instant turn_time) const {
    return turn_time < end_time_ && mean_gap_ < delay_ ? turn_time + delay_ : turn_time;
  }

 private:
  static constexpr int kMeanGapSampleCount = 16;

  Duration mean_gap_{};  // Between requests.
  Instant last_request_time_;
  Duration delay_{};
  Instant end_time_;
};

}  // namespace cirrus
