#pragma once

#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// Describes a recovery that this controller has run for `duration` because of `reason`. A blocked
// controller resigns, so the recovery may have begun in an earlier term, which its node reports.
//
// Invariant: an earlier term counts only if no node knows a generation that was published after it.
UnfinishedRecovery include_earlier_terms(const NodeRegistry& registry, Duration duration,
                                         std::string reason);

}  // namespace cirrus::controller
