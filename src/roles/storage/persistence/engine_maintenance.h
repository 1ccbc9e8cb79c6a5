#pragma once

#include "roles/storage/replica_state.h"
#include "runtime/task_group.h"

namespace cirrus::storage {

// Drives the engine's compaction and file deletion for as long as it exists. Each has a disk lane
// of its own, so neither delays a batch, a read or a checkpoint.
class EngineMaintenance {
 public:
  explicit EngineMaintenance(ReplicaState& state);
  EngineMaintenance(const EngineMaintenance&) = delete;
  EngineMaintenance& operator=(const EngineMaintenance&) = delete;
  ~EngineMaintenance() { state_.engine->stop_compaction(); }

 private:
  Task<> repeat_step(DiskLane lane, Result<bool> (Engine::*run_step)());

  ReplicaState& state_;
  TaskGroup tasks_;
};

}  // namespace cirrus::storage
