#pragma once

#include <array>

#include "simulator/faults/fault_context.h"

namespace cirrus::simulator {

// Draws one that has not been destroyed.
const Machine& draw_machine(FaultContext& context);

// The machines that have not been destroyed, of the availability zone `name`.
std::vector<const Machine*> list_machines(const FaultContext& context, const std::string& name);

enum class PartialLinkFault : uint8_t { flapping, inbound_block, outbound_block, packet_loss };

inline constexpr auto kPartialLinkFaults =
    std::to_array({PartialLinkFault::flapping, PartialLinkFault::inbound_block,
                   PartialLinkFault::outbound_block, PartialLinkFault::packet_loss});

// Applies `fault` for `duration` to the links between the nodes of `machines` and all other current
// processes.
void disturb_links(FaultContext& context, const std::vector<const Machine*>& machines,
                   PartialLinkFault fault, Duration duration);

// Makes all `machines` fail at the same instant and in the same random way: by a power loss, a
// crash, a pause or a partition from the rest. They return after `duration`, with their data.
// Returns false if the budget rules that out.
bool try_interrupt_machines(FaultContext& context, const std::vector<const Machine*>& machines,
                            Duration duration);

}  // namespace cirrus::simulator
