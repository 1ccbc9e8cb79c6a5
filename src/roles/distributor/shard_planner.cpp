#include "roles/distributor/shard_planner.h"

#include <numeric>

#include "base/probe.h"
#include "roles/distributor/move_planner.h"

namespace cirrus::distributor {
namespace {

// Neighbors merge while together below this fraction of both limits. It is well below the half
// that a split leaves, so that the two do not alternate.
constexpr double kMergeFraction = 0.3;

constexpr size_t kMaxBoundaryChangesPerDelta = 1000;

std::optional<Bytes> find_split_key(const PlacedShard& shard, const ShardLayout& layout,
                                    bool has_several_teams) {
  const ShardLoad& measurement = *shard.measurement;
  if (shard.load.weight > layout.shard_limit.weight) {
    const bool is_mostly_data = shard.stored_bytes > shard.load.weight / 2;
    const Bytes middle_prefix = encode_big_endian(
        std::midpoint(get_tenant_of_key(shard.range.begin), get_tenant_of_key(shard.range.end)));
    const Bytes& key = is_mostly_data ? measurement.size_split_key : middle_prefix;
    if (std::optional<Bytes> boundary = choose_boundary(shard.range, key)) return boundary;
  }
  if (has_several_teams && shard.load.traffic > layout.shard_limit.traffic) {
    return choose_boundary(shard.range, measurement.traffic_split_key);
  }
  return std::nullopt;
}

// Returns whether one of the shards exceeds the limit of traffic.
bool plan_splits(const ShardLayout& layout, bool has_several_teams, Changes& changes) {
  bool has_busy_shard = false;
  for (const PlacedShard& shard : layout.shards) {
    if (changes.size() >= kMaxBoundaryChangesPerDelta) break;
    if (!shard.is_measured_and_idle()) continue;
    if (std::optional<Bytes> key = find_split_key(shard, layout, has_several_teams)) {
      CIRRUS_PROBE("a shard splits");
      changes.emplace_back(AssignShard{{*std::move(key), shard.range.end}, shard.placement});
      has_busy_shard |= shard.load.traffic > layout.shard_limit.traffic;
    }
  }
  return has_busy_shard;
}

void plan_merges(const ShardLayout& layout, Changes& changes) {
  const std::vector<PlacedShard>& shards = layout.shards;
  for (size_t first = 0; first < shards.size() && changes.size() < kMaxBoundaryChangesPerDelta;) {
    Load total;
    size_t end = first;
    for (; end < shards.size(); ++end) {
      total += shards[end].load;
      if (!shards[end].is_measured_and_idle() || shards[end].is_staging ||
          shards[end].placement != shards[first].placement ||
          total.weight > kMergeFraction * layout.shard_limit.weight ||
          total.traffic > kMergeFraction * layout.shard_limit.traffic) {
        break;
      }
    }
    if (end - first > 1) {
      CIRRUS_PROBE("shards merge");
      changes.emplace_back(AssignShard{{shards[first].range.begin, shards[end - 1].range.end},
                                       shards[first].placement});
    }
    first = std::max(end, first + 1);
  }
}

}  // namespace

Changes ShardPlanner::plan(const Metadata& metadata, const NodeHealthTable& health_table,
                           const std::set<KeyRange>& held_ranges) {
  if (metadata.get_teams().empty()) return {};
  const ShardLayout layout(metadata, loads_.get_loads(), options_);
  // Moves go first: under growing data some shard needs a split in every round.
  Changes changes = plan_moves(metadata, health_table, layout, held_ranges, options_, budget_);
  if (!changes.empty()) return changes;
  has_split_busy_shard_ |= plan_splits(layout, metadata.get_teams().size() > 1, changes);
  plan_merges(layout, changes);
  return changes;
}

std::optional<Bytes> choose_boundary(const KeyRange& range, BytesView key) {
  if (key.empty()) return std::nullopt;
  const TenantId tenant = get_tenant_of_key(key);
  const BytesView relative_key = key.substr(std::min(key.size(), kTenantPrefixBytes), kMaxKeyBytes);
  const bool can_divide_tenant = !is_outcome_bucket(tenant) && relative_key < kRelativeKeyEnd;
  const Bytes tenant_begin = encode_big_endian(tenant);
  const auto is_inside = [&range](const Bytes& boundary) {
    // A boundary at the first prefix of the first shard would leave an empty shard below it.
    return std::max(range.begin, encode_big_endian(0)) < boundary && boundary < range.end;
  };
  for (Bytes boundary : {tenant_begin, encode_big_endian(tenant + 1),
                         can_divide_tenant ? make_absolute_key(tenant, relative_key) : Bytes()}) {
    if (is_inside(boundary)) return boundary;
  }
  return std::nullopt;
}

}  // namespace cirrus::distributor
