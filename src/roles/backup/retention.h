#pragma once

#include "backup/repository.h"
#include "roles/backup/manager_context.h"

namespace cirrus::backup {

// Removes what is older than the configured retention, in three steps that are at least one
// retention_interval apart: a manifest announces the new first pass, another shortens the windows,
// and their objects are deleted. So a version that a status lists stays restorable for that long,
// even if the manager has not yet learned of the newest manifest.
//
// A full store takes no manifest. Only the status then announces the pass, and the deletion begins
// with the oldest manifest, whose absence tells a later manager that its pass is gone. The
// cluster and the store must first confirm this manager.
//
// Invariant: it deletes nothing that a window or the running pass needs, and nothing at all while a
// restore of this backup has a lease. The last window is never removed.
class Retention {
 public:
  Retention(ManagerContext& context, const Repository& repository);

 private:
  Task<> run_periodically();
  Task<Status> choose_first_pass();
  Task<Status> delete_objects_before(SequenceNumber end_sequence);
  Task<Status> delete_manifests(SequenceNumber first_sequence, SequenceNumber end_sequence);
  Task<Status> delete_data_objects(SequenceNumber first_sequence, SequenceNumber end_sequence);
  Task<Status> delete_objects(std::vector<std::string> names, bool needs_confirmation = false);
  // Fails with operation_cancelled unless this manager's knowledge was current seconds ago.
  Task<Status> confirm_manager();
  // Whether the newest manifest needs one before `end_sequence`.
  bool has_listed_manifests(SequenceNumber end_sequence) const;
  bool is_store_full() const;

  ManagerContext& context_;
  const Repository& repository_;
  Instant confirmation_end_time_ = Instant::min();
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
