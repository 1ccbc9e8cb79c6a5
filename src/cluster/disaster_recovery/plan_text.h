#pragma once

// What `cirruskv recover` prints of a plan. Each result consists of whole lines.

#include <string>

#include "protocol/salvage_messages.h"

namespace cirrus {

std::string format_loss(const LossReport& loss);

// Includes the losses. Requires: `plan` is not collecting.
std::string format_plan(const RecoveryPlan& plan);

// Returns the command that accepts the losses of `plan`.
std::string format_acceptance_advice(const RecoveryPlan& plan, bool may_omit_log_groups);

}  // namespace cirrus
