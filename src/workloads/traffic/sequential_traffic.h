#pragma once

#include "workloads/traffic/traffic.h"
#include "workloads/traffic/traffic_options.h"

namespace cirrus::traffic {

// All clients append batches of new, increasing keys to one tenant, which starts empty. With
// `clear_key_count`, the oldest keys are removed in wide range clears.
std::unique_ptr<Traffic> make_sequential_traffic(const TrafficOptions& options);

}  // namespace cirrus::traffic
