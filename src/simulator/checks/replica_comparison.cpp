#include "simulator/checks/replica_comparison.h"

#include "protocol/shard_messages.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kRequestTimeout = 3s;
constexpr uint64_t kMaxDigestBytes = 4 * kMebibyte;

struct Cursor {
  Bytes key;
  uint64_t digest_bytes = kMaxDigestBytes;
};

// Compares a prefix of `range`, and returns its end.
Task<Result<Bytes>> compare_prefix(SimulatedCluster& cluster, const Team& team, KeyRange range,
                                   uint64_t digest_bytes, Duration deadline) {
  Transaction transaction(cluster.get_database());
  transaction.get_options().timeout = kRequestTimeout;
  const Result<Version> version = co_await transaction.get_read_version();
  CIRRUS_CO_RETURN_IF_ERROR(version);

  const RangeDigestRequest request{range, *version, digest_bytes};
  std::vector<std::pair<const NodeInfo*, rpc::Call<RangeDigestReply>>> calls;
  for (const TeamMember& member : team.members) {
    if (!member.is_ready) continue;
    calls.emplace_back(&member.node,
                       cluster.get_transport().call(member.node.get_storage_endpoint(), request));
  }
  std::optional<RangeDigestReply> first;
  for (auto& [node, call] : calls) {
    const std::string& host = node->address.host;
    Result<RangeDigestReply> reply = co_await call.get_result(kRequestTimeout);
    // On an idle cluster a member learns that the version is committed only from the next empty
    // batch, which may take longer than its own wait. A newer version would have the same problem.
    while (reply.has_error(ErrorCode::future_version) &&
           cluster.get_world().get_time() < deadline) {
      call = cluster.get_transport().call(node->get_storage_endpoint(), request);
      reply = co_await call.get_result(kRequestTimeout);
    }
    if (!reply.is_ok()) {
      co_return make_error(reply.get_error().code, "no digest of {} from {}: {}", range.to_string(),
                           host, reply.get_error().message);
    }
    if (!first.has_value()) first = *reply;
    if (serialize(*reply) != serialize(*first)) {
      co_return make_error(ErrorCode::check_failed,
                           "replicas differ in {} at version {}: {} has {} rows, {} has {} rows",
                           range.to_string(), *version, calls.front().first->address.host,
                           first->row_count, host, reply->row_count);
    }
  }
  if (first.has_value()) co_return first->end_key;
  co_return make_error(ErrorCode::unavailable, "team {} has no ready member", team.id);
}

// Returns the end of the adjacent shards that have the same owner as the shard of `key`.
Bytes find_end_of_owner(const Metadata& metadata, Bytes key) {
  const TeamId owner = metadata.get_shards().find(key).value.owner;
  while (key < kAbsoluteKeyEnd) {
    const auto shard = metadata.get_shards().find(key);
    if (shard.value.owner != owner) break;
    key = shard.end;
  }
  return key;
}

// Advances `cursor` over the keys that it has compared.
Task<Status> compare_shards(SimulatedCluster& cluster, const Metadata& metadata, Cursor& cursor,
                            Duration deadline) {
  while (cursor.key < kAbsoluteKeyEnd) {
    const Team* team = metadata.find_team(metadata.get_shards().find(cursor.key).value.owner);
    if (team == nullptr) co_return make_error(ErrorCode::unavailable, "a shard has no team");
    const KeyRange range{cursor.key, find_end_of_owner(metadata, cursor.key)};
    const Result<Bytes> end_key =
        co_await compare_prefix(cluster, *team, range, cursor.digest_bytes, deadline);
    CIRRUS_CO_RETURN_IF_ERROR(end_key);
    cursor.key = *end_key;
  }
  co_return Status();
}

}  // namespace

Status compare_replicas(SimulatedCluster& cluster, Duration timeout) {
  World& world = cluster.get_world();
  const Duration deadline = world.get_time() + timeout;
  Cursor cursor;
  while (true) {
    const ClusterSnapshot snapshot = cluster.inspect_with_metadata();
    Status status = make_error(ErrorCode::unavailable, "the current metadata cannot be read");
    if (snapshot.metadata.has_value()) {
      status = cluster.run(compare_shards(cluster, *snapshot.metadata, cursor, deadline), 1h);
    }
    if (status.is_ok() || status.has_error(ErrorCode::check_failed)) return status;
    if (world.get_time() >= deadline) return status;
    // A digest must complete within the read window.
    if (status.has_error(ErrorCode::transaction_too_old))
      cursor.digest_bytes = cursor.digest_bytes / 4 + 1;
    world.run_for(200ms);
  }
}

}  // namespace cirrus::simulator
