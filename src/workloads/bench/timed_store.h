#pragma once

#include "workloads/traffic/statistics.h"
#include "workloads/traffic/store.h"

namespace cirrus::bench {

// Wraps `store` to record the latency of each read version, read and commit. Its sessions get the
// read version explicitly before their first read, so that the two are timed apart.
std::unique_ptr<traffic::Store> make_timed_store(std::unique_ptr<traffic::Store> store,
                                                 traffic::LoadStatistics& statistics);

}  // namespace cirrus::bench
