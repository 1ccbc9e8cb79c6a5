#include "roles/distributor/storage_queries.h"

#include <algorithm>

#include "protocol/storage_messages.h"
#include "runtime/combinators.h"

namespace cirrus::distributor {
namespace {

constexpr Duration kReadTimeout = 1s;
constexpr Duration kMeasurementTimeout = 3s;
constexpr Duration kSlowReplicaTimeout = 50ms;

std::vector<rpc::Endpoint> get_ready_replicas(const Metadata& metadata, BytesView key) {
  return metadata.get_ready_replicas(metadata.get_shards().find(key).value.owner);
}

Task<Result<bool>> check_range_is_empty(RoleContext context, KeyRange range, Version version) {
  const GetRangeRequest request{
      .context = {get_tenant_of_key(range.begin), version},
      .range = {Bytes(get_relative_key(range.begin)), Bytes(get_relative_key(range.end))},
      .row_limit = 1};
  std::vector<rpc::Endpoint> replicas =
      get_ready_replicas(context.metadata.get_metadata(), range.begin);
  context.runtime.get_random().shuffle(replicas);
  for (const rpc::Endpoint& replica : replicas) {
    const auto reply = co_await context.transport.call(replica, request).get_result(kReadTimeout);
    if (!reply.is_ok()) continue;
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

// Returns the largest estimate of each range, because a lagging replica lacks recent rows.
Task<std::optional<std::vector<uint64_t>>> fetch_range_sizes(RoleContext context, TeamId team,
                                                             RangeSizesRequest request) {
  Condition completed;
  std::vector<rpc::Call<RangeSizesReply>> calls;
  for (const rpc::Endpoint& replica : context.metadata.get_metadata().get_ready_replicas(team)) {
    calls.push_back(context.transport.call(replica, request));
    calls.back().set_listener(completed);
  }
  std::optional<std::vector<uint64_t>> sizes;
  Instant deadline = context.runtime.get_time() + kMeasurementTimeout;
  while (!calls.empty()) {
    const Instant now = context.runtime.get_time();
    const auto call = std::ranges::find_if(calls, &rpc::Call<RangeSizesReply>::is_ready);
    if (call == calls.end()) {
      if (now >= deadline) break;
      co_await completed.wait(deadline - now);
      continue;
    }
    const Result<RangeSizesReply> reply = call->take_result();
    calls.erase(call);
    if (!reply.is_ok() || reply->byte_counts.size() != request.ranges.size()) continue;
    if (!sizes.has_value()) sizes = reply->byte_counts;
    std::ranges::transform(*sizes, reply->byte_counts, sizes->begin(), std::ranges::max);
    deadline = std::min(deadline, now + kSlowReplicaTimeout);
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

Task<TenantMeasurements> measure_tenants(RoleContext context, std::set<TenantId> tenants) {
  const Metadata& metadata = context.metadata.get_metadata();
  std::map<TeamId, RangeSizesRequest> requests;
  for (const TenantId tenant : tenants) {
    for (const KeyRange& range : split_by_shard(metadata, get_tenant_range(tenant))) {
      requests[metadata.get_shards().find(range.begin).value.owner].ranges.push_back(range);
    }
  }
  std::vector<Task<std::optional<std::vector<uint64_t>>>> tasks;
  tasks.reserve(requests.size());
  for (const auto& [team, request] : requests) {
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
