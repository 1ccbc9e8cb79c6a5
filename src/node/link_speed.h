#pragma once

#include <optional>

#include "runtime/scheduler.h"

namespace cirrus::node {

// Decides from round trips to other zones whether this node's own network link is congested.
class LinkSpeed {
 public:
  static constexpr Duration kMinSlowRoundTrip = 40ms;

  // `peer_round_trip` is the same measurement by the peer that answered. It is as long if the whole
  // network is slow.
  void record_round_trip(Duration round_trip, Duration peer_round_trip, Instant now) {
    if (round_trip < std::max(kMinSlowRoundTrip, kSlowdownFactor * peer_round_trip)) {
      congestion_start_time_.reset();
    } else if (!congestion_start_time_.has_value()) {
      congestion_start_time_ = now - round_trip;
    } else if (now - *congestion_start_time_ >= kMinCongestionDuration) {
      slow_until_ = now + kSlowStateDuration;
    }
  }

  bool is_slow(Instant now) const { return now < slow_until_; }

 private:
  static constexpr int kSlowdownFactor = 4;
  static constexpr Duration kMinCongestionDuration = 500ms;
  // A link is fast again as soon as its roles have left.
  static constexpr Duration kSlowStateDuration = 60s;

  std::optional<Instant> congestion_start_time_;
  Instant slow_until_ = Instant::min();
};

}  // namespace cirrus::node
