#pragma once

#include "roles/controller/controller_context.h"
#include "roles/controller/recovery/recovery_version.h"

namespace cirrus::controller {

// Returns the highest version of `generation` that any node reports as committed, and at least its
// start version. Versions of other timelines do not count, because they may have been abandoned.
Version find_committed_version(const NodeRegistry& registry, const Generation& generation);

// Fences the logs of one generation, retrying each until it answers or this object is destroyed.
class LogFence {
 public:
  LogFence(const ControllerContext& context, const Generation& generation);

  // Decides from the replies so far; see choose_recovery_point().
  Result<RecoveryPoint> choose_point(const RecoveryConditions& conditions) const;

  // Returns the highest version that any log, even a damaged one, has reported as committed.
  Version find_seen_committed_version() const;

  // Whether a log on a live node has yet to answer its first request.
  bool is_live_log_pending() const;

 private:
  bool lacks_witness(const FencedGroup& group) const;
  bool has_witness(const FencedReplica& replica) const;
  bool may_have_resumed_from_snapshot(const FencedReplica& replica, const FencedGroup& group) const;
  Task<> fence_replica(FencedReplica& replica, Membership membership);
  Task<> wait_for_new_session(NodeId node);

  ControllerContext context_;
  std::vector<FencedGroup> groups_;
  TaskGroup requests_;
};

}  // namespace cirrus::controller
