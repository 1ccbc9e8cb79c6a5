#pragma once

#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {

// Cuts one machine off from some of the others, or slows its link, and causes a recovery meanwhile.
// Reads, commits and watches must meet the limits that hold for a dead machine.
bool run_partial_fault(FaultContext& context, Violations& violations);

bool tolerates_machine_loss(const ClusterOptions& options);

inline constexpr FaultScript kPartialFaultScript{"partial_fault", run_partial_fault,
                                                 tolerates_machine_loss};

}  // namespace cirrus::simulator
