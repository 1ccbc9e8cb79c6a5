#pragma once

// Chooses the version at which a generation ends, from the replies of its fenced logs.

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/log_messages.h"

namespace cirrus::controller {

struct FencedReplica {
  RoleInstance instance;
  std::optional<FenceReply> reply;
  std::optional<Error> error;  // Of the last request, while there is no reply.
  // Whether its node, or another one at its address, runs without the log.
  bool is_gone = false;

  bool is_damaged() const { return !reply && error && error->code == ErrorCode::data_corrupt; }
};

using FencedGroup = std::vector<FencedReplica>;

struct RecoveryConditions {
  // A version that is known to be committed: at least the generation's start version.
  Version known_committed_version = 0;
  // Whether the short wait for every replica of a restarted group has ended.
  bool has_restart_wait_ended = false;
  // Whether the long wait for replicas that may yet return has ended.
  bool has_absence_wait_ended = false;
  // Set by an operator: one restarted replica stands for its group, even if it lacks versions that
  // are known to be committed.
  bool may_use_minority = false;
};

struct RecoveryPoint {
  Version begin_version = 0;
  Version recovery_version = 0;
  std::vector<TailSource> tail_sources;
  // By group index, the last version of each group that ends below begin_version.
  std::map<size_t, Version> last_surviving_versions;
  // Whether every group has a continuous replica, which rules out old disks.
  bool is_continuous = true;
};

// A replica is continuous if it has run since the generation began. Only a restarted one can have
// an old disk, and a damaged one never counts.
//
//   Replies of a group                              Decision
//   one or more continuous                          use the minimum of those
//   restarted: every replica that is not damaged    use the group's maximum, if a majority
//   restarted: a majority, and the others are gone  wait briefly, then use the group's maximum
//   restarted: a majority                           wait long, then use the group's maximum
//   restarted: a minority                           wait, unless an operator allows it
//   none                                            wait
//
// The recovery version is the minimum over the groups, and never below a known committed version.
// If an operator allows a group to end below one, the recovery version is that committed version.
// Fails with unavailable and a message that names what is missing.
Result<RecoveryPoint> choose_recovery_point(const std::vector<FencedGroup>& groups,
                                            const RecoveryConditions& conditions);

}  // namespace cirrus::controller
