#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct CommitProxyOptions {};

// Batches commits through the sequencer, the resolvers and the logs, once its generation is
// published.
std::unique_ptr<Role> start_commit_proxy(RoleContext context, const CommitProxyOptions& options,
                                         rpc::ServiceId service, const GenerationLayout& layout);

}  // namespace cirrus
