#pragma once

#include <map>
#include <vector>

#include "protocol/metadata.h"
#include "protocol/shard_messages.h"
#include "roles/distributor/distributor.h"

namespace cirrus::distributor {

// The two quantities that are balanced over teams.
struct Load {
  // Stored bytes, plus a nominal size for the share of tenant prefixes. The latter spreads the
  // key space, and so future tenants, over the teams of an empty cluster.
  double weight = 0;
  double traffic = 0;

  Load& operator+=(const Load& other) {
    weight += other.weight;
    traffic += other.traffic;
    return *this;
  }
  Load& operator-=(const Load& other) { return *this += {-other.weight, -other.traffic}; }
};

struct PlacedShard {
  KeyRange range;
  Shard placement;
  const ShardLoad* measurement = nullptr;
  Load load;
  // Both are 0 without a measurement. The second is the disk space, after compression.
  double stored_bytes = 0;
  int64_t file_bytes = 0;
  // It lies within a staging tenant. A restore fills it once, so its traffic does not count, and it
  // is not merged for being small.
  bool is_staging = false;

  // Requires: `neighbor` is adjacent. `measurement` then covers only a part of `range`.
  void add_neighbor(const PlacedShard& neighbor);

  bool is_moving() const { return placement.destination != kNoTeam; }
  bool is_measured_and_idle() const { return measurement != nullptr && !is_moving(); }
};

// The shard map joined with the measurements, for one round of planning.
struct ShardLayout {
  ShardLayout(const Metadata& metadata, const std::map<KeyRange, ShardLoad>& measurements,
              const DistributorOptions& options);

  std::vector<PlacedShard> shards;  // In key order.
  Load team_mean;
  Load shard_limit;  // A shard above either quantity splits.
  bool is_fully_measured = true;
};

}  // namespace cirrus::distributor
