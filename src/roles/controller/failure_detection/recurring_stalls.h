#pragma once

#include "base/time.h"

namespace cirrus::controller {

// Detects a log's disk that stalls repeatedly, although it works for most of the time.
//
// Invariant: the disk is worse than its peers only after at least three stalls that another replica
// did not share, and only if that replica does not stall about as often at other times.
class RecurringStalls {
 public:
  // Of the other replicas of the node's logs: the least value of each.
  struct PeerStalls {
    Duration recent_stall{};  // See DiskSpeed::get_recent_stall().
    Duration stalled_time{};
  };

  // `stall` is the age of the disk's oldest running job. `peers` is null for a node without a log,
  // whose past stalls only decay.
  void record_sample(Duration stall, const PeerStalls* peers, Duration interval);

  bool is_worse_than_peers() const { return is_worse_than_peers_; }

  // The total duration of the unshared stalls, which decays exponentially.
  Duration get_stalled_time() const { return stalled_time_; }

 private:
  Duration stalled_time_{};
  Duration counted_stall_{};  // The part of the running stall that `stalled_time_` includes.
  bool is_worse_than_peers_ = false;
};

}  // namespace cirrus::controller
