#pragma once

#include "roles/backup/backup_options.h"
#include "roles/backup/task_dispatcher.h"
#include "roles/backup/time_sampler.h"

namespace cirrus::backup {

// What the parts of one backup manager share. It outlives their sessions with the store.
struct ManagerContext {
  RoleContext role;
  const BackupOptions& options;
  BackupConfiguration configuration;
  TimeSampler sampler{role, options.time_sample_interval};
  TaskDispatcher dispatcher{role};

  // The newest manifest that is known to be durable.
  std::optional<Manifest> manifest;
  // When this manager started, or last wrote a manifest.
  Instant progress_time = role.runtime.get_time();
  // The last failure of each kind of work, until that succeeds again.
  std::optional<Error> chain_error;
  std::optional<Error> snapshot_error;
  std::optional<Error> retention_error;

  // Requires: `manifest` is set.
  const Manifest& get_manifest() const {
    CIRRUS_ASSERT(manifest.has_value());
    return *manifest;
  }

  TaskContext make_task_context() const {
    return {configuration.destination, get_manifest().sequence + 1};
  }
};

}  // namespace cirrus::backup
