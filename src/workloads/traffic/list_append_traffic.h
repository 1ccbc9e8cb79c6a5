#pragma once

#include "workloads/traffic/traffic.h"
#include "workloads/traffic/traffic_options.h"

namespace cirrus::traffic {

// Transactions read and append to as many as four lists. The audit checks the recorded history for
// strict serializability.
std::unique_ptr<Traffic> make_list_append_traffic(const TrafficOptions& options);

}  // namespace cirrus::traffic
