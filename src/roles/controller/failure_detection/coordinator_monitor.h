#pragma once

#include "roles/controller/controller_context.h"

namespace cirrus::controller {

// Keeps the registry's coordinators current, and has each one that is not alive ping the
// controller. It records those that answer but cannot connect. Never returns.
Task<> monitor_coordinators(ControllerContext context);

}  // namespace cirrus::controller
