#include "roles/read_version_proxy/shard_locator.h"

#include <algorithm>

namespace cirrus::read_version_proxy {
namespace {

// Long shard boundaries would otherwise make a reply thousands of times as large as its request.
constexpr size_t kMaxBoundaryBytes = 32 * kKibibyte;

// A read then needs one request for a run of shards of one team, such as those that a queue has
// emptied.
std::vector<ShardLocation> join_adjacent(std::vector<ShardLocation> locations) {
  std::vector<ShardLocation> joined;
  for (ShardLocation& location : locations) {
    if (!joined.empty() && joined.back().replicas == location.replicas) {
      joined.back().range.end = std::move(location.range.end);
    } else {
      joined.push_back(std::move(location));
    }
  }
  return joined;
}

}  // namespace

Result<std::vector<ShardLocation>> locate_shards(const Metadata& metadata,
                                                 const LocateRequest& request,
                                                 size_t max_shard_count) {
  const KeyRange tenant_range = get_tenant_range(request.tenant);
  KeyRange remaining = make_absolute_range(request.tenant, request.range.begin, request.range.end);
  if (remaining.is_empty()) remaining = make_single_key_range(remaining.begin);
  remaining = remaining.intersect(tenant_range);

  std::vector<ShardLocation> locations;
  size_t boundary_bytes = 0;
  while (!remaining.is_empty() && locations.size() < max_shard_count &&
         boundary_bytes < kMaxBoundaryBytes) {
    const auto shard = request.is_reverse ? metadata.get_shards().find_before(remaining.end)
                                          : metadata.get_shards().find(remaining.begin);
    const KeyRange range = shard.get_range().intersect(tenant_range);
    boundary_bytes += range.begin.size() + range.end.size();
    locations.push_back({{Bytes(get_relative_key(range.begin)), Bytes(get_relative_key(range.end))},
                         metadata.get_ready_replicas(shard.value.owner)});
    if (locations.back().replicas.empty()) {
      return make_error(ErrorCode::unavailable, "shard {} has no ready replica",
                        locations.back().range.to_string());
    }
    request.is_reverse ? remaining.end = range.begin : remaining.begin = range.end;
  }
  if (request.is_reverse) std::ranges::reverse(locations);
  if (request.includes_all_boundaries) return locations;
  return join_adjacent(std::move(locations));
}

}  // namespace cirrus::read_version_proxy
