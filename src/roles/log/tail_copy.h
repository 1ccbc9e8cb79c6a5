#pragma once

#include <vector>

#include "protocol/log_messages.h"
#include "roles/log/log_options.h"
#include "rpc/transport.h"

namespace cirrus::log_role {

// Returns the first records of the requested log: the versions in (begin_version,
// recovery_version] of its streams, read from the previous generation, and then the start record.
// The sequencer's bound on uncommitted bytes also bounds the result.
Task<Result<std::vector<LogRecord>>> fetch_initial_records(rpc::Transport& transport,
                                                           const LogOptions& options,
                                                           const RecruitLogRequest& request);

}  // namespace cirrus::log_role
