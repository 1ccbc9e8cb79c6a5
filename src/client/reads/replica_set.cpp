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
// A replica yields to one whose share of unserved requests is lower by this much, until its last
// such request is kUnservedLifetime old.
constexpr double kMaxUnservedExcess = 0.3;
constexpr Duration kUnservedLifetime = 2s;
constexpr Duration kRefusalLifetime = 200ms;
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
  has_failed_since_reply_ = false;
  unserved_share_ -= unserved_share_ / kLatencySmoothing;
}

void Replica::record_failure(Instant now) {
  failures_.record_failure(kAvoidance, now);
  has_failed_since_reply_ = true;
  record_unserved_request(now);
}

void Replica::record_refusal(Instant now) {
  refusal_time_ = now;
  has_failed_since_reply_ = false;
  record_unserved_request(now);
}

bool Replica::has_refused_recently(Instant now) const {
  return now < refusal_time_ + kRefusalLifetime;
}

void Replica::record_unserved_request(Instant now) {
  unserved_share_ += (1 - unserved_share_) / kLatencySmoothing;
  unserved_time_ = now;
}

double Replica::get_unserved_share(Instant now) const {
  return now < unserved_time_ + kUnservedLifetime ? unserved_share_ : 0;
}

Duration Replica::estimate_cost(Instant now) const {
  if (is_avoided(now)) return kAvoidedCost + failures_.get_remaining_avoidance(now);
  constexpr double kMinServedShare = 0.01;
  // The latency of the served requests alone would make a replica that refuses most look cheap.
  const double served_share = std::max(1 - get_unserved_share(now), kMinServedShare);
  return std::chrono::duration_cast<Duration>(compute_cost(latency_) / served_share);
}

bool Replica::should_yield_to(const Replica& other, Instant now) const {
  if (is_avoided(now)) return other.estimate_cost(now) < estimate_cost(now);
  if (!other.is_avoided(now) &&
      get_unserved_share(now) > other.get_unserved_share(now) + kMaxUnservedExcess) {
    return true;
  }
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
  Replica* chosen = &preferred;
  for (Replica* other : replicas_) {
    if (other == &preferred || !preferred.should_yield_to(*other, now)) continue;
    if (chosen == &preferred || other->estimate_cost(now) < chosen->estimate_cost(now))
      chosen = other;
  }
  return *chosen;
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

bool ReplicaSet::has_refused_recently(Instant now) const {
  return std::ranges::any_of(
      replicas_, [now](const Replica* replica) { return replica->has_refused_recently(now); });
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
