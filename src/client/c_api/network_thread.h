#pragma once

#include <atomic>
#include <mutex>
#include <thread>

#include "base/serialization.h"
#include "runtime/real/real_runtime.h"

namespace cirrus::c_api {

enum class Urgency : uint8_t {
  immediate,
  // Nobody waits for the command, so it runs with the next immediate one, saving a wake-up.
  deferred,
};

// The event loop behind the C ABI, and its queue of commands from application threads.
class NetworkThread {
 public:
  NetworkThread();

  // Runs `command(first, second)` on the network thread, after all earlier commands. The command
  // and both byte strings are copied into one shared buffer, so posting does not allocate.
  template <typename Command>
    requires std::is_trivially_copyable_v<Command>
  void post(Urgency urgency, const Command& command, BytesView first = {}, BytesView second = {}) {
    std::unique_lock lock(mutex_);
    Writer writer(queued_);
    writer.write_fixed(CommandHeader{&decode_and_run<Command>});
    writer.write_fixed(command);
    writer.write_bytes(first);
    writer.write_bytes(second);
    const bool is_due = urgency == Urgency::immediate || queued_.size() > kMaxDeferredBytes;
    if (!is_due || std::exchange(is_wake_pending_, true)) return;
    lock.unlock();
    wake_loop();
  }

  // Runs the loop on the calling thread, until the commands that precede stop() have run.
  void run();
  void stop();

  bool is_current_thread() const { return thread_id_.load() == std::this_thread::get_id(); }

  // The thread's CPU time as a fraction of a recent interval. Any thread may call it.
  double measure_busyness();

  // For the network thread only.
  Runtime& get_runtime() { return runtime_; }

 private:
  struct CommandHeader {
    void (*decode_and_run)(Reader&);
  };

  static constexpr size_t kMaxDeferredBytes = 64 * kKibibyte;

  template <typename Command>
  static void decode_and_run(Reader& reader) {
    const auto command =
        std::bit_cast<Command>(reader.read_fixed<std::array<char, sizeof(Command)>>());
    const BytesView first = reader.read_bytes();
    command(first, reader.read_bytes());
  }

  void wake_loop();
  Task<> run_commands();

  struct CpuSample {
    Instant time;
    Duration cpu_time{};
    double busyness = 0;
  };

  RealRuntime runtime_;
  std::atomic<std::thread::id> thread_id_;
  Condition woken_;
  bool is_woken_ = false;
  bool is_stopped_ = false;

  std::mutex mutex_;
  Bytes queued_;
  bool is_wake_pending_ = false;
  std::optional<clockid_t> cpu_clock_;
  CpuSample cpu_sample_;
};

}  // namespace cirrus::c_api
