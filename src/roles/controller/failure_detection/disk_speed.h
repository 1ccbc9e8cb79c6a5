#pragma once

#include <algorithm>
#include <utility>

#include "roles/controller/controller.h"

namespace cirrus::controller {

// Tells a sustained stall from brief ones, by a balance of the time with and without a stall.
class StallBalance {
 public:
  void record_sample(bool has_stall, Duration interval, Duration period) {
    // A heartbeat also samples the start of a slow job and the gap between two, so a stall counts
    // for the next heartbeat too.
    const bool is_stalled = std::exchange(had_stall_, has_stall) || has_stall;
    balance_ = std::clamp(balance_ + (is_stalled ? interval : -interval), Duration(), period);
    is_sustained_ = balance_ == period || (is_sustained_ && balance_ > Duration());
  }

  bool is_sustained() const { return is_sustained_; }

 private:
  Duration balance_{};
  bool had_stall_ = false;
  bool is_sustained_ = false;
};

// Returns the larger of `stall` and a previous `maximum` that has decayed for `interval`.
inline Duration update_decaying_maximum(Duration maximum, Duration stall, Duration interval,
                                        Duration decay_duration) {
  const double retention = std::max(0.0, 1 - to_seconds(interval) / to_seconds(decay_duration));
  return std::max(stall, from_seconds(to_seconds(maximum) * retention));
}

// What the stalls in one node's heartbeats say of its disk.
class DiskSpeed {
 public:
  // `peer_stall` is the least get_recent_stall() of the other replicas of the node's logs, or zero
  // if there are none.
  void record_stall(Duration stall, Duration peer_stall, Duration interval,
                    const ControllerOptions& options) {
    recent_stall_ = update_decaying_maximum(recent_stall_, stall, interval, kDecayDuration);
    const bool has_stall = stall >= options.slow_disk_stall;
    absolute_.record_sample(has_stall, interval, options.slow_disk_period);
    relative_.record_sample(has_stall && recent_stall_ >= kPeerFactor * peer_stall, interval,
                            options.slow_disk_period);
  }

  // Also true of a healthy disk that is overloaded.
  bool is_slow() const { return absolute_.is_sustained(); }

  // The replicas of a log write the same bytes, so load slows them alike, and a defect does not.
  bool is_slower_than_peers() const { return relative_.is_sustained(); }

  // The maximum of the stalls, which decays exponentially.
  Duration get_recent_stall() const { return recent_stall_; }

 private:
  static constexpr Duration kDecayDuration = 500ms;
  static constexpr int kPeerFactor = 4;

  StallBalance absolute_;
  StallBalance relative_;
  Duration recent_stall_{};
};

// What the single I/O calls of a storage engine say of its disk. The members of a team write the
// same rows and share its reads, so load slows them alike, though not in the same second.
class EngineSpeed {
 public:
  // `teammate_stall` is the greatest get_recent_stall() of the node's teammates, or zero.
  void record_stall(Duration stall, Duration teammate_stall, Duration interval,
                    const ControllerOptions& options) {
    recent_stall_ = update_decaying_maximum(recent_stall_, std::min(stall, kMaxExcusedStall),
                                            interval, kDecayDuration);
    const Duration limit =
        std::clamp(kTeammateFactor * teammate_stall, kMinStall, kMaxExcusedStall);
    balance_.record_sample(stall >= limit, interval, options.slow_disk_period);
  }

  bool is_slower_than_teammates() const { return balance_.is_sustained(); }
  Duration get_recent_stall() const { return recent_stall_; }

 private:
  static constexpr Duration kDecayDuration = 10s;
  static constexpr int kTeammateFactor = 4;
  static constexpr Duration kMinStall = 100ms;
  // No load explains a longer call, so two hung disks in a team do not excuse each other.
  static constexpr Duration kMaxExcusedStall = 5s;

  StallBalance balance_;
  Duration recent_stall_{};
};

}  // namespace cirrus::controller
