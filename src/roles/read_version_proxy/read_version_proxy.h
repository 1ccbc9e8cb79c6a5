#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct ReadVersionProxyOptions {};

// Serves read versions and locations for the generation of the current view.
std::unique_ptr<Role> start_read_version_proxy(RoleContext context,
                                               const ReadVersionProxyOptions& options,
                                               rpc::ServiceId service);

}  // namespace cirrus
