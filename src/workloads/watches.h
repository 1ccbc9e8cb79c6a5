#pragma once

#include <memory>

#include "workloads/workload.h"

namespace cirrus {

// Each loop watches a key of its own and then changes it. The watch must not fire before the
// change, and the loop does not end unless it fires afterwards. The loops also cancel commits in
// flight, which must complete their watches and versionstamps.
std::unique_ptr<Workload> make_watches_workload(uint64_t seed);

}  // namespace cirrus
