#include "client/replica_set.h"

#include <algorithm>

namespace cirrus::client {
namespace {

// Latencies below this are noise, and do not move requests to another connection.
constexpr Duration kMinLatency = 500us;
// An older latency is ignored, so that a replica that was slow once gets another request.
constexpr Duration kLatencyLifetime = 1s;
constexpr int kLatencySmoothing = 8;
constexpr AvoidancePolicy kAvoidance{100ms, 3200ms};
constexpr Duration kAvoidedCost = 1000h;
// Added to the outstanding count, so that ordinary bursts do not move a key to another replica.
constexpr uint32_t kBurstRequestCount = 32;
constexpr int kAffinityCostRatio = 2;

}  // namespace

void Replica::record_reply(Instant send_time, Instant now) {
  const Duration sample = now - send_time;
  const bool is_expired = now - reply_time_ > kLatencyLifetime;
  latency_ = is_expired ? sample : latency_ + (sample - latency_) / kLatencySmoothing;
  reply_time_ = now;
  failures_.record_success();
}

void Replica::record_failure(Instant now) { failures_.record_failure(kAvoidance, now); }

Duration Replica::estimate_cost(Instant now) const {
  if (is_avoided(now)) return kAvoidedCost + failures_.get_remaining_avoidance(now);
  const bool is_expired = now - reply_time_ > kLatencyLifetime;
  return (is_expired ? kMinLatency : std::max(latency_, kMinLatency)) *
         (outstanding_count_ + kBurstRequestCount);
}

Replica& ReplicaSet::choose_replica(uint64_t key_hash, Instant now) const {
  Replica* choice = replicas_[key_hash % replicas_.size()];
  Duration lowest_cost = choice->estimate_cost(now) / kAffinityCostRatio;
  for (Replica* replica : replicas_) {
    const Duration cost = replica->estimate_cost(now);
    if (cost >= lowest_cost) continue;
    choice = replica;
    lowest_cost = cost;
  }
  return *choice;
}

std::vector<Replica*> ReplicaSet::rank_replicas(Instant now) const {
  std::vector<Replica*> ranking = replicas_;
  std::ranges::sort(ranking, {},
                    [now](const Replica* replica) { return replica->estimate_cost(now); });
  return ranking;
}

bool ReplicaSet::has_replied_since(Instant time) const {
  return std::ranges::any_of(
      replicas_, [time](const Replica* replica) { return replica->get_reply_time() > time; });
}

ReplicaSet& ReplicaRegistry::get_replica_set(const std::vector<rpc::Endpoint>& endpoints) {
  if (const auto found = replica_sets_.find(endpoints); found != replica_sets_.end()) {
    return found->second;
  }
  std::vector<Replica*> members;
  members.reserve(endpoints.size());
  for (const rpc::Endpoint& endpoint : endpoints) {
    members.push_back(&replicas_.try_emplace(endpoint, endpoint).first->second);
  }

  return replica_sets_.try_emplace(endpoints, std::move(members)).first->second;
}

}  // namespace cirrus::client
