#pragma once

#include <map>
#include <vector>

#include "protocol/shard_messages.h"
#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/move_budget.h"
#include "roles/distributor/node_health_table.h"
#include "roles/distributor/shard_load_table.h"

namespace cirrus::distributor {

// Decides which shards split, merge and move, from their measured sizes and traffic.
class ShardPlanner {
 public:
  // A shard without a measurement in `loads` is neither split, merged nor balanced.
  ShardPlanner(const DistributorOptions& options, const ShardLoadTable& loads)
      : options_(options), loads_(loads) {}

  // Returns the result of plan_moves(); if that is empty, splits and merges.
  Changes plan(const Metadata& metadata, const NodeHealthTable& health_table,
               const std::set<KeyRange>& held_ranges = {});

  // Returns whether a plan since the previous call has split a shard with too much traffic.
  bool take_busy_split() { return std::exchange(has_split_busy_shard_, false); }

 private:
  const DistributorOptions& options_;
  const ShardLoadTable& loads_;
  MoveBudget budget_;
  bool has_split_busy_shard_ = false;
};

// Returns a valid shard boundary near `key`, strictly inside `range`, or nothing. It prefers a
// tenant boundary, and never divides an outcome bucket.
std::optional<Bytes> choose_boundary(const KeyRange& range, BytesView key);

}  // namespace cirrus::distributor
