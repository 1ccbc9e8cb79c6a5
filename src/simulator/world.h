#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <map>
#include <memory>
#include <string>

#include "runtime/combinators.h"
#include "simulator/world/process.h"
#include "simulator/world/simulated_network.h"
#include "simulator/world/trace.h"
#include "simulator/world/world_options.h"

namespace cirrus::simulator {

class SimulatedObjectStore;

// Processes, their disks and their network, on one thread and in simulated time. The seed
// determines the whole run. With CIRRUSKV_TRACE set in the environment, it prints every event.
//
//   World world(seed);
//   Process& server = world.add_process("server");
//   auto& transport = server.emplace<rpc::Transport>(server.get_runtime(), options);
//   const Reply reply = world.run(client, send_request(...));
//   server.lose_power();
//   server.restart();
class World {
 public:
  static constexpr Duration kDefaultTimeout = 300s;

  explicit World(uint64_t seed, WorldOptions options = {});
  World(const World&) = delete;
  World& operator=(const World&) = delete;
  ~World();

  // Adds a running process with an empty disk. `name` is also its host name.
  Process& add_process(const std::string& name);

  // Returns null for an unknown name.
  Process* find_process(const std::string& name) const;
  ProcessList get_processes() const;

  void run_for(Duration duration);

  // Checks `is_done` after every event, and returns whether it held before `timeout`.
  bool run_until(absl::FunctionRef<bool()> is_done, Duration timeout = kDefaultTimeout);

  // Spawns `task`, and returns its future result without running the world.
  template <typename Value>
  Future<Value> start(Process& process, Task<Value> task) {
    Future<Value> result;
    process.spawn(publish_result(std::move(task), result));
    return result;
  }

  // Runs the world until `task` completes. After `timeout`, cancels it and returns nothing.
  template <typename Value>
  std::optional<Value> try_run(Process& process, Task<Value> task, Duration timeout) {
    const auto result = start(process, run_with_timeout(std::move(task), timeout));
    run_until([&] { return result.is_ready(); }, timeout + 1ms);
    return result.is_ready() ? std::move(result.get_value()) : std::nullopt;
  }

  // Runs the world until `task` completes, which it must do within `timeout`.
  template <typename Value>
  Value run(Process& process, Task<Value> task, Duration timeout = kDefaultTimeout) {
    std::optional<Value> result = try_run(process, std::move(task), timeout);
    CIRRUS_ASSERT(result.has_value(), "a task of {} did not complete within {} s",
                  process.get_name(), to_seconds(timeout));
    return *std::move(result);
  }
  void run(Process& process, Task<> task, Duration timeout = kDefaultTimeout);

  // Calls `action` after `delay`, outside every process's turn.
  void call_after(Duration delay, std::function<void()> action);

  // Records an event that belongs to no process.
  void log(std::string_view event, std::string_view message);

  // Crashes every process, which destroys its tasks and objects. The destructor does so too.
  void shut_down();

  // Creates an empty store at the first use of `url`.
  const std::shared_ptr<SimulatedObjectStore>& get_object_store(std::string_view url);

  // What a correct wall clock reads. A run begins at 2030-01-01T00:00:00Z.
  UnixTime get_wall_time() const { return 1'893'456'000s + get_time(); }

  // The time since the start of the run.
  Duration get_time() const { return events_.get_time(); }
  Random& get_random() { return random_; }
  const WorldOptions& get_options() const { return options_; }
  SimulatedNetwork& get_network() { return network_; }
  Trace& get_trace() { return trace_; }
  EventQueue& get_events() { return events_; }

 private:
  template <typename Value>
  static Task<> publish_result(Task<Value> task, Future<Value> result) {
    result.set_value(co_await task);
  }

  void wake_processes();

  WorldOptions options_;
  Random random_;
  EventQueue events_;
  Trace trace_;
  SimulatedNetwork network_{*this};
  std::map<std::string, std::shared_ptr<SimulatedObjectStore>> object_stores_;
  std::vector<std::unique_ptr<Process>> processes_;
  std::map<std::string, Process*> processes_by_name_;
  std::list<std::optional<Event>> actions_;
  Event wake_poll_;
};

}  // namespace cirrus::simulator
