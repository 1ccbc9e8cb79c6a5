#include "runtime/real/worker_pool.h"

#include <pthread.h>

#include <algorithm>

#include "runtime/real/thread_priority.h"
#include "runtime/real/thread_start.h"

namespace cirrus {

void WorkerPool::submit(std::function<void()> job) {
  // Half of the cores remain for the event loop and the disk threads.
  static const size_t kMaxThreadCount = std::clamp(std::thread::hardware_concurrency() / 2, 1U, 4U);
  std::unique_lock lock(mutex_);
  if (threads_.size() < std::min(unfinished_job_count_ + 1, kMaxThreadCount)) {
    Result<std::jthread> thread =
        start_thread([this](const std::stop_token& stop_token) { run_jobs(stop_token); });
    if (thread.is_ok()) threads_.push_back(*std::move(thread));
  }
  if (threads_.empty()) {
    lock.unlock();
    return job();
  }
  jobs_.push_back(std::move(job));
  ++unfinished_job_count_;
  has_jobs_.notify_one();
}

void WorkerPool::wait_until_idle() {
  std::unique_lock lock(mutex_);
  is_idle_.wait(lock, [this] { return unfinished_job_count_ == 0; });
}

void WorkerPool::run_jobs(const std::stop_token& stop_token) {
  pthread_setname_np(pthread_self(), "worker");
  request_background_priority();
  std::unique_lock lock(mutex_);
  while (has_jobs_.wait(lock, stop_token, [this] { return !jobs_.empty(); })) {
    std::function<void()> job = std::move(jobs_.front());
    jobs_.pop_front();
    lock.unlock();
    job();
    job = nullptr;
    lock.lock();
    if (--unfinished_job_count_ == 0) is_idle_.notify_all();
  }
}

}  // namespace cirrus
