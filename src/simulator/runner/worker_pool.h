#pragma once

#include <sys/types.h>

#include <cstdint>
#include <functional>
#include <map>
#include <string>

#include "base/time.h"

namespace cirrus::simulator {

struct WorkerExit {
  uint64_t seed = 0;
  // Empty if the worker exited with status 0; otherwise its status or signal.
  std::string failure;
  // The end of what it wrote to stdout and stderr.
  std::string output;
  uint64_t max_resident_bytes = 0;
};

// Runs each seed in a forked process, so that a failed assertion or an endless loop fails that
// seed alone.
class WorkerPool {
 public:
  explicit WorkerPool(Duration cpu_time_limit) : cpu_time_limit_(cpu_time_limit) {}
  WorkerPool(const WorkerPool&) = delete;
  WorkerPool& operator=(const WorkerPool&) = delete;

  // Kills the remaining workers.
  ~WorkerPool();

  void start_worker(uint64_t seed, const std::function<void()>& work);
  size_t get_worker_count() const { return workers_.size(); }

  // Requires: get_worker_count() > 0.
  WorkerExit wait_for_exit();

 private:
  struct Worker {
    uint64_t seed;
    int output_descriptor;
  };

  Duration cpu_time_limit_;
  std::map<pid_t, Worker> workers_;
};

}  // namespace cirrus::simulator
