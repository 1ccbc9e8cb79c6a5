#include "client/reads/replica_set.h"

#include <algorithm>

namespace cirrus::client {
namespace {

// Latencies below this are noise, and do not move requests to another connection.
constexpr Duration kMinLatency = 500us;
// An older latency is ignored, so that a replica that was slow once gets another request.
constexpr Duration kLatencyLifetime = 1s;
constexpr int kLatencySmoothing = 8;
constexpr int kMaxSampleRatio = 8;  // One stall must not delay the hedges of many later reads.
constexpr AvoidancePolicy kAvoidance{100ms, 3200ms};
constexpr Duration kAvoidedCost = 1000h;
// Added to the outstanding count, so that ordinary bursts do not move a key to another replica.
constexpr uint32_t kBurstRequestCount = 32;
constexpr int kAffinityCostRatio = 2;
constexpr uint32_t kReadsPerHedge = 10;
constexpr uint32_t kBurstHedgeCount = 32;

}  // namespace

void Replica::record_reply(Instant send_time, Instant now) {
  const Duration sample = now - send_time;
  const Duration bounded_sample =
      std::min(sample, kMaxSampleRatio * std::max(latency_, kMinLatency));
  latency_ =
      reply_count_ == 0 ? sample : latency_ + (bounded_sample - latency_) / kLatencySmoothing;
  recent_latencies_[reply_count_++ % recent_latencies_.size()] = sample;
  reply_time_ = now;
  answered_send_time_ = send_time;
  failures_ = {};
}

void Replica::record_failure(Instant now) { failures_.record_failure(kAvoidance, now); }

Duration Replica::estimate_cost(Instant now) const {
  if (is_avoided(now)) return kAvoidedCost + failures_.get_remaining_avoidance(now);
  return compute_cost(latency_);
}

bool Replica::should_yield_to(const Replica& other, Instant now) const {
  if (is_avoided(now)) return true;
  const bool is_expired = now - reply_time_ > kLatencyLifetime;
  const Duration lasting_latency = is_expired ? Duration() : std::ranges::min(recent_latencies_);
  return compute_cost(std::max(lasting_latency, other.latency_)) >
         kAffinityCostRatio * other.estimate_cost(now);
}

Duration Replica::compute_cost(Duration latency) const {
  return std::max(latency, kMinLatency) * (outstanding_count_ + kBurstRequestCount);
}

Replica& ReplicaSet::choose_replica(uint64_t key_hash, Instant now) const {
  Replica& preferred = *replicas_[key_hash % replicas_.size()];
  Replica& cheapest = **std::ranges::min_element(
      replicas_, {}, [now](const Replica* replica) { return replica->estimate_cost(now); });
  return preferred.should_yield_to(cheapest, now) ? cheapest : preferred;
}

std::vector<Replica*> ReplicaSet::rank_replicas(Instant now) const {
  std::vector<Replica*> ranking = replicas_;
  std::ranges::sort(ranking, {},
                    [now](const Replica* replica) { return replica->estimate_cost(now); });
  return ranking;
}

void ReplicaSet::count_read() {
  ++read_count_;
  if (hedge_debt_ > 0) --hedge_debt_;
}

bool ReplicaSet::try_charge_hedge() {
  if (hedge_debt_ >= kBurstHedgeCount * kReadsPerHedge) return false;
  hedge_debt_ += kReadsPerHedge;
  return true;
}

void ReplicaSet::refund_hedge() { hedge_debt_ -= std::min(hedge_debt_, kReadsPerHedge); }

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
