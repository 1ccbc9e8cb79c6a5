#pragma once

#include <map>
#include <vector>

#include "protocol/node_messages.h"

namespace cirrus {

// One wait for the replies of several peers.
class PeerWait {
 public:
  explicit PeerWait(Instant start_time) : start_time_(start_time), end_time_(start_time) {}

  // Call it after awaiting each reply, in any order. A reply that had already arrived adds no time,
  // so the last one that adds some is the slowest. `peer` must outlive this object.
  void record_reply(const Address& peer, Instant now) {
    if (slowest_peer_ == nullptr || now > end_time_) slowest_peer_ = &peer;
    end_time_ = now;
  }

 private:
  friend class SlowestPeerCounter;

  Instant start_time_;
  Instant end_time_;
  const Address* slowest_peer_ = nullptr;
};

// Charges each wait to the peer that answered last.
class SlowestPeerCounter {
 public:
  // Requires: `wait` has a reply.
  void record_wait(const PeerWait& wait);

  // Appends `slowest_peer_waits_total` and `slowest_peer_wait_seconds_total` for each peer.
  void append_metrics(std::vector<Metric>& metrics) const;

 private:
  struct Totals {
    uint64_t wait_count = 0;
    Duration duration{};
  };

  std::map<Address, Totals> totals_by_peer_;
};

}  // namespace cirrus
