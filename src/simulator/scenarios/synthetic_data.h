#pragma once

#include <span>
#include <vector>

#include "protocol/metadata.h"
#include "roles/storage/persistence/engine.h"

namespace cirrus::simulator {

// Returns the begin keys of `shards_per_tenant` synthetic shards in each tenant, sorted.
std::vector<Bytes> make_shard_keys(const Metadata& metadata, uint32_t shards_per_tenant);

// Data that counts towards the sizes of shards, but has no rows: it lets a simulated cluster have
// the shard map of a large one. It fills the keys of each tenant that begin with '~'.
class SyntheticData {
 public:
  static constexpr uint64_t kShardBytes = 480'000'000;

  // Adds a shard at each of `keys`, and returns the delta that creates the boundaries. Keys must
  // ascend from call to call, except that a call may be repeated if its delta was rejected.
  MetadataDelta add_shards(const Metadata& metadata, std::span<const Bytes> keys);

  uint64_t count_bytes(const KeyRange& range) const;

  // Adds the synthetic data to an engine's estimates. This object must outlive the engine.
  std::shared_ptr<Engine> wrap_engine(std::shared_ptr<Engine> engine) const;

 private:
  std::vector<Bytes> shard_keys_;  // Sorted. Each stands for kShardBytes.
};

}  // namespace cirrus::simulator
