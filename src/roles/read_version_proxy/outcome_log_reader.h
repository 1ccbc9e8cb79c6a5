#pragma once

#include <map>

#include "cluster/role.h"
#include "roles/read_version_proxy/logged_outcomes.h"

namespace cirrus::read_version_proxy {

// Answers outcome lookups from the logs, which retain the stream of a team that is down. The
// commits of other teams thus do not depend on the team that stores their outcome bucket.
//
// Invariant: at most one scan runs, for at most half of the time, whatever the clients request.
class OutcomeLogReader {
 public:
  explicit OutcomeLogReader(const RoleContext& context)
      : context_(context), tasks_(context.runtime.get_scheduler()) {}

  // The reply is `committed` or a final `absent`. After an error only the team can answer, or a
  // later call.
  Task<Result<FindOutcomeReply>> find_outcome(FindOutcomeRequest request);

 private:
  Status check_history(const FindOutcomeRequest& request) const;
  Task<Result<FindOutcomeReply>> wait_for_outcome(FindOutcomeRequest request);
  Task<> run_scan(FindOutcomeRequest request, Future<Status> result);
  Task<Status> scan_stream(FindOutcomeRequest request);
  Version get_max_commit_span() const;

  RoleContext context_;
  std::map<TenantId, LoggedOutcomes> outcomes_;  // Of the last scan of each bucket.
  bool is_scan_slot_used_ = false;
  size_t waiting_count_ = 0;
  Condition scan_state_changed_;
  TaskGroup tasks_;
};

}  // namespace cirrus::read_version_proxy
