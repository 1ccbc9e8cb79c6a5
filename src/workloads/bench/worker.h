#pragma once

#include "workloads/bench/job.h"

namespace cirrus::bench {

// The body of a forked client process: one worker, with its own event loop, on each thread. It runs
// until the parent kills it, and prints violations to stderr. After an error it prints that and
// exits with status 1.
[[noreturn]] void run_client_process(const BenchOptions& options, Job& job, uint32_t process_index);

}  // namespace cirrus::bench
