#include "cluster/streams/stream_cursor_failover.h"

#include <algorithm>
#include <functional>
#include <tuple>

#include "base/backoff.h"
#include "base/probe.h"

namespace cirrus {
namespace {

constexpr Duration kMaxGracePeriod = 5s;
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 250ms;

// An unreachable replica gets this many rounds to serve a position that another has trimmed. It
// will receive the same trim, so waiting longer gains nothing.
constexpr int kRoundCountBeforeTrimmed = 3;

bool contains(const std::vector<NodeId>& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

bool has_log_on(const Generation& generation, NodeId node) {
  return std::ranges::any_of(generation.log_groups, [node](const LogGroup& group) {
    return std::ranges::any_of(group.replicas,
                               [node](const RoleInstance& log) { return log.node.id == node; });
  });
}

bool is_answer_of_node(ErrorCode code) {
  return code == ErrorCode::end_of_stream || code == ErrorCode::stream_trimmed ||
         code == ErrorCode::data_corrupt;
}

}  // namespace

const RoleInstance& ReplicaFailover::choose_replica(const std::vector<RoleInstance>& replicas,
                                                    const Generation& current, Instant now,
                                                    NodeId first_node) {
  replica_count_ = replicas.size();
  const auto get_node = [](const RoleInstance& replica) { return replica.node.id; };
  const auto get_rank = [&](const RoleInstance& replica) {
    const NodeId node = replica.node.id;
    return std::tuple(node != first_node, node != local_node_, !has_log_on(current, node),
                      Random(seed_ ^ node).draw_bits());
  };
  std::vector<std::reference_wrapper<const RoleInstance>> untried_replicas;
  for (const RoleInstance& replica : replicas) {
    if (!contains(round_.tried_nodes, replica.node.id)) untried_replicas.emplace_back(replica);
  }
  if (untried_replicas.empty()) return replicas.front();
  return *selector_.choose_peer(untried_replicas, get_node, get_rank, now);
}

void ReplicaFailover::record_success(NodeId node) {
  selector_.record_success(node);
  grace_period_ = std::max(kMinGracePeriod, grace_period_ * 15 / 16);
}

Duration ReplicaFailover::record_failure(NodeId node, ErrorCode code, Instant now) {
  round_.tried_nodes.push_back(node);
  round_.has_trimmed_replica |= code == ErrorCode::stream_trimmed;
  is_position_trimmed_ |= round_.has_trimmed_replica && fails_at_first_trim_;
  if (is_position_trimmed_) return {};
  if (code == ErrorCode::timed_out) ++round_.timeout_count;
  if (!is_answer_of_node(code)) {
    ++round_.unreachable_count;
    selector_.record_failure(node, now);
  }
  return round_.tried_nodes.size() < replica_count_ ? Duration() : finish_round();
}

Duration ReplicaFailover::finish_round() {
  const Round round = std::exchange(round_, {});
  ++failed_round_count_;
  if (round.has_trimmed_replica &&
      (round.unreachable_count == 0 || failed_round_count_ >= kRoundCountBeforeTrimmed)) {
    is_position_trimmed_ = true;
    return {};
  }
  if (round.timeout_count > 0) {
    CIRRUS_PROBE("stream cursor extends its timeout after a failed round");
    grace_period_ = std::min(kMaxGracePeriod, grace_period_ * 3 / 2);
  }
  return apply_backoff(kMinRetryDelay, failed_round_count_ - 1, kMaxRetryDelay);
}

void ReplicaFailover::reset_attempts() {
  round_ = {};
  failed_round_count_ = 0;
  is_position_trimmed_ = false;
}

}  // namespace cirrus
