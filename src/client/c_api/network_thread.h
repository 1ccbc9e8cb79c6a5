#pragma once

#include <foundationdb/fdb_c.h>

#include <atomic>
#include <mutex>
#include <thread>
#include <tuple>

#include "client/c_api/future.h"
#include "client/c_api/object_pool.h"
#include "rpc/tls/handshake_gate.h"
#include "runtime/real/real_runtime.h"

namespace cirrus::c_api {

enum class Urgency : uint8_t {
  immediate,
  // Nobody waits for the command, so it runs with the next immediate one, saving a wake-up.
  deferred,
};

// How long fdb_run_network() waits for callbacks after the stop.
inline constexpr Duration kCallbackTimeout = 1s;

enum class ForkSide : uint8_t { parent, child };

// An event loop behind the C ABI, and its queue of commands from application threads.
//
// The queue closes when the loop has stopped, and in the child of a fork(), which has no network
// thread. Commands are then discarded, and all pending and later futures fail.
class NetworkThread {
 public:
  NetworkThread();

  // Runs `command(first, second)` on the network thread, after all earlier commands. The command
  // and both byte strings are copied.
  template <typename Command>
  void post(Urgency urgency, const Command& command, BytesView first = {}, BytesView second = {}) {
    std::unique_lock lock(mutex_);
    if (close_reason_.has_value()) return;
    queued_.add_command(command, nullptr, first, second);
    finish_post(urgency, lock);
  }

  // As post(), but returns false and posts nothing if the loop has ended or the queue is closed.
  template <typename Command>
  bool try_post(Urgency urgency, const Command& command) {
    std::unique_lock lock(mutex_);
    if (has_loop_ended_ || close_reason_.has_value()) return false;
    queued_.add_command(command, nullptr, {}, {});
    finish_post(urgency, lock);
    return true;
  }

  // As post(), but runs `command(object, first, second)` on a new future or transaction, and
  // returns that. It ends with recycle_object(). Only `command` may complete the future, because
  // the closing of the queue fails it at any other time.
  template <typename Object, typename Command>
  Object* post_creation(Urgency urgency, const Command& command, BytesView first = {},
                        BytesView second = {}) {
    std::unique_lock lock(mutex_);
    if constexpr (std::is_same_v<Object, FDBFuture>) {
      if (close_reason_.has_value()) return FDBFuture::make_ready(Error{*close_reason_, {}});
    }
    Object* object = std::get<ObjectPool<Object>>(pools_).take_object();
    object->set_thread(*this);
    if (close_reason_.has_value()) return object;
    queued_.add_command([=](BytesView first_copy,
                            BytesView second_copy) { command(*object, first_copy, second_copy); },
                        object, first, second);
    finish_post(urgency, lock);
    return object;
  }

  // Runs `object.destroy()` on the network thread, after all earlier commands.
  template <typename Object>
  void post_destruction(Urgency urgency, Object& object) {
    std::unique_lock lock(mutex_);
    if (close_reason_.has_value()) return;
    queued_.add_command([&object](BytesView, BytesView) { object.destroy(); }, &object, {}, {});
    finish_post(urgency, lock);
  }

  // Whether an immediate command would probably cost no wake-up.
  bool is_wake_pending() const { return is_wake_pending_.load(std::memory_order_relaxed); }

  // Runs the loop on the calling thread, until the commands that precede stop() have run.
  void run();
  void stop();

  // Whether the loop has ended or the queue is closed, so that a pending future can only fail.
  bool has_ended();

  // Fails with network_stopped or used_after_fork once the queue is closed.
  Status check_open();

  void lock_before_fork() { mutex_.lock(); }
  void unlock_after_fork(ForkSide side);

  // Follows each callback. If that has forked, the child must not return into its copy of the loop,
  // which would send the parent's requests again on the parent's sockets.
  void exit_thread_if_forked() const;

  bool is_current_thread() const { return thread_id_.load() == std::this_thread::get_id(); }

  // The thread's CPU time as a fraction of a recent interval. Any thread may call it.
  double measure_busyness();

  // The rest is for the network thread only.

  RealRuntime& get_runtime() { return runtime_; }
  const std::shared_ptr<rpc::HandshakeGate>& get_handshake_gate() const { return handshake_gate_; }

  template <typename Object>
  void recycle_object(Object* object) {
    std::get<ObjectPool<Object>>(pools_).recycle_object(object);
  }

  // Counts the operations that wait for a server's reply.
  void add_request_count(int increment) { request_count_ += increment; }

 private:
  struct CpuSample {
    Instant time;
    Duration cpu_time{};
    double busyness = 0;
  };

  void finish_post(Urgency urgency, std::unique_lock<std::mutex>& lock);
  void close_after_stop(std::unique_lock<std::mutex> lock);
  std::vector<FDBFuture*> close_queue(ErrorCode reason);
  void wake_loop();
  Duration compute_batch_interval() const;
  Task<> run_commands();

  RealRuntime runtime_;
  std::shared_ptr<rpc::HandshakeGate> handshake_gate_ = std::make_shared<rpc::HandshakeGate>();
  std::atomic<std::thread::id> thread_id_;
  Condition woken_;
  bool is_woken_ = false;
  bool is_stopped_ = false;
  bool is_fork_child_ = false;
  int request_count_ = 0;

  alignas(kCacheLineBytes) std::mutex mutex_;
  CommandBuffer queued_;
  std::optional<ErrorCode> close_reason_;
  bool has_loop_ended_ = false;
  // Whether the loop will take the queued commands without another wake-up.
  std::atomic<bool> is_wake_pending_ = false;
  std::tuple<ObjectPool<FDBFuture>, ObjectPool<FDBTransaction>> pools_;
  std::optional<clockid_t> cpu_clock_;
  CpuSample cpu_sample_;
};

}  // namespace cirrus::c_api
