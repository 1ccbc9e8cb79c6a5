#pragma once

#include <map>

#include "protocol/zone_label.h"
#include "roles/controller/controller_context.h"
#include "roles/controller/recovery/recovery_version.h"

namespace cirrus::controller {

// Returns the highest version of `generation` that any node reports as committed, and at least its
// start version. Versions of other timelines do not count, because they may have been superseded.
Version find_committed_version(const NodeRegistry& registry, const Generation& generation);

// Returns the highest version of `generation` in the commit mark of a registered node, or 0.
Version find_marked_version(const NodeRegistry& registry, const Generation& generation);

// Asks running nodes for the versions of one generation that they know to be committed.
//
// Invariant: a node is asked only after a log of each group has answered the fence. Its reply then
// follows every commit that those logs can have lost, whereas a heartbeat may precede one.
class WitnessPoll {
 public:
  // `groups` are the replies of the fence, and must outlive this object.
  WitnessPoll(const ControllerContext& context, const Generation& generation,
              const std::vector<FencedGroup>& groups);

  // Returns the highest committed version in the replies so far.
  Version get_committed_version() const { return committed_version_; }

  ZoneEvidence collect_zone_evidence() const;

  // Whether the recovery must still wait for a reply. It waits only while a group has exactly one
  // continuous log.
  bool is_reply_awaited() const;

 private:
  struct Query {
    BootId boot_id = 0;
    Duration deadline{};  // On the registry's clock.
    bool has_reply = false;
  };

  Task<> send_queries();
  Task<> query_node(NodeInfo node);

  ControllerContext context_;
  Version start_version_;
  const std::vector<FencedGroup>& groups_;
  std::map<NodeId, Query> queries_;
  Version committed_version_ = 0;
  ZoneSet witness_zones_;
  TaskGroup tasks_;
};

}  // namespace cirrus::controller
