#pragma once

#include "roles/controller/controller_context.h"

namespace cirrus::controller {

// Pings the live nodes that accept logs or stateless roles, and records those that do not answer.
// Heartbeats show only the other direction, and a recovery needs both. Never returns.
Task<> monitor_recruits(ControllerContext context);

}  // namespace cirrus::controller
