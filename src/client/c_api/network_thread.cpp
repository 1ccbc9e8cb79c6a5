#include "client/c_api/network_thread.h"

#include <pthread.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <future>

#include "client/c_api/host_process.h"
#include "client/c_api/transaction_handle.h"
#include "runtime/real/thread_start.h"

namespace cirrus::c_api {
namespace {

// Uses the calling thread if no other can start.
void run_detached(const std::function<void()>& function) {
  if (!start_detached_thread(function).is_ok()) function();
}

bool is_callback_callable(FDBCallback callback) {
  return !get_python_host().is_callback_finalized(callback);
}

// A callback may wait for the thread that is joining the network thread: the Node.js binding passes
// results to its main thread through a bounded queue. So these run on a thread of their own.
void run_final_callbacks(std::vector<FDBFuture*> futures) {
  if (futures.empty()) return;
  const auto task = std::make_shared<std::packaged_task<void()>>([futures = std::move(futures)] {
    for (FDBFuture* future : futures) future->run_callbacks(is_callback_callable);
  });
  const std::future<void> completion = task->get_future();
  run_detached([task] { (*task)(); });
  completion.wait_for(kCallbackTimeout);
}

}  // namespace

NetworkThread::NetworkThread() { runtime_.set_minimum_severity(Severity::warning); }

void NetworkThread::run() {
  std::unique_lock lock(mutex_);
  thread_id_ = std::this_thread::get_id();
  pthread_getcpuclockid(pthread_self(), &cpu_clock_.emplace());
  cpu_sample_.time = std::chrono::steady_clock::now();
  lock.unlock();
  runtime_.run(run_commands());
  lock.lock();
  thread_id_ = std::thread::id();
  has_loop_ended_ = true;

  const Duration delay = get_python_host().get_failure_delay_after_stop();
  if (delay == Duration::zero()) return close_after_stop(std::move(lock));
  lock.unlock();
  run_detached([this, delay] {
    std::this_thread::sleep_for(delay);
    close_after_stop(std::unique_lock(mutex_));
  });
}

bool NetworkThread::has_ended() {
  const std::lock_guard lock(mutex_);
  return has_loop_ended_ || close_reason_.has_value();
}

// Returns the futures whose callbacks are due. Requires: the caller holds mutex_.
std::vector<FDBFuture*> NetworkThread::close_queue(ErrorCode reason) {
  close_reason_ = reason;
  std::vector<FDBFuture*> futures_with_callbacks;
  for (FDBFuture* future : std::get<ObjectPool<FDBFuture>>(pools_).get_all_objects()) {
    if (future->abandon(reason)) futures_with_callbacks.push_back(future);
  }
  return futures_with_callbacks;
}

void NetworkThread::close_after_stop(std::unique_lock<std::mutex> lock) {
  std::vector<FDBFuture*> futures_with_callbacks = close_queue(ErrorCode::network_stopped);
  lock.unlock();
  run_final_callbacks(std::move(futures_with_callbacks));
}

// A callback that was set before fork() runs in the parent only.
void NetworkThread::unlock_after_fork(ForkSide side) {
  const std::lock_guard lock(mutex_, std::adopt_lock);
  if (side == ForkSide::parent) return;
  is_fork_child_ = true;
  close_queue(ErrorCode::used_after_fork);
}

// pthread_exit() would unwind the loop's frames, whose destructors also use the sockets.
void NetworkThread::exit_thread_if_forked() const {
  if (is_fork_child_) syscall(SYS_exit, 0);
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
