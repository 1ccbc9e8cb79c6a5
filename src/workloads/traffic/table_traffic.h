#pragma once

#include "workloads/traffic/traffic.h"
#include "workloads/traffic/traffic_options.h"

namespace cirrus::traffic {

// A weighted mix of transactions on tenants with sessions, config keys and queues. Tenants and
// the keys of reads are drawn by Zipf's law, and the keys of writes uniformly.
std::unique_ptr<Traffic> make_table_traffic(const TrafficOptions& options);

}  // namespace cirrus::traffic
