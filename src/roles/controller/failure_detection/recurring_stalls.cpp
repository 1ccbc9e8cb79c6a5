#include "roles/controller/failure_detection/recurring_stalls.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace cirrus::controller {
namespace {

// Two heartbeats, so that a peer has reported a stall that began at the same time.
constexpr Duration kMinStall = 200ms;
constexpr Duration kMaxCountedStall = 1s;
// Stalls for about 4% of the time reach the threshold, so they determine the p99 of commits.
constexpr Duration kThreshold = 2200ms;
constexpr Duration kDecayDuration = 60s;
constexpr int kPeerFactor = 4;

}  // namespace

void RecurringStalls::record_sample(Duration stall, const PeerStalls* peers, Duration interval) {
  const double retention = std::exp(-to_seconds(interval) / to_seconds(kDecayDuration));
  stalled_time_ = from_seconds(to_seconds(stalled_time_) * retention);

  const Duration counted_stall = stall < kMinStall ? 0s : std::min(stall, kMaxCountedStall);
  const Duration increase = counted_stall - std::exchange(counted_stall_, counted_stall);
  if (peers != nullptr && increase > 0s && stall >= kPeerFactor * peers->recent_stall) {
    stalled_time_ += increase;
    is_worse_than_peers_ |=
        stalled_time_ >= std::max(kThreshold, kPeerFactor * peers->stalled_time);
  }
  if (stalled_time_ < kThreshold / 2) is_worse_than_peers_ = false;
}

}  // namespace cirrus::controller
