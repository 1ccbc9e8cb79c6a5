#pragma once

#include <list>

#include "base/probe.h"
#include "client/reads/location_cache.h"
#include "protocol/storage_messages.h"
#include "runtime/combinators.h"

namespace cirrus::client {

// Names the shard that a request goes to.
struct ShardTarget {
  BytesView begin;
  // Empty for a single key.
  BytesView end;
  // Selects the last shard of the range instead of the first.
  bool is_reverse = false;
};

// Sends reads to storage nodes, with hedging, failover and relocation.
class StorageReader {
 public:
  StorageReader(rpc::Transport& transport, ViewFollower& follower, LocationCache& locations,
                const DatabaseOptions& options)
      : transport_(transport),
        runtime_(transport.get_runtime()),
        follower_(follower),
        locations_(locations),
        options_(options) {}

  // Reads from the first shard of `target`. If the request has a range, sets it to the part of
  // `target` in that shard; `target` must then not point into it. Fails with transaction_too_old
  // if no replica is reachable for max_read_duration.
  template <typename Request>
  Task<Result<typename Request::Reply>> read_shard(TenantShards& tenant, ShardTarget target,
                                                   Request& request);

  // Returns the replicas of the first shard of `target`, which is then in the cache.
  Task<Result<ReplicaSet*>> locate_shard(TenantShards& tenant, ShardTarget target);
  static RangeMap<ReplicaSet*>::Entry find_shard(const TenantShards& tenant,
                                                 const ShardTarget& target) {
    return target.is_reverse ? tenant.shards.find_before(target.end)
                             : tenant.shards.find(target.begin);
  }
  // Returns null if that shard is not in the cache.
  static ReplicaSet* find_replicas(const TenantShards& tenant, const ShardTarget& target) {
    return find_shard(tenant, target).value;
  }
  static void forget_shard(TenantShards& tenant, const ShardTarget& target);

  // Whether one replica's `error` is permanent, and every other replica would answer the same.
  static bool is_permanent_for_shard(const Error& error) {
    return error.get_class() == ErrorClass::permanent && classify_error(error) == Reaction::report;
  }

 private:
  // A request in flight, counted against its replica.
  template <typename Reply>
  struct ReplicaCall {
    ReplicaCall(Replica& target, rpc::Call<Reply> sent_call, Instant now)
        : replica(target), call(std::move(sent_call)), send_time(now) {
      replica.begin_request();
    }
    ReplicaCall(const ReplicaCall&) = delete;
    ReplicaCall& operator=(const ReplicaCall&) = delete;
    ~ReplicaCall() { replica.end_request(); }

    Replica& replica;
    rpc::Call<Reply> call;
    Instant send_time;
    bool is_hedge = false;  // As in ReadContext.
    // Set if the call failed and its result has been taken.
    std::optional<Error> taken_error;
  };

  enum class Reaction : uint8_t {
    report,             // Every replica would answer the same.
    relocate,           // The cached location is stale.
    failover,           // Try the other replicas, then report the error.
    failover_relocate,  // Try the other replicas, then locate the shard again.
  };

  static Reaction classify_error(const Error& error);
  Duration get_hedge_delay(const Replica& replica) const;

  rpc::ConnectionState get_connection_state(const Replica& replica) const;
  // Whether `replica` needs a TLS handshake that would cost more than all reads from `replicas`.
  bool needs_costly_handshake(const ReplicaSet& replicas, const Replica& replica) const;
  Replica& choose_replica(ReplicaSet& replicas, uint64_t key_hash);
  // Whether a read that was sent to `replica` at `send_time` is late enough for such a handshake.
  bool is_overdue(const Replica& replica, Instant send_time) const;

  // Whether a read that is pending at `replica` since `send_time` may go to another replica too.
  bool admit_hedge(ReplicaSet& replicas, const Replica& replica, Instant send_time) const;

  // How long to wait once every replica has been asked, given the `failure` of an earlier one.
  Duration get_silence_timeout(const Replica& replica, const std::optional<Error>& failure) const;
  Suspension back_off(uint32_t failure_count);

  template <typename Request>
  rpc::Call<typename Request::Reply> send_read(const Replica& replica, Request& request,
                                               bool is_hedge) {
    if constexpr (requires { request.context; }) request.context.is_hedge = is_hedge;
    return transport_.call(replica.get_endpoint(), request);
  }

  // Continues after `first` has failed or is late: adds one replica at a time, and returns the
  // first conclusive answer. `answered` becomes the listener of `first`, which outlives the task.
  template <typename Request, typename Reply = typename Request::Reply>
  Task<Result<Reply>> hedge_read(ReplicaSet& replicas, ReplicaCall<Reply>& first, Request& request,
                                 Condition& answered);

  // Locates the shard once, after all of `replicas` have been silent for stall_timeout, and returns
  // only if it has other replicas now. The requests in flight continue meanwhile.
  Task<> wait_for_new_replicas(TenantShards& tenant, ShardTarget target,
                               const ReplicaSet& replicas);

  rpc::Transport& transport_;
  Runtime& runtime_;
  ViewFollower& follower_;
  LocationCache& locations_;
  const DatabaseOptions& options_;
};

template <typename Request>
Task<Result<typename Request::Reply>> StorageReader::read_shard(TenantShards& tenant,
                                                                ShardTarget target,
                                                                Request& request) {
  using Reply = typename Request::Reply;
  // The latency of outcome lookups and size estimates does not indicate a queue.
  constexpr bool kIsRowRead = requires { request.context; };
  const Instant start_time = runtime_.get_time();
  for (uint32_t failure_count = 0;; ++failure_count) {
    if (find_shard(tenant, target).value == nullptr) {
      const Result<ReplicaSet*> located = co_await locate_shard(tenant, target);
      CIRRUS_CO_RETURN_IF_ERROR(located);
    }
    const auto shard = find_shard(tenant, target);
    ReplicaSet& replicas = *shard.value;
    if constexpr (requires { request.range; }) {
      request.range.begin = std::max<BytesView>(target.begin, shard.begin);
      request.range.end = std::min<BytesView>(target.end, shard.end);
    }
    {
      ReadAdmission& admission = replicas.get_admission();
      const uint32_t granted_count = admission.get_granted_count();
      const uint32_t tenant_granted_count = admission.get_granted_count(tenant.id);
      Replica& replica = choose_replica(replicas, compute_checksum(target.begin, tenant.id));
      ReplicaCall<Reply> first(replica, send_read(replica, request, false), runtime_.get_time());
      const auto record_latency = [&] {
        const Instant now = runtime_.get_time();
        if (kIsRowRead) admission.record_latency(granted_count, now - first.send_time, now);
      };
      if (co_await first.call.wait(get_hedge_delay(replica))) {
        Result<Reply> reply = first.call.take_result();
        if (reply.is_ok()) {
          replica.record_reply(first.send_time, runtime_.get_time());
          record_latency();
          admission.record_tenant_reply(tenant.id);
          co_return reply;
        }
        first.taken_error = reply.get_error();
      }
      Condition answered;
      std::optional<Result<Reply>> answer;
      co_await race(store_result(hedge_read(replicas, first, request, answered), answer),
                    wait_for_new_replicas(tenant, target, replicas));
      Result<Reply> reply = std::move(answer).value_or(Error{ErrorCode::wrong_shard, {}});
      if (reply.is_ok() || reply.has_error(ErrorCode::transaction_too_old)) record_latency();
      if (reply.is_ok()) {
        admission.record_tenant_reply(tenant.id);
        co_return reply;
      }
      if (reply.has_error(ErrorCode::server_overloaded)) {
        admission.record_refusal(granted_count, ReadAdmission::kMinOverloadLimit);
        admission.record_tenant_refusal(tenant.id, tenant_granted_count);
      }
      const Reaction reaction = classify_error(reply.get_error());
      if (reaction == Reaction::failover) admission.record_refusal(granted_count);
      if (reaction == Reaction::report) co_return reply;
      if constexpr (kIsRowRead) {
        // The caller repeats a speculative read at its read version.
        if (request.context.max_version != 0) co_return reply;
      }
      if (reaction == Reaction::failover) {
        // Replicas that lag never learn that the shard has moved, so they cannot say so.
        // One that is overloaded but serves no read may have a hung disk, and a replacement.
        const bool is_serving =
            reply.has_error(ErrorCode::server_overloaded) &&
            replicas.has_replied_since(runtime_.get_time() - options_.replica_silence_timeout);
        if (!is_serving) forget_shard(tenant, target);
        co_return reply;
      }
      if (runtime_.get_time() - start_time > options_.max_read_duration) {
        CIRRUS_PROBE("client finds no replica for a read");
        // Otherwise each group of waiting attempts would fail max_read_duration after the last.
        if (!replicas.has_replied_since(start_time)) admission.grant_all_permits();
        // The first try alone may have taken this long, and would do so in every attempt.
        forget_shard(tenant, target);
        CIRRUS_CO_RETURN_IF_ERROR(follower_.check_cluster());
        co_return make_error(ErrorCode::transaction_too_old, "no replica served the read: {}",
                             reply.get_error().to_string());
      }
    }
    forget_shard(tenant, target);
    if (failure_count > 0) co_await back_off(failure_count);
  }
}

template <typename Request, typename Reply>
Task<Result<Reply>> StorageReader::hedge_read(ReplicaSet& replicas, ReplicaCall<Reply>& first,
                                              Request& request, Condition& answered) {
  std::vector<Replica*> unused = replicas.rank_replicas(runtime_.get_time());
  std::erase(unused, &first.replica);
  // The replicas that have refused a hedge. They return to `unused` once the read depends on them.
  std::vector<Replica*> deferred;
  std::list<ReplicaCall<Reply>> hedges;
  std::vector<ReplicaCall<Reply>*> pending{&first};
  first.call.set_listener(answered);
  std::optional<Error> failure;

  while (true) {
    const Instant now = runtime_.get_time();
    const auto ready =
        std::ranges::find_if(pending, [](auto* sent) { return sent->call.is_ready(); });
    if (ready != pending.end()) {
      ReplicaCall<Reply>& sent = **ready;
      Result<Reply> reply =
          sent.taken_error.has_value() ? *sent.taken_error : sent.call.take_result();
      if (reply.is_ok()) sent.replica.record_reply(sent.send_time, now);
      const Reaction reaction =
          reply.is_ok() ? Reaction::report : classify_error(reply.get_error());
      if (reaction == Reaction::report) {
        // The replicas that were asked earlier have been overtaken.
        if (ready != pending.begin()) replicas.refund_hedge();
        std::for_each(pending.begin(), ready,
                      [now](auto* late) { late->replica.record_failure(now); });
        co_return reply;
      }
      if (!reply.has_error(ErrorCode::server_overloaded)) {
        sent.replica.record_failure(now);
      } else if (sent.is_hedge) {
        CIRRUS_PROBE("a replica with a queue refuses a hedge");
        deferred.push_back(&sent.replica);
        pending.erase(ready);
        continue;
      } else {
        sent.replica.record_refusal(now);
        // Otherwise each refused read would cost an overloaded team three requests.
        const auto is_overloaded = [now](auto* other) { return other->has_refused_recently(now); };
        std::erase_if(unused, is_overloaded);
        std::erase_if(deferred, is_overloaded);
      }
      if (reaction == Reaction::relocate) co_return reply;
      if (!failure.has_value() || reaction == Reaction::failover) failure = reply.get_error();
      pending.erase(ready);
      continue;
    }
    // Until this time, the read is expected from a replica that has it already.
    const auto expected = std::ranges::find_if(
        pending, [now](auto* sent) { return !sent->is_hedge && !sent->replica.is_avoided(now); });
    const Instant due_time =
        expected == pending.end() ? now : (*expected)->send_time + options_.max_hedge_delay;
    const bool is_hedge = now < due_time;
    if (!is_hedge) {
      unused.insert(unused.end(), deferred.begin(), deferred.end());
      deferred.clear();
    }
    if (unused.empty()) {
      if (pending.empty()) co_return *failure;
      if (!deferred.empty()) {
        co_await answered.wait(std::min(due_time - now, options_.min_hedge_delay));
        continue;
      }
      if (co_await answered.wait(get_silence_timeout(pending.back()->replica, failure))) continue;
      // A repeated request would join the end of the same queue.
      const auto is_queued = [now](auto* sent) {
        return sent->replica.is_serving_earlier_requests(sent->send_time, now);
      };
      if (std::ranges::any_of(pending, is_queued)) continue;
      for (ReplicaCall<Reply>* late : pending) late->replica.record_failure(runtime_.get_time());
      co_return failure.value_or(Error{ErrorCode::timed_out, {}});
    }
    const auto is_costly = [&](auto* other) { return needs_costly_handshake(replicas, *other); };
    const auto next = std::ranges::min_element(unused, {}, is_costly);
    if (is_costly(*next) && !pending.empty() &&
        !is_overdue(pending.back()->replica, pending.back()->send_time)) {
      co_await answered.wait(options_.stall_timeout);
      continue;
    }
    if (is_hedge && (*next)->has_refused_recently(now)) {
      deferred.push_back(*next);
      unused.erase(next);
      continue;
    }
    if (!pending.empty() &&
        !admit_hedge(replicas, pending.back()->replica, pending.back()->send_time)) {
      co_await answered.wait(get_hedge_delay(pending.back()->replica));
      continue;
    }
    CIRRUS_PROBE("client sends a read to another replica");
    Replica& replica = **next;
    unused.erase(next);
    pending.push_back(&hedges.emplace_back(replica, send_read(replica, request, is_hedge), now));
    pending.back()->is_hedge = is_hedge;
    pending.back()->call.set_listener(answered);
    co_await answered.wait(get_hedge_delay(replica));
  }
}

}  // namespace cirrus::client
