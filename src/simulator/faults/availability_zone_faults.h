#pragma once

#include "simulator/faults/fault_context.h"

namespace cirrus::simulator {

// Draws one that has not been destroyed.
const Machine& draw_machine(FaultContext& context);

// The machines that have not been destroyed, of the availability zone `name`.
std::vector<const Machine*> list_machines(const FaultContext& context, const std::string& name);

// Makes all `machines` fail at the same instant and in the same random way: by a power loss, a
// crash, a pause or a partition from the rest. They return after `duration`, with their data.
// Returns false if the budget rules that out.
bool try_interrupt_machines(FaultContext& context, const std::vector<const Machine*>& machines,
                            Duration duration);

}  // namespace cirrus::simulator
