#pragma once

#include "roles/controller/controller_context.h"
#include "roles/controller/recovery/recovery_version.h"
#include "roles/controller/recovery/tail_source_failures.h"
#include "roles/controller/recovery/witness_poll.h"

namespace cirrus::controller {

// Fences the logs of one generation, retrying each until it answers or this object is destroyed.
class LogFence {
 public:
  LogFence(const ControllerContext& context, const Generation& generation,
           const TailSourceFailures& source_failures = {});

  // Decides from the replies so far; see choose_recovery_point().
  Result<RecoveryPoint> choose_point(const RecoveryConditions& conditions) const;

  // Returns the highest version that any log, even a damaged one, has reported as committed.
  Version find_seen_committed_version() const;

  // Whether logs of some group have answered, and all of those end below `version`.
  bool has_group_without(Version version) const;

  // Whether a log on a live node has yet to answer its first request.
  bool is_live_log_pending() const;

  // Returns once the fence is restarted_log_wait old and either no live log is pending or every
  // group has a continuous one, or else once it is phase_timeout old. A plan that omits a slow log
  // would list its commits as lost.
  Task<> wait_for_replies() const;

  const WitnessPoll& get_witnesses() const { return witnesses_; }

 private:
  Task<> fence_replica(FencedReplica& replica, Membership membership);
  Task<> wait_for_new_session(NodeId node);

  ControllerContext context_;
  Instant start_time_ = context_.runtime.get_time();
  std::vector<FencedGroup> groups_;
  WitnessPoll witnesses_;
  TaskGroup requests_;
};

}  // namespace cirrus::controller
