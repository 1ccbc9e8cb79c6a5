#pragma once

#include <vector>

#include "base/error.h"
#include "cluster/peer_selector.h"
#include "protocol/cluster_state.h"

namespace cirrus {

// Decides which log replica a StreamCursor tries next, how long it waits, and when the position
// counts as trimmed. A round tries each replica of the group once.
class ReplicaFailover {
 public:
  // `seed` spreads readers over the replicas.
  ReplicaFailover(NodeId local_node, uint64_t seed, bool fails_at_first_trim = false)
      : local_node_(local_node), seed_(seed), fails_at_first_trim_(fails_at_first_trim) {}

  // Among the replicas not tried in this round, prefers one that has not been unreachable, then
  // that on `first_node`, then the local one, and then one whose node also has a log of `current`.
  // Another may have caused the recovery.
  const RoleInstance& choose_replica(const std::vector<RoleInstance>& replicas,
                                     const Generation& current, Instant now, NodeId first_node = 0);

  // Records that `node` sent an item.
  void record_success(NodeId node);

  // Returns the delay before the next attempt.
  Duration record_failure(NodeId node, ErrorCode code, Instant now);

  // Call it when the position or the generation changes.
  void reset_attempts();

  // How long an item may be overdue. It grows while every replica is too slow for it.
  Duration get_grace_period() const { return grace_period_; }

  // True once a replica has trimmed the position and no other one can serve it, or at once
  // with `fails_at_first_trim`.
  bool is_position_trimmed() const { return is_position_trimmed_; }

  // True once every replica has failed to serve the position.
  bool has_failed_round() const { return failed_round_count_ > 0; }

 private:
  static constexpr Duration kMinGracePeriod = 200ms;
  static constexpr Duration kAvoidanceTime = 10min;

  struct Round {
    std::vector<NodeId> tried_nodes;
    size_t unreachable_count = 0;
    size_t timeout_count = 0;
    bool has_trimmed_replica = false;
  };

  Duration finish_round();

  NodeId local_node_;
  uint64_t seed_;
  bool fails_at_first_trim_;
  size_t replica_count_ = 0;
  PeerSelector selector_{kAvoidanceTime};
  Round round_;
  int failed_round_count_ = 0;
  Duration grace_period_ = kMinGracePeriod;
  bool is_position_trimmed_ = false;
};

}  // namespace cirrus
