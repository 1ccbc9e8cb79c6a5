#pragma once

#include <optional>

#include "protocol/link_messages.h"
#include "runtime/scheduler.h"

namespace cirrus::node {

// Decides from round trips to other zones whether this node's own network link is slow.
class LinkSpeed {
 public:
  static constexpr Duration kMinSlowRoundTrip = 40ms;

  struct Sample {
    Instant time;
    Duration round_trip{};
    // The same measurement by the peer that answered. It is as long if the whole network is slow.
    Duration peer_round_trip{};
    uint64_t transferred_byte_count = 0;  // Since the process started.
  };

  void record_sample(const Sample& sample) {
    if (sample.round_trip < std::max(kMinSlowRoundTrip, kSlowdownFactor * sample.peer_round_trip)) {
      return first_slow_sample_.reset();
    }
    if (!first_slow_sample_.has_value()) first_slow_sample_ = sample;
    const Sample first = *first_slow_sample_;
    const Duration elapsed = sample.time - first.time;
    if (elapsed < std::max(kMinSampleDistance, kMinCongestionDuration - first.round_trip)) return;
    const auto byte_count =
        static_cast<double>(sample.transferred_byte_count - first.transferred_byte_count);
    if (byte_count < kMinBusyBytesPerSecond * to_seconds(elapsed)) {
      last_slow_time_ = sample.time;
    }
    first_slow_sample_ = sample;
  }

  // Only consecutive probes count, because a stall of either process can delay a single one.
  void record_bandwidth_probe(Instant now, bool is_bandwidth_low) {
    low_bandwidth_count_ = is_bandwidth_low ? low_bandwidth_count_ + 1 : 0;
    if (low_bandwidth_count_ >= kMinLowBandwidthCount) last_slow_time_ = now;
  }

  bool is_slow(Instant now) const { return now < last_slow_time_ + kMaxSampleDistance; }
  // A congested link is fast again as soon as its roles have left.
  bool was_recently_slow(Instant now) const { return now < last_slow_time_ + kMemoryDuration; }

 private:
  static constexpr int kSlowdownFactor = 4;
  static constexpr int kMinLowBandwidthCount = 3;
  static constexpr Duration kMinCongestionDuration = 500ms;
  static constexpr Duration kMinSampleDistance = 100ms;
  static constexpr Duration kMaxSampleDistance = 2s;
  static constexpr Duration kMemoryDuration = 60s;

  std::optional<Sample> first_slow_sample_;
  int64_t low_bandwidth_count_ = 0;
  Instant last_slow_time_ = Instant::min();
};

}  // namespace cirrus::node
