#include "roles/distributor/shard_load_table.h"

#include <cmath>

namespace cirrus::distributor {
namespace {

// Traffic estimates fall by at most this factor in each measurement interval. A team that has just
// received a shard has not yet sampled its traffic.
constexpr double kTrafficDecay = 0.7;

// Further shards wait for their turn.
constexpr size_t kMaxOutdatedKeyCount = 4096;

}  // namespace

void ShardLoadTable::mark_outdated(Bytes key) {
  if (outdated_keys_.size() < kMaxOutdatedKeyCount) outdated_keys_.insert(std::move(key));
}

ShardLoadTable::Selection ShardLoadTable::select_shards(const Metadata& metadata,
                                                        size_t turn_count) {
  const size_t shard_count = metadata.get_shards().size();
  const size_t first_index = next_turn_index_ % shard_count;
  Selection selection{.completes_pass = first_index + turn_count >= shard_count};
  auto load = loads_.begin();
  auto outdated_key = outdated_keys_.begin();
  for (size_t index = 0; const auto shard : metadata.get_shards()) {
    bool is_due = (shard_count + index++ - first_index) % shard_count < turn_count;
    for (; outdated_key != outdated_keys_.end() && *outdated_key < shard.end; ++outdated_key)
      is_due = true;
    while (load != loads_.end() && load->first.begin < shard.begin) ++load;
    const bool is_measured =
        load != loads_.end() && load->first.begin == shard.begin && load->first.end == shard.end;
    if (is_due || !is_measured) selection.ranges.push_back(shard.get_range());
  }
  next_turn_index_ = (first_index + std::min(turn_count, shard_count)) % shard_count;
  outdated_keys_.clear();
  return selection;
}

void ShardLoadTable::replace_loads(const std::vector<KeyRange>& ranges,
                                   std::vector<ShardLoad> loads, double interval_fraction) {
  const double decay = std::pow(kTrafficDecay, interval_fraction);
  for (ShardLoad& load : loads) {
    const auto old = loads_.find(load.range);
    if (old == loads_.end()) continue;
    load.reads_per_second = std::max(load.reads_per_second, decay * old->second.reads_per_second);
    load.writes_per_second =
        std::max(load.writes_per_second, decay * old->second.writes_per_second);
  }
  for (const KeyRange& range : ranges) {
    auto entry = loads_.lower_bound({range.begin, {}});
    if (entry != loads_.begin() && std::prev(entry)->first.end > range.begin) --entry;
    while (entry != loads_.end() && entry->first.begin < range.end) entry = loads_.erase(entry);
  }
  for (ShardLoad& load : loads) {
    KeyRange range = load.range;
    loads_.emplace(std::move(range), std::move(load));
  }
}

}  // namespace cirrus::distributor
