#pragma once

#include <array>
#include <map>
#include <vector>

#include "base/time.h"
#include "client/reads/read_admission.h"
#include "cluster/peer_selector.h"
#include "rpc/message.h"

namespace cirrus::client {

// What this client has observed of one storage node.
class Replica {
 public:
  explicit Replica(rpc::Endpoint endpoint) : endpoint_(std::move(endpoint)) {}

  const rpc::Endpoint& get_endpoint() const { return endpoint_; }
  Duration get_latency() const { return latency_; }
  Instant get_reply_time() const { return reply_time_; }

  // Whether the latest reply arrived after `time`, for a request that was sent by `send_time`. A
  // request of `send_time` is then in a queue that advances.
  bool is_serving_earlier_requests(Instant send_time, Instant time) const {
    return reply_time_ > time && answered_send_time_ <= send_time;
  }

  void begin_request() { ++outstanding_count_; }
  void end_request() { --outstanding_count_; }
  void record_reply(Instant send_time, Instant now);

  // Makes the replica the last choice until it replies, or for a time that grows with consecutive
  // failures.
  void record_failure(Instant now);
  bool is_avoided(Instant now) const { return failures_.is_avoided(now); }
  bool has_failed_since_reply() const { return has_failed_since_reply_; }

  // A refusal does not make the replica the last choice: in an overload all replicas refuse, and a
  // key that left its replica would miss the cache.
  void record_refusal(Instant now);
  bool has_refused_recently(Instant now) const;

  // The expected delay of one more request. Lower is better.
  Duration estimate_cost(Instant now) const;

  // Whether `other` is much cheaper. Latencies are noisy, so this replica's counts as higher only
  // if each of its last replies was slow. A slow disk shows in the share of unserved requests
  // instead, because rows in memory still give fast replies.
  bool should_yield_to(const Replica& other, Instant now) const;

  // Closes the second streams of this client's watches at the node, and permits none until
  // `end_time`, which leaves the node's capacity to first streams.
  void suspend_watch_hedges(Instant end_time) {
    defer_watch_hedges(end_time);
    watch_hedges_suspended_.notify_all();
  }
  // Permits no new second stream until `end_time`, and keeps the open ones.
  void defer_watch_hedges(Instant end_time) { watch_hedge_resume_time_ = end_time; }
  bool can_hedge_watch(Instant now) const { return now >= watch_hedge_resume_time_; }
  Suspension wait_for_watch_hedge_suspension() { return watch_hedges_suspended_.wait(); }

 private:
  Duration compute_cost(Duration latency) const;
  void record_unserved_request(Instant now);
  double get_unserved_share(Instant now) const;

  rpc::Endpoint endpoint_;
  uint32_t outstanding_count_ = 0;
  Duration latency_{};  // A moving average.
  std::array<Duration, 4> recent_latencies_{};
  uint32_t reply_count_ = 0;
  Instant reply_time_;
  Instant answered_send_time_;
  PeerFailures failures_;
  bool has_failed_since_reply_ = false;
  // Of the requests that failed, were refused or were overtaken. A moving average.
  double unserved_share_ = 0;
  Instant unserved_time_ = Instant::min();
  Instant refusal_time_ = Instant::min();
  Instant watch_hedge_resume_time_ = Instant::min();
  Condition watch_hedges_suspended_;
};

// The replicas of one team.
class ReplicaSet {
 public:
  explicit ReplicaSet(std::vector<Replica*> replicas) : replicas_(std::move(replicas)) {}

  // Returns the replica that `key_hash` selects, unless another one is much cheaper. All clients
  // then read a key from one replica, so the team's caches hold different keys.
  Replica& choose_replica(uint64_t key_hash, Instant now) const;

  // Cheapest first.
  std::vector<Replica*> rank_replicas(Instant now) const;

  // Whether any replica has served a read after `time`.
  bool has_replied_since(Instant time) const;

  bool has_refused_recently(Instant now) const;

  void count_read();
  uint64_t get_read_count() const { return read_count_; }

  // Beyond a burst, the hedges that overtake no request are limited to a share of the reads.
  bool try_charge_hedge();
  void refund_hedge();

  const std::vector<Replica*>& get_replicas() const { return replicas_; }
  ReadAdmission& get_admission() { return admission_; }

 private:
  std::vector<Replica*> replicas_;
  ReadAdmission admission_;
  uint64_t read_count_ = 0;
  uint32_t hedge_debt_ = 0;  // In reads.
};

// Shares one Replica per storage node and one ReplicaSet per team among all cached shards.
// References stay valid for the life of the registry.
class ReplicaRegistry {
 public:
  // Requires: `endpoints` is not empty.
  ReplicaSet& get_replica_set(const std::vector<rpc::Endpoint>& endpoints);

 private:
  std::map<rpc::Endpoint, Replica> replicas_;
  std::map<std::vector<rpc::Endpoint>, ReplicaSet> replica_sets_;
};

}  // namespace cirrus::client
