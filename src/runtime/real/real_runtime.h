#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "runtime/combinators.h"
#include "runtime/real/blocking_job_pool.h"
#include "runtime/runtime.h"

namespace cirrus {

class EventPoller;
class EventSpool;
class Mailbox;
class StandardErrorWriter;
class WorkerPool;

// The real stores are in another layer, so that the client library does not need their libraries.
using ObjectStoreFactory = Result<std::shared_ptr<ObjectStore>> (*)(const ObjectStoreLocation&,
                                                                    std::shared_ptr<Mailbox>,
                                                                    uint64_t seed);

// The Runtime of an operating-system process: epoll, TCP sockets and threads for disk jobs. A
// process may run several, each on its own thread. Log events go to stderr as JSON lines.
class RealRuntime final : public Runtime {
 public:
  RealRuntime();
  ~RealRuntime() override;

  // Call it before open_object_store().
  void set_object_store_factory(ObjectStoreFactory factory) { object_store_factory_ = factory; }

  // Creates the directory if needed and locks it. Fails with directory_in_use.
  Status open_data_directory(const std::string& path);

  // Runs the event loop on the calling thread until `task` completes.
  void run(Task<> task);

  template <typename Value>
  Value run(Task<Value> task) {
    std::optional<Value> result;
    run(store_result(std::move(task), result));
    return *std::move(result);
  }

  // Runs `function` on the event loop. This is the only member that other threads may call.
  void post(std::function<void()> function);

  // Returns after SIGTERM or SIGINT. Requires: block_termination_signals() has been called.
  Task<> wait_for_termination_signal();

  // Call before any thread starts, so that every thread inherits the signal mask.
  static void block_termination_signals();

  Instant get_current_time() const override;
  Network& get_network() override { return *network_; }
  UnixTime read_wall_clock() const override;
  BootClock read_boot_clock() const override;
  Disk& get_disk() override;
  Result<std::shared_ptr<ObjectStore>> open_object_store(
      const ObjectStoreLocation& location) override;
  Task<> run_in_worker(std::function<void()> job) override;
  Task<> run_blocking_job(std::function<void()> job) override;
  Duration get_suspended_time() const override;
  ProcessUsage get_usage() const override;
  Duration time_reference_work() override;
  Task<Status> log_reliably(std::string_view event, std::vector<std::string> messages) override;

 private:
  void write_log(Severity severity, std::string_view event, std::string_view message) override;
  void exit_with_error(const Error& error) override;

  std::unique_ptr<StandardErrorWriter> log_writer_;
  uint64_t dropped_event_count_ = 0;
  std::unique_ptr<EventPoller> poller_;
  std::unique_ptr<Network> network_;
  std::unique_ptr<Disk> disk_;
  std::unique_ptr<EventSpool> spool_;  // Null without a data directory.
  std::unique_ptr<WorkerPool> workers_;
  BlockingJobPool blocking_threads_;
  ObjectStoreFactory object_store_factory_ = nullptr;
  bool is_running_ = false;
};

}  // namespace cirrus
