#pragma once

// Chooses the version at which a generation ends, from the replies of its fenced logs.

#include <limits>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/log_messages.h"
#include "protocol/zone_label.h"

namespace cirrus::controller {

struct FencedReplica {
  RoleInstance instance;
  std::optional<FenceReply> reply;
  std::optional<Error> error;  // Of the last request, while there is no reply.
  // An idle log on a hung disk can answer the fence, but cannot supply the tail.
  bool has_hung_disk = false;
  bool has_failed_as_source = false;  // See TailSourceFailures.
  // Whether the log's node runs, but has yet to scan its disk.
  bool is_opening = false;
  // Whether the log's machine may have resumed from a snapshot of its memory. Its process cannot
  // tell.
  bool may_have_resumed = false;
  bool is_abandoned = false;  // See LogGroup::abandoned_replicas.
};

using FencedGroup = std::vector<FencedReplica>;

// What the running processes show about the failure that ended a generation.
struct ZoneEvidence {
  ZoneSet witness_zones;    // Each has a process that has kept running.
  ZoneSet restarted_zones;  // Each has a process that has restarted on a used disk.
};

// Returns the continuous replica of `group` if the group has several replicas and exactly one of
// them is continuous, or else null.
const FencedReplica* find_sole_continuous_replica(const FencedGroup& group);

// Whether `group` has a sole continuous replica, and no process of another zone has kept running.
bool lacks_witness(const FencedGroup& group, const ZoneEvidence& evidence);

// Sets `may_have_resumed` of the sole continuous replica, unless one of these confirms it:
//
// - A process of another zone has kept running, and so reports any later commit that it has seen.
// - A second replica has answered undamaged, and only zones of the other replicas have restarted.
//   That answer is not required if an operator has abandoned all other replicas.
void mark_unconfirmed_replica(FencedGroup& group, const ZoneEvidence& evidence);

struct RecoveryConditions {
  // A version that is known to be committed: at least the generation's start version.
  Version known_committed_version = 0;
  // Whether the short wait for further replicas has ended.
  bool has_restart_wait_ended = false;
  // Set by an operator: one restarted replica stands for its group, even if it lacks versions that
  // are known to be committed.
  bool may_use_minority = false;
  // By group index, the version that the restarted replicas must reach nevertheless.
  std::map<size_t, Version> forced_versions;
  // Set by an operator: a group needs no undamaged replica. Nor does one whose forced version is 0.
  bool may_omit_groups = false;
  // By group index, the last version that the group has delivered to a storage node.
  std::map<size_t, Version> applied_versions;
};

struct RecoveryPoint {
  Version begin_version = 0;
  Version recovery_version = 0;
  std::vector<TailSource> tail_sources;
  // By group index, the last version of each group that ends below begin_version.
  std::map<size_t, Version> last_surviving_versions;
  // The indexes of the groups without an undamaged replica. The recovery then copies no tail.
  std::vector<size_t> omitted_groups;
  // The indexes of the groups whose replicas have all answered, undamaged.
  std::vector<size_t> complete_groups;
  // The last version that each group can supply.
  std::vector<Version> group_versions;
  // Whether every group has a continuous replica, which rules out old disks.
  bool is_continuous = true;
  std::vector<rpc::ServiceId> unproven_logs;  // See Timeline.
  // A continuous replica proves that no later version was acknowledged.
  Version max_acknowledged_version = std::numeric_limits<Version>::max();
  // Whether a group is omitted, or ends below a version that is committed or that an absent or
  // damaged replica may have acknowledged after delivering it to a storage node.
  bool may_lack_commits = false;
  bool has_intact_replicas = true;    // Whether each group has an undamaged replica.
  bool has_intact_majorities = true;  // Whether most replicas of each group are undamaged.
};

// A replica is continuous if it has run since the generation began and nothing suggests that it has
// resumed from a snapshot. Any other counts as restarted. A damaged one is present, but supplies no
// version.
//
//   Replies of a group                              Decision
//   one or more continuous                          use the maximum of the working replicas
//   none continuous, and a node is opening its log  wait
//   restarted: all, and a majority is undamaged     use the group's maximum
//   the same, but a damaged one has seen more       wait, unless an operator allows it
//   restarted: fewer, or a majority is damaged      wait, unless an operator allows it
//   none that is undamaged                          wait, unless an operator omits the group
//
// For an operator, the readable prefix of a damaged replica counts as a restarted replica.
// The recovery version is the minimum over the groups, and never below a known committed version.
// If an operator allows a group to end below one, its storage nodes stand for that group.
// Fails with unavailable and a message that names what is missing.
Result<RecoveryPoint> choose_recovery_point(std::vector<FencedGroup> groups,
                                            const RecoveryConditions& conditions);

}  // namespace cirrus::controller
