#pragma once

#include <map>
#include <set>
#include <vector>

#include "protocol/metadata.h"
#include "protocol/shard_messages.h"

namespace cirrus::distributor {

// The last measurement of each shard, and the choice of the shards to measure next. It has no I/O.
//
// Invariant: the measured ranges are disjoint.
class ShardLoadTable {
 public:
  struct Selection {
    std::vector<KeyRange> ranges;  // In key order.
    bool completes_pass = false;   // Since the previous such selection, all shards have had a turn.
  };

  const std::map<KeyRange, ShardLoad>& get_loads() const { return loads_; }

  // Adds the shard of `key` to the next selection.
  void mark_outdated(Bytes key);

  // Selects each shard that is unmeasured or outdated, and the next `turn_count` in key order.
  Selection select_shards(const Metadata& metadata, size_t turn_count);

  // Replaces all measurements within `ranges` by `loads`, which may omit some ranges.
  // `interval_fraction` is the part of a measurement interval since the previous call, up to 1.
  void replace_loads(const std::vector<KeyRange>& ranges, std::vector<ShardLoad> loads,
                     double interval_fraction);

 private:
  std::map<KeyRange, ShardLoad> loads_;
  std::set<Bytes> outdated_keys_;
  size_t next_turn_index_ = 0;
};

}  // namespace cirrus::distributor
