#pragma once

#include <memory>

#include "cluster/role.h"
#include "protocol/log_messages.h"
#include "roles/log/log_options.h"

namespace cirrus {

// All logs on one node. It deletes a log once a view with a later generation omits it.
class LogHost {
 public:
  virtual ~LogHost() = default;

  virtual Task<Status> recruit_log(RecruitLogRequest request) = 0;

  // One role for each log, fenced or not. The pointers are valid until the next suspension.
  virtual std::vector<const Role*> get_roles() const = 0;

  // Returns the generations that the manifests of those logs describe.
  virtual std::vector<Generation> list_generations() const = 0;

  // Whether the view would quarantine a log of an earlier generation, or a quarantine has been
  // running at any time since the previous call.
  virtual bool poll_lost_commits() = 0;

  // Returns the highest version that a log of `timeline` knows to be committed, or 0.
  virtual Version get_committed_version(Version timeline) const = 0;

  // See the fields of NodeReport.
  virtual bool is_recruitment_awaiting_space() const = 0;
  virtual TeamId get_unconfirmed_team() const = 0;
};

// Reopens the logs on the node's disk, fenced. Fails with unsupported_format.
Task<Result<std::unique_ptr<LogHost>>> open_log_host(RoleContext context, LogOptions options);

}  // namespace cirrus
