#include "roles/distributor/shard_layout.h"

#include <algorithm>
#include <cmath>

#include "protocol/staging_tenant.h"

namespace cirrus::distributor {
namespace {

// Balancing needs pieces well below a team's share.
constexpr double kShardsPerTeam = 8;

// The nominal weight of a team's even share of prefixes, in units of min_split_bytes.
constexpr double kNominalShardsPerTeam = 2;

double get_prefix_fraction(const KeyRange& range) {
  return static_cast<double>(get_tenant_of_key(range.end) - get_tenant_of_key(range.begin)) *
         0x1.0p-64;
}

bool is_within_staging_tenant(const Metadata& metadata, const KeyRange& range) {
  const TenantId id = get_tenant_of_key(range.begin);
  if (range.end > encode_big_endian(id + 1)) return false;
  const TenantInfo* tenant = metadata.find_tenant(id);
  return tenant != nullptr && is_staging_name(tenant->name);
}

Load to_load(const ShardLoad& measurement, bool is_staging) {
  return {static_cast<double>(measurement.stored_bytes),
          is_staging ? 0 : measurement.reads_per_second + measurement.writes_per_second};
}

}  // namespace

void PlacedShard::add_neighbor(const PlacedShard& neighbor) {
  range = {std::min(range.begin, neighbor.range.begin), std::max(range.end, neighbor.range.end)};
  load += neighbor.load;
  stored_bytes += neighbor.stored_bytes;
  file_bytes += neighbor.file_bytes;
}

ShardLayout::ShardLayout(const Metadata& metadata,
                         const std::map<KeyRange, ShardLoad>& measurements,
                         const DistributorOptions& options) {
  const auto team_count = static_cast<double>(metadata.get_teams().size());
  const auto min_split_bytes = static_cast<double>(options.min_split_bytes);
  const double key_space_weight = kNominalShardsPerTeam * team_count * min_split_bytes;

  // The total includes shards that have split since, so that a split does not lower the limits.
  Load total{.weight = key_space_weight};
  for (const auto& [range, measurement] : measurements)
    total += to_load(measurement, is_within_staging_tenant(metadata, range));

  shards.reserve(metadata.get_shards().size());
  for (const auto entry : metadata.get_shards()) {
    PlacedShard& shard = shards.emplace_back(PlacedShard{entry.get_range(), entry.value});
    shard.is_staging = is_within_staging_tenant(metadata, shard.range);
    shard.load.weight = key_space_weight * get_prefix_fraction(shard.range);
    if (const auto found = measurements.find(shard.range); found != measurements.end()) {
      const ShardLoad& measurement = found->second;
      shard.measurement = &measurement;
      shard.stored_bytes = static_cast<double>(measurement.stored_bytes);
      shard.file_bytes =
          static_cast<int64_t>(std::ceil(shard.stored_bytes * measurement.file_ratio));
      shard.load += to_load(measurement, shard.is_staging);
    } else {
      is_fully_measured = false;
    }
  }

  team_mean = {total.weight / team_count, total.traffic / team_count};
  shard_limit.weight = std::clamp(team_mean.weight / kShardsPerTeam, min_split_bytes,
                                  static_cast<double>(options.max_split_bytes));
  shard_limit.traffic =
      std::max(team_mean.traffic / kShardsPerTeam * 2, options.min_busy_operations_per_second);
}

}  // namespace cirrus::distributor
