#pragma once

#include <vector>

#include "protocol/metadata.h"
#include "roles/storage/engine.h"

namespace cirrus::simulator {

// Data that counts towards the sizes of shards, but has no rows: it lets a simulated cluster have
// the shard map of a large one. It fills the keys of each tenant that begin with '~'.
class SyntheticData {
 public:
  static constexpr uint64_t kShardBytes = 480'000'000;

  // Gives each tenant its shard number `shard_index`, and returns the delta that creates the
  // boundaries. A call may be repeated if its delta was rejected.
  MetadataDelta add_shards(const Metadata& metadata, uint32_t shard_index);

  uint64_t count_bytes(const KeyRange& range) const;

  // Adds the synthetic data to an engine's estimates. This object must outlive the engine.
  std::shared_ptr<Engine> wrap_engine(std::shared_ptr<Engine> engine) const;

 private:
  std::vector<Bytes> shard_keys_;  // Sorted. Each stands for kShardBytes.
};

}  // namespace cirrus::simulator
