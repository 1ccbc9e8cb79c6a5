#pragma once

#include "workloads/traffic/traffic.h"
#include "workloads/traffic/traffic_options.h"

namespace cirrus::traffic {

// Consumers take items from the head of one queue with skip_claimed, and append each again with its
// delivery count increased. The queue therefore always has `key_count` items, so an empty read is
// a violation, and an item that was delivered twice stays in it twice. With fewer items than
// clients, the other consumers are idle.
std::unique_ptr<Traffic> make_work_queue_traffic(const TrafficOptions& options);

}  // namespace cirrus::traffic
