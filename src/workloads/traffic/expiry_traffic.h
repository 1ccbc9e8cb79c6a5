#pragma once

#include "workloads/traffic/traffic.h"
#include "workloads/traffic/traffic_options.h"

namespace cirrus::traffic {

// Each client renews its own sessions with blind writes, and sometimes reads one. No session may
// vanish before its time to live has passed, or return; the audit waits until all have expired.
std::unique_ptr<Traffic> make_expiry_traffic(const TrafficOptions& options);

}  // namespace cirrus::traffic
