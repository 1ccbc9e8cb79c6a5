#pragma once

#include "roles/controller/controller_context.h"

namespace cirrus::controller {

// Tests the links to and from the live nodes that accept logs or stateless roles, and records the
// failures. Heartbeats are small and go one way, but a recruitment needs more. Never returns.
Task<> monitor_recruits(ControllerContext context);

}  // namespace cirrus::controller
