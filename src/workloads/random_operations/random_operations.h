#pragma once

#include <memory>

#include "workloads/workload.h"

namespace cirrus {

// Unstructured transactions with every client feature, in tenants of which some are repeatedly
// deleted and created. The check compares the recorded history with a serial model.
std::unique_ptr<Workload> make_random_operations_workload(uint64_t seed);

}  // namespace cirrus
