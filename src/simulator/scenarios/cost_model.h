#pragma once

#include "simulator/world/world_options.h"

namespace cirrus::simulator {

// Approximates the CPU time of real processes. docs/design/simulator.md compares the two.
CpuModel make_calibrated_cpu_model();

}  // namespace cirrus::simulator
