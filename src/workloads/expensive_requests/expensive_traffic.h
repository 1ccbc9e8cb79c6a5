#pragma once

#include "workloads/traffic/traffic.h"
#include "workloads/traffic/traffic_options.h"

namespace cirrus::traffic {

// The clients execute the requests of list_expensive_requests() in turn, each under a new key
// prefix. One execution counts as one transaction: it loads the rows, sends the request, compares
// the rows with the expected ones and clears them. It needs the native client.
// Requires: `options.request_name` is empty or the name of a request.
std::unique_ptr<Traffic> make_expensive_traffic(const TrafficOptions& options);

}  // namespace cirrus::traffic
