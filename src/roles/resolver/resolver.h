#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct ResolverOptions {};

// Checks batches for conflicts, in version order.
std::unique_ptr<Role> start_resolver(RoleContext context, const ResolverOptions& options,
                                     rpc::ServiceId service, const GenerationLayout& layout);

}  // namespace cirrus
