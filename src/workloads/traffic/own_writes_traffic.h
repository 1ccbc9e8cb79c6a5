#pragma once

#include "workloads/traffic/traffic.h"
#include "workloads/traffic/traffic_options.h"

namespace cirrus::traffic {

// Each client mixes max_write_key_count writes and reads of its own keys in one transaction, and
// compares every read with a model.
std::unique_ptr<Traffic> make_own_writes_traffic(const TrafficOptions& options);

}  // namespace cirrus::traffic
