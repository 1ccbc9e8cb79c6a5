#include "roles/backup/worker_table.h"

#include "base/assert.h"
#include "base/backoff.h"

namespace cirrus::backup {
namespace {

// A slow worker is tried again after this many times the duration of its last task.
constexpr int kSlowTaskPenaltyFactor = 60;
constexpr Duration kFailedProbeInterval = 5s;
// Each failure of a task multiplies the time until the worker's next probe by four.
constexpr Duration kMinFailureDelay = 1s;
constexpr Duration kMaxFailureDelay = 30min;
// A worker that has been usable for this time has no earlier failures.
constexpr Duration kFailureMemoryDuration = 10min;

}  // namespace

void WorkerTable::set_workers(std::vector<Address> workers) {
  workers_ = std::move(workers);
  std::erase_if(states_, [this](const auto& entry) {
    const auto& [address, state] = entry;
    return state.start_times.empty() && !state.is_probed &&
           std::ranges::count(workers_, address) == 0;
  });
  for (const Address& worker : workers_) states_.try_emplace(worker);
}

std::vector<Address> WorkerTable::list_usable_workers() const {
  std::vector<Address> usable;
  for (const Address& worker : workers_) {
    if (states_.at(worker).is_usable) usable.push_back(worker);
  }
  if (usable.empty()) usable.push_back(local_node_);
  return usable;
}

Duration WorkerTable::estimate_duration(const WorkerState& state, Instant now) const {
  Duration duration = normal_duration_;
  if (now - state.last_success_time < kSlowTaskPenaltyFactor * state.last_duration) {
    duration = std::max(duration, state.last_duration);
  }
  if (!state.start_times.empty()) duration = std::max(duration, now - *state.start_times.begin());
  return duration * (1 + std::ssize(state.start_times));
}

std::optional<Address> WorkerTable::begin_task(Instant now) {
  Address worker = std::ranges::min(list_usable_workers(), {}, [&](const Address& candidate) {
    return estimate_duration(states_[candidate], now);
  });
  std::multiset<Instant>& start_times = states_[worker].start_times;
  if (start_times.size() >= max_tasks_per_worker_) return std::nullopt;
  start_times.insert(now);
  return worker;
}

void WorkerTable::end_task(const Address& worker, Instant start_time) {
  const auto task = states_.at(worker).start_times.extract(start_time);
  CIRRUS_ASSERT(!task.empty());
}

void WorkerTable::record_success(const Address& worker, Duration duration, Instant now) {
  WorkerState& state = states_.at(worker);
  state.last_duration = duration;
  state.last_success_time = now;
}

void WorkerTable::record_failure(const Address& worker, Instant now) {
  // A check can outlast the worker's tasks, and its entry.
  WorkerState& state = states_[worker];
  if (std::exchange(state.is_usable, false)) {
    if (now - state.next_probe_time > kFailureMemoryDuration) state.failure_count = 0;
    state.next_probe_time =
        now + apply_backoff(kMinFailureDelay, 2 * state.failure_count++, kMaxFailureDelay);
  }
  if (worker != local_node_) return;
  // The store or the cluster is at fault, and all workers are needed once it has recovered.
  for (auto& [address, other] : states_) {
    other.failure_count = 0;
    other.next_probe_time = std::min(other.next_probe_time, now + kMinFailureDelay);
  }
}

std::vector<Address> WorkerTable::begin_probes(Instant now) {
  std::vector<Address> due_workers;
  for (const Address& worker : workers_) {
    WorkerState& state = states_.at(worker);
    if (state.is_usable || state.is_probed || now < state.next_probe_time) continue;
    state.is_probed = true;
    due_workers.push_back(worker);
  }
  return due_workers;
}

void WorkerTable::end_probe(const Address& worker, bool has_passed, Instant now) {
  WorkerState& state = states_.at(worker);
  state.is_probed = false;
  state.is_usable = has_passed;
  state.next_probe_time = has_passed ? now : now + kFailedProbeInterval;
}

}  // namespace cirrus::backup
