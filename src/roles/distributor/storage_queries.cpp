#include "roles/distributor/storage_queries.h"

#include <algorithm>

#include "cluster/replica_read.h"
#include "protocol/storage_messages.h"
#include "runtime/combinators.h"

namespace cirrus::distributor {
namespace {

constexpr Duration kMeasurementTimeout = 3s;
constexpr Duration kSlowReplicaTimeout = 50ms;

std::vector<rpc::Endpoint> get_ready_replicas(const Metadata& metadata, BytesView key) {
  return metadata.get_ready_replicas(metadata.get_shards().find(key).value.owner);
}

// Sends one request to all replicas, so that a silent one delays no other's reply.
template <typename Request>
class ReplicaCalls {
 public:
  using Reply = typename Request::Reply;

  ReplicaCalls(RoleContext context, const std::vector<rpc::Endpoint>& replicas,
               const Request& request)
      : runtime_(context.runtime) {
    for (const rpc::Endpoint& replica : replicas) {
      calls_.push_back(context.transport.call(replica, request));
      calls_.back().set_listener(completed_);
    }
  }

  // Skips failed calls. Returns nothing once no call remains, or at `deadline`.
  Task<std::optional<Reply>> receive_reply(Instant deadline) {
    while (!calls_.empty()) {
      const auto call = std::ranges::find_if(calls_, &rpc::Call<Reply>::is_ready);
      if (call == calls_.end()) {
        if (runtime_.get_time() >= deadline) break;
        co_await completed_.wait(deadline - runtime_.get_time());
        continue;
      }
      Result<Reply> reply = call->take_result();
      calls_.erase(call);
      if (reply.is_ok()) co_return *std::move(reply);
    }
    co_return std::nullopt;
  }

 private:
  Runtime& runtime_;
  Condition completed_;
  std::vector<rpc::Call<Reply>> calls_;
};

Task<Result<bool>> check_range_is_empty(RoleContext context, KeyRange range, Version version) {
  const GetRangeRequest request{
      .context = {.tenant = get_tenant_of_key(range.begin),
                  .version = version,
                  .is_internal = true},
      .range = {Bytes(get_relative_key(range.begin)), Bytes(get_relative_key(range.end))},
      .row_limit = 1};
  const Result<GetRangeReply> reply = co_await read_any_replica(
      context.transport, get_ready_replicas(context.metadata.get_metadata(), range.begin), request);
  if (reply.is_ok()) {
    const bool is_empty = reply->rows.empty();
    co_return is_empty;
  }
  co_return make_error(ErrorCode::unavailable, "no replica of {} answered", range.to_string());
}

void add_replica_load(ShardLoad& total, const ShardLoad& replica) {
  total.stored_bytes = std::max(total.stored_bytes, replica.stored_bytes);
  total.writes_per_second = std::max(total.writes_per_second, replica.writes_per_second);
  if (total.size_split_key.empty()) total.size_split_key = replica.size_split_key;
  if (total.traffic_split_key.empty() || replica.reads_per_second > total.reads_per_second) {
    total.traffic_split_key = replica.traffic_split_key;
  }
  total.reads_per_second += replica.reads_per_second;
}

// A clear lowers a size only once it is persisted, which a replica with a hung disk or without its
// stream never does. `other` replaces its reply unless that lacks recent rows itself.
bool is_outdated_by(const RangeSizesReply& reply, const RangeSizesReply& other) {
  constexpr Version kMaxDurableLag = 5 * kVersionsPerSecond;
  constexpr Version kMaxAppliedLag = kVersionsPerSecond / 4;
  return other.durable_version - reply.durable_version > kMaxDurableLag &&
         reply.applied_version - other.applied_version <= kMaxAppliedLag;
}

// Returns the largest estimate of each range, because a lagging replica lacks recent rows.
Task<std::optional<std::vector<uint64_t>>> fetch_range_sizes(RoleContext context, TeamId team,
                                                             RangeSizesRequest request) {
  ReplicaCalls calls(context, context.metadata.get_metadata().get_ready_replicas(team), request);
  std::vector<RangeSizesReply> replies;
  Instant deadline = context.runtime.get_time() + kMeasurementTimeout;
  while (true) {
    std::optional<RangeSizesReply> reply = co_await calls.receive_reply(deadline);
    if (!reply.has_value()) break;
    if (reply->byte_counts.size() != request.ranges.size()) continue;
    replies.push_back(*std::move(reply));
    deadline = std::min(deadline, context.runtime.get_time() + kSlowReplicaTimeout);
  }
  std::optional<std::vector<uint64_t>> sizes;
  for (const RangeSizesReply& reply : replies) {
    const auto outdates_reply = [&](const auto& other) { return is_outdated_by(reply, other); };
    if (std::ranges::any_of(replies, outdates_reply)) continue;
    if (!sizes.has_value()) sizes = reply.byte_counts;
    std::ranges::transform(*sizes, reply.byte_counts, sizes->begin(), std::ranges::max);
  }
  co_return sizes;
}

}  // namespace

Task<Result<bool>> check_tenant_is_empty(RoleContext context, TenantId tenant, Version version) {
  const std::vector<KeyRange> ranges =
      split_by_shard(context.metadata.get_metadata(), make_absolute_range(tenant, {}, kUserKeyEnd));
  for (const KeyRange& range : ranges) {
    const Result<bool> is_empty = co_await check_range_is_empty(context, range, version);
    if (!is_empty.is_ok() || !*is_empty) co_return is_empty;
  }
  co_return true;
}

Task<std::vector<ShardLoad>> measure_ranges(RoleContext context, std::vector<KeyRange> ranges) {
  const Metadata& metadata = context.metadata.get_metadata();
  std::map<TeamId, ShardLoadsRequest> requests;
  for (KeyRange& range : ranges) {
    requests[metadata.get_shards().find(range.begin).value.owner].ranges.push_back(
        std::move(range));
  }
  std::vector<rpc::Call<ShardLoadsReply>> calls;
  for (const auto& [team, request] : requests) {
    for (const auto& replica : get_ready_replicas(metadata, request.ranges.front().begin)) {
      calls.push_back(context.transport.call(replica, request));
    }
  }

  const Instant deadline = context.runtime.get_time() + kMeasurementTimeout;
  std::map<KeyRange, ShardLoad> totals;
  for (rpc::Call<ShardLoadsReply>& call : calls) {
    const auto reply = co_await call.get_result(deadline - context.runtime.get_time());
    if (!reply.is_ok()) continue;
    for (const ShardLoad& load : reply->shards) {
      const auto [total, is_first] = totals.try_emplace(load.range, load);
      if (!is_first) add_replica_load(total->second, load);
    }
  }
  std::vector<ShardLoad> loads;
  loads.reserve(totals.size());
  for (auto& [range, load] : totals) loads.push_back(std::move(load));
  co_return loads;
}

uint64_t sum_bytes(const BytesByTeam& byte_counts) {
  uint64_t total = 0;
  for (const auto& [team, byte_count] : byte_counts) total += byte_count;
  return total;
}

Task<TenantMeasurements> measure_tenants(RoleContext context, std::set<TenantId> tenants,
                                         uint64_t max_exact_bytes) {
  const Metadata& metadata = context.metadata.get_metadata();
  std::map<TeamId, RangeSizesRequest> requests;
  for (const TenantId tenant : tenants) {
    for (const KeyRange& range : split_by_shard(metadata, get_tenant_range(tenant))) {
      requests[metadata.get_shards().find(range.begin).value.owner].ranges.push_back(range);
    }
  }
  std::vector<Task<std::optional<std::vector<uint64_t>>>> tasks;
  tasks.reserve(requests.size());
  for (auto& [team, request] : requests) {
    request.max_exact_bytes = max_exact_bytes;
    tasks.push_back(fetch_range_sizes(context, team, request));
  }
  const auto replies = co_await run_all(std::move(tasks));

  TenantMeasurements measurements;
  for (size_t team_index = 0; const auto& [team, request] : requests) {
    const std::optional<std::vector<uint64_t>>& sizes = replies[team_index++];
    for (size_t index = 0; index < request.ranges.size(); ++index) {
      const TenantId tenant = get_tenant_of_key(request.ranges[index].begin);
      if (sizes.has_value()) {
        measurements[tenant][team] += (*sizes)[index];
      } else {
        tenants.erase(tenant);
      }
    }
  }
  std::erase_if(measurements, [&](const auto& entry) { return !tenants.contains(entry.first); });
  co_return measurements;
}

std::vector<KeyRange> split_by_shard(const Metadata& metadata, const KeyRange& range) {
  std::vector<KeyRange> parts;
  for (const auto entry : metadata.get_shards().find_intersecting(range.begin, range.end)) {
    parts.push_back(entry.get_range().intersect(range));
  }
  return parts;
}

}  // namespace cirrus::distributor
