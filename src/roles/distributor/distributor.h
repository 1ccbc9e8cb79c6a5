#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct DistributorOptions {};

// Manages tenants, teams and shards for the generation of the current view.
std::unique_ptr<Role> start_distributor(RoleContext context, const DistributorOptions& options,
                                        rpc::ServiceId service);

}  // namespace cirrus
