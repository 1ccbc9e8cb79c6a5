#include "client/c_api/network_thread.h"

#include <pthread.h>

#include <future>

#include "client/c_api/transaction_handle.h"

namespace cirrus::c_api {
namespace {

// A callback may wait for the thread that is joining the network thread: the Node.js binding passes
// results to its main thread through a bounded queue. So these run on a thread of their own.
void run_final_callbacks(std::vector<FDBFuture*> futures) {
  constexpr Duration kCallbackTimeout = 1s;
  if (futures.empty()) return;
  std::packaged_task<void()> task([futures = std::move(futures)] {
    for (FDBFuture* future : futures) future->run_callbacks();
  });
  const std::future<void> completion = task.get_future();
  std::thread(std::move(task)).detach();
  completion.wait_for(kCallbackTimeout);
}

}  // namespace

NetworkThread::NetworkThread() { runtime_.set_minimum_severity(Severity::warning); }

void NetworkThread::run() {
  thread_id_ = std::this_thread::get_id();
  {
    const std::lock_guard lock(mutex_);
    pthread_getcpuclockid(pthread_self(), &cpu_clock_.emplace());
    cpu_sample_.time = std::chrono::steady_clock::now();
  }
  runtime_.run(run_commands());
  thread_id_ = std::thread::id();
  close_after_stop();
}

void NetworkThread::close_after_stop() {
  std::vector<FDBFuture*> futures_with_callbacks;
  {
    const std::lock_guard lock(mutex_);
    close_reason_ = ErrorCode::network_stopped;
    for (FDBFuture* future : std::get<ObjectPool<FDBFuture>>(pools_).get_all_objects()) {
      if (future->abandon(*close_reason_)) futures_with_callbacks.push_back(future);
    }
  }
  run_final_callbacks(std::move(futures_with_callbacks));
}

// A callback that was set before fork() runs in the parent only.
void NetworkThread::unlock_after_fork(ForkSide side) {
  const std::lock_guard lock(mutex_, std::adopt_lock);
  if (side == ForkSide::parent) return;
  close_reason_ = ErrorCode::used_after_fork;
  for (FDBFuture* future : std::get<ObjectPool<FDBFuture>>(pools_).get_all_objects()) {
    future->abandon(*close_reason_);
  }
}

Status NetworkThread::check_open() {
  const std::lock_guard lock(mutex_);
  if (close_reason_.has_value()) return Error{*close_reason_, {}};
  return {};
}

void NetworkThread::stop() {
  post(Urgency::immediate, [this](BytesView, BytesView) { is_stopped_ = true; });
}

double NetworkThread::measure_busyness() {
  const std::lock_guard lock(mutex_);
  const Instant now = std::chrono::steady_clock::now();
  timespec reading{};
  if (cpu_clock_.has_value() && now - cpu_sample_.time >= 1s &&
      clock_gettime(*cpu_clock_, &reading) == 0) {
    const Duration cpu_time = std::chrono::seconds(reading.tv_sec) + Duration(reading.tv_nsec);
    const double busyness =
        to_seconds(cpu_time - cpu_sample_.cpu_time) / to_seconds(now - cpu_sample_.time);
    cpu_sample_ = {now, cpu_time, std::min(busyness, 1.0)};
  }
  return cpu_sample_.busyness;
}

void NetworkThread::finish_post(Urgency urgency, std::unique_lock<std::mutex>& lock) {
  constexpr size_t kMaxDeferredBytes = 64 * kKibibyte;
  const bool is_due = urgency == Urgency::immediate || queued_.get_byte_size() > kMaxDeferredBytes;
  if (!is_due || is_wake_pending()) return;
  is_wake_pending_.store(true, std::memory_order_relaxed);
  lock.unlock();
  wake_loop();
}

void NetworkThread::wake_loop() {
  const auto wake = [this] {
    is_woken_ = true;
    woken_.notify_all();
  };
  // A command from a callback joins the current turn, without a system call.
  if (is_current_thread()) return wake();
  runtime_.post(wake);
}

// A wake-up and the small messages that follow it cost more CPU than a whole read. With many
// requests in flight, commands therefore wait for a timer. A request takes this thread several
// microseconds, so the interval is a small part of the time that it needs to serve them all.
Duration NetworkThread::compute_batch_interval() const {
  constexpr int kMinRequestCount = 32;
  constexpr Duration kIntervalPerRequest = 1us;
  constexpr Duration kMaxInterval = 250us;
  if (request_count_ < kMinRequestCount) return Duration::zero();
  return std::min(request_count_ * kIntervalPerRequest, kMaxInterval);
}

Task<> NetworkThread::run_commands() {
  CommandBuffer running;
  for (Duration interval{}; !is_stopped_;) {
    if (interval > Duration::zero()) {
      co_await sleep_for(interval);
    } else {
      // Other threads wake the loop through its poll, so their commands cannot starve the sockets.
      while (!std::exchange(is_woken_, false)) co_await woken_.wait();
    }
    {
      const std::lock_guard lock(mutex_);
      running.swap(queued_);
      interval = running.get_byte_size() == 0 ? Duration::zero() : compute_batch_interval();
      is_wake_pending_.store(interval > Duration::zero(), std::memory_order_relaxed);
      std::apply([](auto&... pools) { (pools.publish_objects(), ...); }, pools_);
    }
    running.run_commands();
  }
}

}  // namespace cirrus::c_api
