#include "runtime/real/blocking_job_pool.h"

#include <condition_variable>
#include <mutex>
#include <vector>

#include "runtime/real/thread_start.h"

namespace cirrus {

struct BlockingJobPool::State {
  struct IdleThread {
    std::condition_variable has_job;
    std::function<void()> job;
  };

  // Returns null after `idle_timeout`.
  std::function<void()> wait_for_job() {
    std::unique_lock lock(mutex);
    IdleThread thread;
    idle_threads.push_back(&thread);
    // A deadline on the steady clock needs glibc 2.30.
    const auto deadline = std::chrono::system_clock::now() + idle_timeout;
    if (!thread.has_job.wait_until(lock, deadline, [&] { return thread.job != nullptr; })) {
      std::erase(idle_threads, &thread);
    }
    return std::move(thread.job);
  }

  Duration idle_timeout{};
  std::mutex mutex;
  // A stack, so that the threads of a burst time out although single jobs follow.
  std::vector<IdleThread*> idle_threads;
};

BlockingJobPool::BlockingJobPool(Duration idle_timeout) : state_(std::make_shared<State>()) {
  state_->idle_timeout = idle_timeout;
}

Status BlockingJobPool::submit_job(std::function<void()> job) {
  if (const std::lock_guard lock(state_->mutex); !state_->idle_threads.empty()) {
    State::IdleThread& thread = *state_->idle_threads.back();
    state_->idle_threads.pop_back();
    thread.job = std::move(job);
    thread.has_job.notify_one();
    return {};
  }
  return start_detached_thread([state = state_, job = std::move(job)]() mutable {
    for (; job != nullptr; job = state->wait_for_job()) std::exchange(job, nullptr)();
  });
}

}  // namespace cirrus
