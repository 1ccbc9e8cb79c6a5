#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "runtime/runtime.h"
#include "runtime/task_group.h"
#include "simulator/world/event_queue.h"
#include "simulator/world/simulated_file_system.h"

namespace cirrus::simulator {

class World;

// A host with one process and one disk. Each start of the process has a new Runtime.
class Process {
 public:
  using Main = std::function<Task<>(Runtime&)>;

  static constexpr uint16_t kPort = 4500;

  // The trace event of a process that has called Runtime::terminate_process().
  static constexpr std::string_view kExitEvent = "process_exited";

  Process(World& world, std::string name, size_t index);
  ~Process();

  World& get_world() const { return world_; }
  const std::string& get_name() const { return name_; }
  size_t get_index() const { return index_; }
  Address get_address() const { return {name_, kPort}; }

  // The Runtime of the latest start. After a crash it stays valid, but runs and sends nothing.
  Runtime& get_runtime();

  // Starts a task that a crash cancels.
  void spawn(Task<> task);

  // Spawns `main` now, if the process is running, and after each restart. `main` must return the
  // Task of a named coroutine; it must not be a capturing coroutine itself.
  void set_main(Main main);

  // Constructs an object in the process's memory. A crash cancels the spawned tasks, and then
  // destroys these objects, newest first.
  template <typename Object, typename... Arguments>
  Object& emplace(Arguments&&... arguments) {
    return adopt(std::make_unique<Object>(std::forward<Arguments>(arguments)...));
  }

  template <typename Object>
  Object& adopt(std::unique_ptr<Object> object) {
    Object& reference = *object;
    objects_.emplace_back(std::move(object));
    return reference;
  }

  // Like SIGKILL: peers see the connections close, and unsynced writes stay in the page cache. A
  // started disk job may run in part.
  void crash();

  // Peers hear nothing until restart(), and unsynced writes are lost, reordered or torn: by
  // `model` if given (a default one loses them all), or else at random.
  void lose_power(std::optional<PowerLossModel> model = {});

  // Crashes the process if it is running, and starts it again.
  void restart();

  // Like SIGSTOP and SIGCONT.
  void pause();
  void resume();

  // Pauses the process and its clock, and runs the world for `duration`. A task must not call it.
  void suspend_machine(Duration duration);

  bool is_running() const { return is_running_; }  // True while paused too.
  bool is_paused() const { return is_paused_; }
  bool has_power() const { return has_power_; }
  bool is_in_turn() const { return is_in_turn_; }
  size_t get_start_count() const { return runtimes_.size(); }

  // Whether corrupt_disk() has changed a file under the latest start.
  bool is_disk_damaged_since_start() const { return damaged_start_count_ == get_start_count(); }

  // The argument of Runtime::terminate_process(), if that ended the latest start.
  const std::optional<Error>& get_exit_error() const { return exit_error_; }

  // From now on the clock gains this many microseconds a second; it may be negative.
  void set_clock_drift(int64_t parts_per_million);
  void advance_clock(Duration jump);
  // Delays each later access to a file outside the data directory.
  void set_file_stall_duration(Duration duration) { file_stall_duration_ = duration; }

  void set_wall_clock_error(Duration error) { wall_clock_error_ = error; }
  // Invalidates the anchor of the boot clock as a reboot does, but the process continues.
  void advance_boot_count() { ++boot_count_; }
  void advance_boot_clock(Duration jump) { boot_time_ -= jump; }

  // Gives direct access to the files, the capacity, the slowdown and injected write errors.
  DiskDevice& get_device() { return device_; }

  // No disk job makes progress for `duration`; zero ends a stall. Started jobs then lose
  // the rest of their latency.
  void stall_disk(Duration duration);

  DiskImage snapshot_disk() const { return device_.image.clone(); }

  // Both require that the process is not running.
  void restore_disk(const DiskImage& snapshot);
  void wipe_disk() { restore_disk(DiskImage()); }

  // Flips one written bit in a random file whose path starts with `path_prefix`. Returns that
  // file's path, or nothing if there is no such file with content.
  std::optional<std::string> corrupt_disk(std::string_view path_prefix = {});

  void set_resident_bytes(uint64_t byte_count) { resident_bytes_ = byte_count; }

  // Multiplies the cost of all further CPU work.
  void set_cpu_slowdown(int64_t factor) { cpu_slowdown_ = factor; }

  // Makes the event loop busy for `cost`, which delays its output and its next turn.
  void charge_cpu(Duration cost);
  Duration get_cpu_time() const { return cpu_time_; }
  Duration get_busy_until() const;

  // The most WorkCounter steps that one turn has taken, in any start.
  uint64_t get_max_turn_step_count() const { return max_turn_step_count_; }

  // Returns how long the network interface takes to handle its queue and one more packet of `cost`.
  Duration queue_packet(Duration cost);
  void share_network_interface(const Process& other) {
    interface_busy_until_ = other.interface_busy_until_;
  }

  // Schedules the next turn. Call it after making a coroutine of this process runnable.
  void wake();

 private:
  class SimulatedRuntime;

  Instant read_clock() const;
  Duration convert_to_world_time(Instant instant) const;
  void stop();
  void release_memory();
  void schedule_turn(Instant earliest_time);
  void run_turn();
  void log(Severity severity, std::string_view event, std::string_view message = {});

  World& world_;
  std::string name_;
  size_t index_;
  DiskDevice device_;
  Main main_;

  bool is_running_ = false;
  bool is_paused_ = false;
  bool is_in_turn_ = false;
  bool has_power_ = true;
  std::optional<Error> exit_error_;
  size_t damaged_start_count_ = 0;

  // The clock read `clock_origin_` at the world time `clock_origin_time_`.
  Instant clock_origin_;
  Duration clock_origin_time_{};
  int64_t clock_drift_parts_per_million_ = 0;
  Duration suspended_time_{};
  Duration file_stall_duration_{};
  Duration wall_clock_error_{};
  uint64_t boot_count_ = 1;
  Duration boot_time_{};  // The world time at which the boot clock read 0.

  uint64_t resident_bytes_ = 0;
  int64_t cpu_slowdown_ = 1;
  Duration cpu_time_{};
  uint64_t max_turn_step_count_ = 0;
  Duration busy_until_{};
  std::shared_ptr<Duration> interface_busy_until_ = std::make_shared<Duration>();
  Event turn_;

  // Earlier runtimes are kept, so that a test's objects may outlive a crash.
  std::vector<std::unique_ptr<SimulatedRuntime>> runtimes_;
  std::vector<std::shared_ptr<void>> objects_;
  std::optional<TaskGroup> tasks_;

  friend class World;
};

}  // namespace cirrus::simulator
