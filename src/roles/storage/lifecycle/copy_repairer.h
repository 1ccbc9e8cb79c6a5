#pragma once

#include "roles/storage/lifecycle/replica_host.h"

namespace cirrus::storage {

// Makes use of a closed copy's own rows when no teammate supplies a checkpoint.
//
// Invariant: a read error may be transient, so a damaged copy is replaced by its readable rows only
// if teammates can supply the other rows, or an operator has accepted their loss.
class CopyRepairer {
 public:
  explicit CopyRepairer(ReplicaHost& host) : host_(host) {}

  // Opens the copy if it passes verification, or if teammates can supply its unreadable rows.
  Task<> verify_copy();

  // Finds the readable ranges of the damaged copy for the inventory of a lossy recovery. A scan
  // reads all rows, so it must not delay a rebuild that `interruption` makes possible.
  Task<> scan_unless_interrupted(Task<> interruption, Duration delay);

  // Replaces the scanned copy by its readable rows, and opens those as an ordinary replica, which
  // replays what the logs hold. Requires: ReplicaHost::is_extraction_accepted().
  Task<> extract_readable_rows();

  // Offers a scanned copy again once its disk has space. It runs for the life of the node.
  Task<> monitor_conversion_space();
  // Replaces each damaged FormerCopy by one of its readable rows.
  Task<> repair_former_copies();

 private:
  Task<> scan_copy(Duration delay);
  Task<Status> rebuild_from_readable_rows();

  ReplicaHost& host_;
  const RoleContext& context_ = host_.get_context();
  ReplicaStore& store_ = host_.get_store();
  ReplicaLifecycle& lifecycle_ = host_.get_lifecycle();
  Condition scan_ended_;
};

}  // namespace cirrus::storage
