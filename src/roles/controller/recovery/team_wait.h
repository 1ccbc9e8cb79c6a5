#pragma once

#include "cluster/streams/metadata_follower.h"
#include "roles/controller/controller_context.h"
#include "roles/controller/disaster_recovery/history_guard.h"

namespace cirrus::controller {

// The wait for the members of each storage team. If every log of a group has an old disk, only a
// storage node can know that later versions are committed. The wait has no timeout, because only an
// operator may accept the loss of those versions.
class TeamWait {
 public:
  // Reads the teams at `recovery_version` from the fenced logs of the claimed state. After a
  // restart, the node's own follower has no view until the recovery has ended.
  TeamWait(const ControllerContext& context, Version recovery_version);

  Version get_recovery_version() const { return recovery_version_; }

  // Fails with unavailable and a message that names what is missing.
  Status check_registrations(const HistoryGuard& history_guard) const;

  // Whether the wait has advanced since the last call, or another controller would have to wait
  // too. Otherwise this controller may be the one that is cut off.
  bool poll_progress();

 private:
  ControllerContext context_;
  Version recovery_version_;
  uint64_t polled_batch_count_ = 0;  // Of `follower_`.
  ViewHolder views_;
  MetadataFollower follower_;
};

}  // namespace cirrus::controller
