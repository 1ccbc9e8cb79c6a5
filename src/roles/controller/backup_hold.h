#pragma once

#include <limits>

#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// Keeps in the logs the versions that a backup has not stored yet, or a copy of a tenant not read.
//
// Invariant: the hold ends before it could slow a commit, fill a disk, or block a repair or a
// drain. The reader then finds its position trimmed, and begins a new pass. So no correctness
// depends on the hold.
class BackupHold {
 public:
  BackupHold(bool has_backup, const NodeRegistry& registry);

  Version get_trim_limit() const { return retained_version_; }

  // As get_trim_limit(), but an ended generation is held only for a limited time, because its nodes
  // may be dead or drained. `position` is a recent committed version.
  Version get_retirement_limit(const std::vector<Generation>& generations, Version position) const;

 private:
  Version retained_version_ = std::numeric_limits<Version>::max();
  Version generation_hold_span_;
};

}  // namespace cirrus::controller
