#pragma once

#include <functional>
#include <string>

#include "roles/controller/node_registry.h"
#include "roles/controller/state_store.h"

namespace cirrus::controller {

// What the parts of one controller share. All of it outlives them.
struct ControllerContext : RoleContext {
  const ControllerOptions& options;
  NodeRegistry& registry;
  StateStore& store;
  // Notified on each tick, when a session opens or closes, when a role reports a failure, and when
  // a reply to a recovery's request arrives.
  Condition& nodes_changed;
};

// Receives what a phase of a recovery is waiting for.
using ProgressCallback = std::function<void(std::string)>;

}  // namespace cirrus::controller
