#pragma once

#include "backup/chain_ownership.h"
#include "roles/backup/backup_options.h"
#include "roles/backup/task_dispatcher.h"
#include "roles/backup/time_sampler.h"

namespace cirrus::backup {

// What retention and the audit have decided about the chain, for its next manifest.
struct PendingChanges {
  std::optional<CompletedPass> chosen_pass;
  std::optional<CompletedPass> first_pass;  // It was announced at least one interval ago.
  SequenceNumber oldest_sequence = 0;
  std::vector<LostSpan> lost_spans;
  std::optional<AuditPositions> audit_positions;
};

// What the parts of one backup manager share. It outlives their sessions with the store.
struct ManagerContext {
  RoleContext role;
  const BackupOptions& options;
  BackupConfiguration configuration;
  TimeSampler sampler{role, options.time_sample_interval};
  TaskDispatcher mutation_dispatcher{role, configuration.destination,
                                     CopyMutationsRequest::kMaxCountPerWorker,
                                     options.manifest_interval};
  TaskDispatcher page_dispatcher{role, configuration.destination,
                                 CopyPagesRequest::kMaxCountPerWorker, options.manifest_interval};

  // The newest manifest that is known to be durable.
  std::optional<Manifest> manifest;
  // That of the next manifest. It skips any damaged ones after `manifest`.
  SequenceNumber next_sequence = 0;
  PendingChanges pending_changes;
  bool has_written_manifest = false;
  // Set once this manager has seen another history extend the chain.
  bool has_seen_other_writer = false;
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

  // The next manifest stores them. Requires: `manifest` is set.
  AuditPositions& get_audit_positions() {
    std::optional<AuditPositions>& positions = pending_changes.audit_positions;
    return positions.has_value() ? *positions
                                 : positions.emplace(get_manifest().state.audit_positions);
  }

  TaskContext make_task_context() const { return {configuration.destination, next_sequence}; }

  // Fails unless this cluster may write to the store, and delete from it.
  Status check_ownership() const;

  // Whether the next manifest may continue the versions of `manifest`, if the logs have them.
  bool can_continue_chain() const;
  bool is_restore_running() const;

  // Returns the pass that `state` announces, unless the retention has been raised since.
  std::optional<CompletedPass> find_announced_pass(const ChainState& state) const;
  void apply_pending_changes(ChainState& state) const;
  // Returns the state of `manifest` with the pending changes. Requires: `manifest` is set.
  ChainState compute_state() const;
};

}  // namespace cirrus::backup
