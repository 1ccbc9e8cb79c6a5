#pragma once

#include "roles/controller/controller_context.h"

namespace cirrus::controller {

// Returns whether logs of the register's last generation send heartbeats and answer a coordinator's
// ping, but not the controller's. Another candidate could then fence them.
Task<bool> is_cut_off_from_logs(ControllerContext context);

// The same for the coordinators, whose votes a claim needs.
Task<bool> is_cut_off_from_coordinators(ControllerContext context);

}  // namespace cirrus::controller
