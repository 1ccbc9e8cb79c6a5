#pragma once

// Questions that the distributor asks storage nodes about key ranges.

#include <map>
#include <set>
#include <vector>

#include "cluster/role.h"
#include "protocol/shard_messages.h"

namespace cirrus::distributor {

// Returns whether `tenant` has no keys at the committed `version`.
Task<Result<bool>> check_tenant_is_empty(RoleContext context, TenantId tenant, Version version);

// Measures `ranges`, each of which lies within one shard, on their owners. Reads are summed over
// the replicas. A range that no replica measures is omitted.
Task<std::vector<ShardLoad>> measure_ranges(RoleContext context, std::vector<KeyRange> ranges);

using BytesByTeam = std::map<TeamId, uint64_t>;
using TenantMeasurements = std::map<TenantId, BytesByTeam>;

uint64_t sum_bytes(const BytesByTeam& byte_counts);

// Estimates what each tenant stores on each team. Omits a tenant if one of its teams is silent.
// See RangeSizesRequest::max_exact_bytes.
Task<TenantMeasurements> measure_tenants(RoleContext context, std::set<TenantId> tenants,
                                         uint64_t max_exact_bytes = 0);

// Splits `range` at the shard boundaries.
std::vector<KeyRange> split_by_shard(const Metadata& metadata, const KeyRange& range);

}  // namespace cirrus::distributor
