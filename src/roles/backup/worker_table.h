#pragma once

#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/time.h"
#include "runtime/address.h"

namespace cirrus::backup {

// Chooses the workers for one kind of task, by their loads, their speeds and their failures.
//
// Invariant: a worker gets a task only after it has passed a probe of the store since its last
// failure. Without such a worker, the manager's own node runs the tasks.
class WorkerTable {
 public:
  // A task of up to `normal_duration` does not make its worker count as slow.
  WorkerTable(Address local_node, size_t max_tasks_per_worker, Duration normal_duration)
      : local_node_(std::move(local_node)),
        max_tasks_per_worker_(max_tasks_per_worker),
        normal_duration_(normal_duration) {}

  // Earlier ones are preferred.
  void set_workers(std::vector<Address> workers);
  // Returns the workers that may get a task. It is never empty.
  std::vector<Address> list_usable_workers() const;

  // Returns the worker that is expected to end a task first, or nothing if that one is full.
  std::optional<Address> begin_task(Instant now);
  void end_task(const Address& worker, Instant start_time);
  void record_success(const Address& worker, Duration duration, Instant now);
  void record_failure(const Address& worker, Instant now);

  // Returns the workers whose probes are due. Each needs one call of end_probe().
  std::vector<Address> begin_probes(Instant now);
  void end_probe(const Address& worker, bool has_passed, Instant now);

 private:
  struct WorkerState {
    std::multiset<Instant> start_times;  // Of its running tasks.
    Duration last_duration{};
    Instant last_success_time;
    bool is_usable = false;
    bool is_probed = false;  // A probe is running.
    Instant next_probe_time;
    uint32_t failure_count = 0;
  };

  Duration estimate_duration(const WorkerState& state, Instant now) const;

  Address local_node_;
  size_t max_tasks_per_worker_;
  Duration normal_duration_;
  std::vector<Address> workers_;
  std::map<Address, WorkerState> states_;
};

}  // namespace cirrus::backup
