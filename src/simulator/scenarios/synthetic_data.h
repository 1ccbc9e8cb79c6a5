#pragma once

#include <vector>

#include "protocol/metadata.h"
#include "roles/storage/engine.h"

namespace cirrus::simulator {

// Data that counts towards the sizes of shards, but has no rows: it lets a simulated cluster have
// the shard map of a large one. It fills the keys of each tenant that begin with '~'.
class SyntheticData {
 public:
  // Gives each tenant `shard_count` shards of `shard_bytes`, and returns the delta that creates
  // their boundaries.
  MetadataDelta fill_tenants(const Metadata& metadata, uint32_t shard_count, uint64_t shard_bytes);

  uint64_t count_bytes(const KeyRange& range) const;

  // Adds the synthetic data to an engine's estimates. This object must outlive the engine.
  std::shared_ptr<Engine> wrap_engine(std::shared_ptr<Engine> engine) const;

 private:
  std::vector<Bytes> shard_keys_;  // Sorted. Each stands for `shard_bytes_` bytes.
  uint64_t shard_bytes_ = 0;
};

}  // namespace cirrus::simulator
