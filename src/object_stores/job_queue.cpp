#include "object_stores/job_queue.h"

#include <pthread.h>

#include <bit>
#include <map>

#include "runtime/real/thread_start.h"

namespace cirrus {

std::shared_ptr<JobQueue> JobQueue::open_queue(const std::string& url, size_t max_thread_count) {
  static std::mutex mutex;
  static std::map<std::string, std::weak_ptr<JobQueue>> queues;
  const std::lock_guard lock(mutex);
  std::erase_if(queues, [](const auto& entry) { return entry.second.expired(); });
  std::shared_ptr<JobQueue> queue = queues[url].lock();
  if (queue == nullptr) queues[url] = queue = std::make_shared<JobQueue>(max_thread_count);
  return queue;
}

// A call on a lazily unmounted file system never returns, although a new mount may work. So each
// doubling of the oldest job's minutes permits one more thread.
size_t JobQueue::compute_thread_limit() const {
  if (start_times_.empty()) return max_thread_count_;
  const Duration age = std::chrono::steady_clock::now() - *start_times_.begin();
  return max_thread_count_ + static_cast<size_t>(std::bit_width(static_cast<uint64_t>(age / 1min)));
}

Status JobQueue::submit_job(const std::shared_ptr<Job>& job) {
  const std::lock_guard lock(mutex_);
  std::erase_if(jobs_, [](const std::weak_ptr<Job>& queued) { return queued.expired(); });
  jobs_.emplace_back(job);
  has_work_.notify_one();
  if (thread_count_ >= std::min(start_times_.size() + jobs_.size(), compute_thread_limit())) {
    return {};
  }
  CIRRUS_RETURN_IF_ERROR(
      start_detached_thread([queue = shared_from_this()] { queue->run_jobs(); }));
  ++thread_count_;
  return {};
}

void JobQueue::run_jobs() {
  constexpr Duration kIdleTimeout = 10s;
  pthread_setname_np(pthread_self(), "object_store");
  std::unique_lock lock(mutex_);
  while (has_work_.wait_for(lock, kIdleTimeout, [this] { return !jobs_.empty(); })) {
    std::shared_ptr<Job> job = jobs_.front().lock();
    jobs_.pop_front();
    const auto start_time = start_times_.insert(std::chrono::steady_clock::now());
    lock.unlock();
    if (job != nullptr) (*job)();
    job = nullptr;
    lock.lock();
    start_times_.erase(start_time);
  }
  --thread_count_;
}

}  // namespace cirrus
