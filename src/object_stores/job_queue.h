#pragma once

#include <condition_variable>
#include <deque>
#include <functional>
#include <memory>
#include <mutex>
#include <set>
#include <string>

#include "base/error.h"
#include "base/time.h"

namespace cirrus {

// Jobs for detached threads, which share the ownership of the queue and end once they are idle. A
// job whose owner has released it does not start, so the memory is bounded while all threads hang.
class JobQueue : public std::enable_shared_from_this<JobQueue> {
 public:
  using Job = std::function<void()>;

  // Returns the one queue of this process for `url`, so that the threads that hang count for every
  // later user of the store.
  static std::shared_ptr<JobQueue> open_queue(const std::string& url, size_t max_thread_count);

  explicit JobQueue(size_t max_thread_count) : max_thread_count_(max_thread_count) {}

  Status submit_job(const std::shared_ptr<Job>& job);

 private:
  size_t compute_thread_limit() const;
  void run_jobs();

  size_t max_thread_count_;
  std::mutex mutex_;
  std::condition_variable has_work_;
  std::deque<std::weak_ptr<Job>> jobs_;
  size_t thread_count_ = 0;
  std::multiset<Instant> start_times_;  // Of the running jobs.
};

}  // namespace cirrus
