#include "client/c_api/network_thread.h"

#include <pthread.h>

namespace cirrus::c_api {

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

void NetworkThread::wake_loop() {
  const auto wake = [this] {
    is_woken_ = true;
    woken_.notify_all();
  };
  // A command from a callback joins the current turn, without a system call.
  if (is_current_thread()) return wake();
  runtime_.post(wake);
}

Task<> NetworkThread::run_commands() {
  constexpr size_t kMaxRetainedBytes = 4 * kMebibyte;
  Bytes running;
  while (!is_stopped_) {
    // Other threads wake the loop through its poll, so their commands cannot starve the sockets.
    while (!std::exchange(is_woken_, false)) co_await woken_.wait();
    {
      const std::lock_guard lock(mutex_);
      running.swap(queued_);
      is_wake_pending_ = false;
    }
    for (Reader reader(running); !reader.is_at_end();) {
      reader.read_fixed<CommandHeader>().decode_and_run(reader);
    }
    running.clear();
    if (running.capacity() > kMaxRetainedBytes) running.shrink_to_fit();
  }
}

}  // namespace cirrus::c_api
