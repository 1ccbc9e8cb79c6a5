#pragma once

#include <memory>

#include "cluster/role.h"

namespace cirrus {

struct ControllerOptions {};

// Recovers the cluster and publishes views. The node runs it while it holds the election.
std::unique_ptr<Role> start_controller(RoleContext context, const ControllerOptions& options,
                                       std::vector<Address> coordinators);

}  // namespace cirrus
