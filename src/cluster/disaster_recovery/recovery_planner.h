#pragma once

// Turns the inventories of the disks into the plan of `cirruskv recover`, without I/O.
//
// Invariant: equal inventories give equal plans, and a plan with another source or another loss has
// another id.

#include <map>
#include <optional>
#include <set>

#include "cluster/disaster_recovery/moved_rows.h"
#include "cluster/disaster_recovery/salvage_losses.h"

namespace cirrus {

// What the fenced logs and the running nodes show about the end of the last generation.
struct GenerationEnd {
  Version committed_version = 0;  // The last version that any node knows to be committed.
  // The last version for which something suggests an acknowledgment by absent or old logs.
  Version suspected_version = 0;
  // Only a log that has not restarted bounds the acknowledged versions.
  Version max_acknowledged_version = 0;
  Version marked_version = 0;  // The highest commit mark, or 0 in a marked restore.
};

// Why the running logs do not continue a copy as far as the register claims.
struct StreamObstacle {
  Version version = 0;      // The last one that the copy reaches.
  bool is_trimmed = false;  // Otherwise no running log answers for the later versions.
};

struct RecoveryInventory {
  ClusterState stored_state;  // The value of the register.
  // The same after the recovery: with the logs that it gives up or reinstates, and a new
  // generation.
  ClusterState recovered_state;
  std::optional<GenerationEnd> generation_end;  // Unset while the last generation runs.
  Metadata metadata;                            // What the logs of `recovered_state` supply.
  CopyInventory copies;                         // Before they read those logs.
  std::map<NodeId, Version> applied_versions;   // They include uncommitted versions in memory.
  std::map<NodeId, StreamObstacle> obstacles;
  KnownTenants known_tenants;
  StreamScans stream_scans;
};

// Whether the plan may use the `former_copies` of the inventory's nodes.
bool may_need_former_copies(RecoveryInventory inventory);

// Returns what to read for the `stream_scans` of an otherwise complete inventory.
StreamScanPlan plan_stream_scans(RecoveryInventory inventory);

// Returns the positions from which `copy` would read each generation before the last one of
// `state`.
std::vector<Version> list_replay_positions(const ClusterState& state, const CopyDescription& copy);

// The state of the result is `accepted` if the register has a plan that accepts its required
// losses.
RecoveryPlan make_recovery_plan(RecoveryInventory inventory);

// Returns the `base_version` of a plan that is accepted in `state`.
Version find_base_version(const ClusterState& state);

// Returns the record of the acceptance of `plan` with the losses `ids`, of which it ignores the
// unlisted ones. Fails if the plan is collecting, or if a required loss is not among them.
Result<StoredRecoveryPlan> accept_recovery_plan(const RecoveryPlan& plan,
                                                const std::vector<LossId>& ids,
                                                const ClusterState& state);

// Records in `state` whether `metadata`, which is at `position`, has the result of the last plan.
// Requires: the last generation of `state` runs.
void update_plan_state(const Metadata& metadata, Version position, ClusterState& state);

}  // namespace cirrus
