#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

namespace cirrus {

// Runs CPU-bound jobs in submission order on a few threads, which start on demand. They have
// a lower priority than the event loop.
class WorkerPool {
 public:
  void submit(std::function<void()> job);

  // Blocks until every submitted job has finished.
  void wait_until_idle();

 private:
  void run_jobs(const std::stop_token& stop_token);

  std::mutex mutex_;
  std::condition_variable_any has_jobs_;
  std::condition_variable is_idle_;
  std::deque<std::function<void()>> jobs_;
  size_t unfinished_job_count_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace cirrus
