#pragma once

#include <optional>
#include <vector>

#include "cluster/commit_witness.h"
#include "cluster/streams/metadata_follower.h"
#include "cluster/view_holder.h"
#include "protocol/node_messages.h"
#include "rpc/transport.h"

namespace cirrus {

// What a node provides to its roles. All of it outlives them.
struct RoleContext {
  Runtime& runtime;
  rpc::Transport& transport;
  const NodeInfo& node;
  BootId boot_id;
  ViewHolder& views;
  MetadataFollower& metadata;
  // Notify it after a change of a role's health, to send a heartbeat at once.
  Condition& health_changed;
  CommitWitness& witness;
};

// A running role. Destroying it stops it.
class Role {
 public:
  virtual ~Role() = default;

  virtual RoleHealth get_health() const = 0;
  virtual std::vector<Metric> get_metrics() const = 0;
  // How long the oldest unfinished batch has waited for other roles.
  virtual Duration get_batch_wait() const { return {}; }
};

}  // namespace cirrus
