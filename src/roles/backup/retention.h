#pragma once

#include "backup/repository.h"
#include "roles/backup/manager_context.h"

namespace cirrus::backup {

// Removes what is older than the configured retention, in three steps that are at least one
// retention_interval apart: a manifest announces the new first pass, another shortens the windows,
// and their objects are deleted. So a version that a status lists stays restorable for that long,
// even if the manager has not yet learned of the newest manifest.
//
// Invariant: it deletes nothing that a window or the running pass needs, and nothing at all while a
// restore of this backup has a lease. The last window is never removed.
class Retention {
 public:
  Retention(ManagerContext& context, const Repository& repository);

  // Records the results so far in the state of the next manifest.
  void update_state(ChainState& state) const;

 private:
  Task<> run_periodically();
  Task<Status> choose_first_pass();
  Task<Status> delete_objects_before(SequenceNumber end_sequence);
  Task<Status> delete_objects(std::vector<std::string> names);
  bool is_restore_running() const;

  ManagerContext& context_;
  const Repository& repository_;
  std::optional<CompletedPass> chosen_pass_;
  std::optional<CompletedPass> first_pass_;  // It was announced at least one interval ago.
  SequenceNumber oldest_sequence_ = 0;
  TaskGroup tasks_;
};

}  // namespace cirrus::backup
