#pragma once

#include <vector>

#include "protocol/metadata.h"
#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// The committed metadata at `position`.
struct MetadataPosition {
  const Metadata& metadata;
  Version position = 0;
  Version snapshot_version = 0;
};

// The version up to which no reader needs each stream.
class TrimPlan {
 public:
  // A member that has been unhealthy for `hold_timeout` is disregarded if `min_copy_count` other
  // members of its team have complete copies.
  TrimPlan(const MetadataPosition& committed, const NodeRegistry& registry, Duration hold_timeout,
           size_t min_copy_count);

  // Returns the trim version of each of the generation's log groups.
  std::vector<Version> get_trim_versions(const Generation& generation) const;

  // Removes the oldest generations, up to the first one that a reader still needs.
  void retire_generations(ClusterState& state) const;

  void record_trims(NodeRegistry& registry) const;

 private:
  struct StreamTrim {
    StreamId stream = 0;
    Version version = 0;
  };

  // A team that is created above this version may have its stream in any group.
  Version metadata_position_;
  std::vector<StreamTrim> streams_;
};

}  // namespace cirrus::controller
