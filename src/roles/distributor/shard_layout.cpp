#include "roles/distributor/shard_layout.h"

#include <algorithm>
#include <cmath>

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

Load to_load(const ShardLoad& measurement) {
  return {static_cast<double>(measurement.stored_bytes),
          measurement.reads_per_second + measurement.writes_per_second};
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
  for (const auto& [range, measurement] : measurements) total += to_load(measurement);

  shards.reserve(metadata.get_shards().size());
  for (const auto entry : metadata.get_shards()) {
    PlacedShard& shard = shards.emplace_back(PlacedShard{entry.get_range(), entry.value});
    shard.load.weight = key_space_weight * get_prefix_fraction(shard.range);
    if (const auto found = measurements.find(shard.range); found != measurements.end()) {
      const ShardLoad& measurement = found->second;
      shard.measurement = &measurement;
      shard.stored_bytes = static_cast<double>(measurement.stored_bytes);
      shard.file_bytes =
          static_cast<int64_t>(std::ceil(shard.stored_bytes * measurement.file_ratio));
      shard.load += to_load(measurement);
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
