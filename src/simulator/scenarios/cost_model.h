#pragma once

#include "simulator/world/world_options.h"

namespace cirrus::simulator {

// The CPU time that real processes spend on `tenant-mix`. docs/simulator.md has the calibration.
CpuModel make_calibrated_cpu_model();

}  // namespace cirrus::simulator
