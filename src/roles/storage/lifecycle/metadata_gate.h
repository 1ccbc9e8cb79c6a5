#pragma once

#include "cluster/role.h"
#include "roles/storage/lifecycle/replica_lifecycle.h"

namespace cirrus::storage {

// Tells whether the metadata may decide about the node's copy. After a restart the follower replays
// metadata from before the node joined, and during a lossy recovery the metadata awaits its
// correction. Neither must make the node give up its copy.
class MetadataGate {
 public:
  MetadataGate(const RoleContext& context, const ReplicaLifecycle& lifecycle)
      : context_(context), lifecycle_(lifecycle) {}

  bool is_current() const;
  Task<> wait_until_current();

 private:
  bool is_copy_outside_history() const;
  Version get_required_position() const;
  Task<> try_to_reach_read_version();

  RoleContext context_;
  const ReplicaLifecycle& lifecycle_;
  bool has_reached_read_version_ = false;
};

}  // namespace cirrus::storage
