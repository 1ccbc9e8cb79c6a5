#pragma once

#include <span>
#include <string_view>

#include "simulator/faults/fault_context.h"

namespace cirrus::simulator {

// Each level includes the lower ones.
enum class FaultLevel : uint8_t {
  none,
  transient,  // No synced data is lost, and every process returns.
  all,
};

struct FaultKind {
  std::string_view name;
  FaultLevel level;

  // Applies the fault to the node `target` or around it, and schedules its end. Returns false if
  // the budget or the node's state rules it out. It may run within the target's turn.
  bool (*inject)(FaultContext& context, Process& target);
};

std::span<const FaultKind> get_process_faults();
std::span<const FaultKind> get_network_faults();
std::span<const FaultKind> get_disk_faults();
std::span<const FaultKind> get_availability_zone_faults();

// These wait for one step of a protocol.
std::span<const FaultKind> get_aimed_faults();

// Not failures, but what an operator does to a live cluster.
std::span<const FaultKind> get_operator_actions();

}  // namespace cirrus::simulator
