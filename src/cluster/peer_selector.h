#pragma once

#include <algorithm>
#include <functional>

#include "base/backoff.h"
#include "base/hash_map.h"

namespace cirrus {

// A peer is avoided for `minimum` after a failure, and twice as long after each further one.
struct AvoidancePolicy {
  Duration minimum;
  Duration maximum = minimum;
};

// The recent failures of one peer.
class PeerFailures {
 public:
  // Failures while the peer is avoided renew that time, but do not double it.
  void record_failure(const AvoidancePolicy& policy, Instant now) {
    if (!is_avoided(now) || failure_count_ == 0) ++failure_count_;
    avoided_until_ = now + apply_backoff(policy.minimum, failure_count_ - 1, policy.maximum);
  }

  bool is_avoided(Instant now) const { return now < avoided_until_; }
  Duration get_remaining_avoidance(Instant now) const {
    return is_avoided(now) ? avoided_until_ - now : Duration();
  }

 private:
  uint32_t failure_count_ = 0;
  Instant avoided_until_ = Instant::min();
};

// Chooses among interchangeable peers, which have 64-bit ids.
class PeerSelector {
 public:
  explicit PeerSelector(Duration avoidance_time) : policy_{avoidance_time} {}

  // Returns an iterator to the peer with the lowest `get_rank` among those that are not avoided. If
  // all are, it returns the one that failed first, so repeated failures visit them in turn.
  auto choose_peer(auto& peers, const auto& get_id, const auto& get_rank, Instant now) const {
    return std::ranges::min_element(peers, {}, [&](const auto& peer) {
      return std::pair(get_remaining_avoidance(std::invoke(get_id, peer), now), get_rank(peer));
    });
  }

  void record_failure(uint64_t id, Instant now) {
    erase_if(failures_, [now](const auto& entry) { return !entry.second.is_avoided(now); });
    failures_[id].record_failure(policy_, now);
  }
  void record_success(uint64_t id) { failures_.erase(id); }

  bool is_avoided(uint64_t id, Instant now) const { return get_remaining_avoidance(id, now) > 0s; }

 private:
  Duration get_remaining_avoidance(uint64_t id, Instant now) const {
    const auto entry = failures_.find(id);
    return entry == failures_.end() ? Duration() : entry->second.get_remaining_avoidance(now);
  }

  AvoidancePolicy policy_;
  HashMap<uint64_t, PeerFailures> failures_;
};

}  // namespace cirrus
