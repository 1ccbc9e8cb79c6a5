#include "simulator/world.h"

#include <cstdlib>

#include "simulator/world/simulated_object_store.h"

namespace cirrus::simulator {
namespace {

// Test code may notify a Condition on which another process waits. Polling finds such waiters.
constexpr Duration kWakePollInterval = 10ms;

Task<bool> report_completion(Task<> task) {
  co_await task;
  co_return true;
}

}  // namespace

World::World(uint64_t seed, WorldOptions options)
    : options_(std::move(options)), random_(seed), wake_poll_([this] { wake_processes(); }) {
  if (options_.printed_severity.has_value()) trace_.enable_printing(*options_.printed_severity);
  if (std::getenv("CIRRUSKV_TRACE") != nullptr) trace_.enable_printing(Severity::debug);
}

World::~World() { shut_down(); }

const std::shared_ptr<SimulatedObjectStore>& World::get_object_store(std::string_view url) {
  std::shared_ptr<SimulatedObjectStore>& store = object_stores_[std::string(url)];
  if (store == nullptr) {
    store = std::make_shared<SimulatedObjectStore>(*this, std::string(url), random_.draw_bits());
  }
  return store;
}

void World::shut_down() {
  for (const std::unique_ptr<Process>& process : processes_) process->stall_disk(1s);
  network_.close_all_sockets();
  for (size_t count = processes_.size(); count > 0; --count) processes_[count - 1]->stop();
}

Process& World::add_process(const std::string& name) {
  CIRRUS_ASSERT(find_process(name) == nullptr, "process {} exists already", name);
  processes_.push_back(std::make_unique<Process>(*this, name, processes_.size()));
  processes_by_name_[name] = processes_.back().get();
  return *processes_.back();
}

Process* World::find_process(const std::string& name) const {
  const auto entry = processes_by_name_.find(name);
  return entry == processes_by_name_.end() ? nullptr : entry->second;
}

ProcessList World::get_processes() const {
  ProcessList processes;
  for (const std::unique_ptr<Process>& process : processes_) processes.push_back(process.get());
  return processes;
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool World::run_until(absl::FunctionRef<bool()> is_done, Duration timeout) {
  const Duration deadline = get_time() + timeout;
  wake_processes();
  while (!is_done()) {
    if (!events_.run_next(deadline)) return is_done();
  }
  return true;
}

void World::run(Process& process, Task<> task, Duration timeout) {
  run(process, report_completion(std::move(task)), timeout);
}

void World::call_after(Duration delay, std::function<void()> action) {
  const auto position = actions_.emplace(actions_.end());
  position->emplace([this, position, action = std::move(action)] {
    action();
    actions_.erase(position);
  });
  events_.schedule(**position, get_time() + delay);
}

void World::log(std::string_view event, std::string_view message) {
  trace_.record({get_time(), nullptr, Severity::info, event, message});
}

void World::wake_processes() {
  for (const std::unique_ptr<Process>& process : processes_) process->wake();
  events_.schedule(wake_poll_, get_time() + kWakePollInterval);
}

}  // namespace cirrus::simulator
