#pragma once

#include "workloads/traffic/traffic.h"
#include "workloads/traffic/traffic_options.h"

namespace cirrus::traffic {

// Writers change keys in and around a prefix. Each subscriber reads the prefix once, and then keeps
// a copy of it from the prefix's change feed. It needs the native client.
std::unique_ptr<Traffic> make_feed_traffic(const TrafficOptions& options);

}  // namespace cirrus::traffic
