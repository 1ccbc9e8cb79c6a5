#pragma once

#include "cluster/role.h"

namespace cirrus::node {

// Makes this process a witness once all logs of a group have confirmed to it that their generation
// is open, and then returns. A view alone is no evidence: a controller that has yet to detect an
// outage, or has resumed from a snapshot, also sends it to the processes that start afterwards.
Task<> confirm_running_generation(RoleContext context);

}  // namespace cirrus::node
