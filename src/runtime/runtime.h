#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "base/random.h"
#include "runtime/disk.h"
#include "runtime/network.h"
#include "runtime/scheduler.h"
#include "runtime/wait.h"
#include "runtime/wake_moderator.h"

namespace cirrus {

class ObjectStore;
struct ObjectStoreLocation;

enum class Severity : uint8_t { debug, info, warning, error };

struct ProcessUsage {
  uint32_t process_id = 0;
  Duration cpu_time{};  // All threads, user and system.
  uint64_t resident_bytes = 0;
  Duration background_cpu_time{};  // The part of `cpu_time` outside the event loop.
};

// A reading of the machine's boot clock. It never steps, counts suspensions, and continues through
// restarts of the process.
struct BootClock {
  uint64_t machine_boot_id = 0;  // Differs for each boot, and is not 0.
  Duration time_since_boot{};
};

// Everything that one process observes of the outside world. There are two implementations,
// runtime/real/ and the simulator. Use it from the event-loop thread only.
class Runtime {
 public:
  virtual ~Runtime() = default;

  Scheduler& get_scheduler() { return scheduler_; }
  Instant get_time() const { return scheduler_.get_time(); }
  // Like get_time(), but it also advances while the event loop is not running.
  virtual Instant get_current_time() const { return get_time(); }
  // It may be wrong, and may jump in either direction.
  virtual UnixTime read_wall_clock() const = 0;
  virtual BootClock read_boot_clock() const = 0;
  Random& get_random() { return random_; }

  virtual Network& get_network() = 0;

  // Requires: the process has a data directory.
  virtual Disk& get_disk() = 0;

  // Checks only the form of `location`. Fails with invalid_argument.
  virtual Result<std::shared_ptr<ObjectStore>> open_object_store(
      const ObjectStoreLocation& location) = 0;

  // Runs the CPU-bound `job` outside the event loop. Jobs start in order. One that has started
  // continues if its caller is cancelled, so it must own all that it uses.
  virtual Task<> run_in_worker(std::function<void()> job) = 0;

  // The same for a job that may block without a bound, such as the read of a file outside the data
  // directory. It delays no other job, and not the exit. The caller bounds the number of such jobs.
  virtual Task<> run_blocking_job(std::function<void()> job) = 0;

  // Returns the result of `job`, which runs as run_blocking_job() describes.
  template <typename Job>
  Task<std::invoke_result_t<Job>> compute_blocking_result(Job job) {
    const auto result = std::make_shared<std::optional<std::invoke_result_t<Job>>>();
    std::function<void()> store = [result, job = std::move(job)] { result->emplace(job()); };
    co_await run_blocking_job(std::move(store));
    co_return std::move(*result).value();
  }

  // How long the machine has been suspended since its boot. get_time() omits that time.
  virtual Duration get_suspended_time() const = 0;

  virtual ProcessUsage get_usage() const = 0;

  // Runs a short, fixed computation, and returns how long it took.
  virtual Duration time_reference_work() = 0;

  // A hint that latency limits the throughput, as it does on hot keys. For a short time, the event
  // loop polls for input before it sleeps, which trades idle CPU time for the delay of a wake-up.
  void request_polling() { polling_end_ = get_time() + kPollingDuration; }
  bool is_polling_requested() const { return get_time() < polling_end_; }

  // A hint that a request could have waited for `delay` at no cost to its sender.
  void tolerate_input_delay(Duration delay) {
    moderator_.record_request(delay, get_time());
    tolerate_client_input_delay(delay);
  }

  // The same hint from a role whose messages from other nodes must not wait.
  void tolerate_client_input_delay(Duration delay) {
    client_moderator_.record_request(delay, get_time());
  }

  // Before this time only a timer or a runnable coroutine needs to begin the next turn.
  Instant get_next_input_time() const {
    return is_polling_requested() ? get_time() : moderator_.get_next_input_time(get_time());
  }

  // Before this time the input of clients needs no turn of its own. Each turn still reads it, and
  // does so before it runs its timers.
  Instant get_next_client_input_time() const {
    return is_polling_requested() ? get_time() : client_moderator_.get_next_input_time(get_time());
  }

  // Records an event. `event` is a constant snake_case name.
  template <typename... Arguments>
  void log(Severity severity, std::string_view event, fmt::format_string<Arguments...> format,
           Arguments&&... arguments) {
    if (severity < minimum_severity_) return;
    write_log(severity, event, fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  // Records an info event for each message. log() drops events while their destination is blocked;
  // this returns once they cannot be dropped any more, or fails with io_error. `event` is constant.
  virtual Task<Status> log_reliably(std::string_view event, std::vector<std::string> messages);

  void set_minimum_severity(Severity severity) { minimum_severity_ = severity; }

  // Ends the process as a crash would: nothing more is sent or written. This is the response to
  // a failed write or sync. Await the result; it never resumes.
  Suspension terminate_process(const Error& error) {
    exit_with_error(error);
    return sleep_forever();
  }

 protected:
  Runtime(uint64_t seed, Instant now) : scheduler_(now), random_(seed) {}

  Severity get_minimum_severity() const { return minimum_severity_; }

  virtual void write_log(Severity severity, std::string_view event, std::string_view message) = 0;
  virtual void exit_with_error(const Error& error) = 0;

 private:
  static constexpr Duration kPollingDuration = 10ms;

  Scheduler scheduler_;
  Random random_;
  Instant polling_end_;
  WakeModerator moderator_;
  WakeModerator client_moderator_;
  Severity minimum_severity_ = Severity::info;
};

}  // namespace cirrus
