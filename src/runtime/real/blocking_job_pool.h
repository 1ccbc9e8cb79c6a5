#pragma once

#include <functional>
#include <memory>

#include "base/error.h"
#include "base/time.h"

namespace cirrus {

// Runs jobs that may block without a bound, such as name lookups. No job waits for another: it goes
// to an idle thread, or else to a new one. The caller bounds the number of unfinished jobs.
//
// Nothing waits for the threads. They may outlive the pool, and end after `idle_timeout` without a
// job.
class BlockingJobPool {
 public:
  explicit BlockingJobPool(Duration idle_timeout = 10s);

  // Fails at the process's limit of threads.
  Status submit_job(std::function<void()> job);

 private:
  struct State;

  std::shared_ptr<State> state_;
};

}  // namespace cirrus
