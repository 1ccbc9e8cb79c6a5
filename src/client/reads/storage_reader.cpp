#include "client/reads/storage_reader.h"

#include "base/backoff.h"

namespace cirrus::client {
namespace {

// The ratio of their CPU times.
constexpr uint64_t kReadsPerHandshake = 32;

KeyRange get_key_range(const ShardTarget& target) {
  return target.end.empty() ? make_single_key_range(target.begin)
                            : KeyRange{Bytes(target.begin), Bytes(target.end)};
}

}  // namespace

Task<Result<ReplicaSet*>> StorageReader::locate_shard(TenantShards& tenant, ShardTarget target) {
  for (uint32_t failure_count = 0; find_shard(tenant, target).value == nullptr; ++failure_count) {
    if (failure_count > 0) co_await back_off(failure_count);
    const Status status =
        co_await locations_.locate_shards(tenant, get_key_range(target), target.is_reverse);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  co_return find_shard(tenant, target).value;
}

void StorageReader::forget_shard(TenantShards& tenant, const ShardTarget& target) {
  CIRRUS_PROBE("client forgets a shard location");
  const KeyRange range = find_shard(tenant, target).get_range();
  tenant.shards.assign(range, nullptr);
  tenant.shards.coalesce(range);
}

Task<> StorageReader::wait_for_new_replicas(TenantShards& tenant, ShardTarget target,
                                            const ReplicaSet& replicas) {
  // Overloaded replicas still answer other reads, so their backlog adds no load to the proxies.
  Instant start_time;
  do {
    start_time = runtime_.get_time();
    co_await sleep_for(options_.stall_timeout);
  } while (replicas.has_replied_since(start_time));

  const Status status =
      co_await locations_.locate_shards(tenant, get_key_range(target), target.is_reverse);
  if (!status.is_ok() || find_shard(tenant, target).value == &replicas) co_await sleep_forever();
  CIRRUS_PROBE("client finds that the silent replicas of a shard were replaced");
}

StorageReader::Reaction StorageReader::classify_error(const Error& error) {
  switch (error.code) {
    case ErrorCode::transaction_too_old:
    case ErrorCode::tenant_throttled:
      return Reaction::report;
    case ErrorCode::wrong_shard:
      return Reaction::relocate;
    case ErrorCode::future_version:
    case ErrorCode::process_behind:
    case ErrorCode::server_overloaded:
      return Reaction::failover;
    // These are permanent for one node only.
    case ErrorCode::io_error:
    case ErrorCode::data_corrupt:
    case ErrorCode::wrong_cluster:
    case ErrorCode::incompatible_protocol:
      return Reaction::failover_relocate;
    default:
      return error.get_class() == ErrorClass::permanent ? Reaction::report
                                                        : Reaction::failover_relocate;
  }
}

Duration StorageReader::get_silence_timeout(const Replica& replica,
                                            const std::optional<Error>& failure) const {
  if (!failure.has_value()) return options_.replica_silence_timeout;
  // The read is in a queue, and a repeated one would only lengthen that.
  if (failure->code == ErrorCode::server_overloaded && !replica.is_avoided(runtime_.get_time())) {
    return options_.max_hedge_delay;
  }
  // A replica that answered but could not serve may be able to by now.
  if (classify_error(*failure) == Reaction::failover) return get_hedge_delay(replica);
  // One that is gone may have a replacement.
  return std::max(options_.replica_silence_timeout / 4, get_hedge_delay(replica));
}

Duration StorageReader::get_hedge_delay(const Replica& replica) const {
  constexpr int kLatencyMultiple = 4;
  return std::max(options_.min_hedge_delay,
                  std::min(kLatencyMultiple * replica.get_latency(), options_.max_hedge_delay));
}

rpc::ConnectionState StorageReader::get_connection_state(const Replica& replica) const {
  return transport_.get_connection_state(replica.get_endpoint().address);
}

// Handshakes delay reads, so many light clients that answered delays with them would never recover.
bool StorageReader::needs_costly_handshake(const ReplicaSet& replicas,
                                           const Replica& replica) const {
  return options_.transport.tls != nullptr && replicas.get_read_count() < kReadsPerHandshake &&
         get_connection_state(replica) != rpc::ConnectionState::established;
}

Replica& StorageReader::choose_replica(ReplicaSet& replicas, uint64_t key_hash) {
  const Instant now = runtime_.get_time();
  replicas.count_read();
  Replica& preferred = replicas.choose_replica(key_hash, now);
  if (!needs_costly_handshake(replicas, preferred)) return preferred;
  for (Replica* replica : replicas.rank_replicas(now)) {
    if (!replica->is_avoided(now) && !needs_costly_handshake(replicas, *replica)) return *replica;
  }
  return preferred;
}

bool StorageReader::is_overdue(const Replica& replica, Instant send_time) const {
  return runtime_.get_time() - send_time >= options_.max_hedge_delay &&
         get_connection_state(replica) != rpc::ConnectionState::handshaking;
}

// If the client's own link delays the replies, each hedge delays them further. A replica that has
// failed or is silent is not subject to the budget. While attempts wait for an overloaded team, a
// hedge to avoid a replica that still replies would only take the turn of another read.
bool StorageReader::admit_hedge(ReplicaSet& replicas, const Replica& replica,
                                Instant send_time) const {
  const Instant now = runtime_.get_time();
  const Duration silence = now - std::max(send_time, replica.get_reply_time());
  if (replica.is_avoided(now) || silence >= options_.max_hedge_delay) return true;
  const bool is_replying = silence < get_hedge_delay(replica);
  return !(is_replying && replicas.get_admission().has_backlog()) && replicas.try_charge_hedge();
}

Suspension StorageReader::back_off(uint32_t failure_count) {
  return sleep_for(draw_backoff(runtime_.get_random(), failure_count, options_.min_backoff,
                                options_.max_backoff));
}

}  // namespace cirrus::client
