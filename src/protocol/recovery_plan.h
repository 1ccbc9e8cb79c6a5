#pragma once

// What the register records of the plan of `cirruskv recover`.
//
// Invariant: no log is given up, no copy is closed and no range changes its owner before a plan is
// accepted. Afterwards, none of these steps causes a loss outside `accepted_losses`.

#include <vector>

#include "protocol/history.h"

namespace cirrus {

// A checksum of a plan's sources and losses.
using PlanId = uint32_t;

// The register has only the last two states. A write before the acceptance would give an old
// register the newest stamp, and the same disks reproduce a plan with the same id.
enum class PlanState : uint8_t {
  collecting,  // A running node has yet to complete its inventory.
  planned,     // The plan awaits the operator.
  accepted,    // The cluster takes no commit, and applies the plan while its sources are present.
  applied,     // The metadata has the result.
};

struct StoredRecoveryPlan {
  PlanState state = PlanState::accepted;
  PlanId id = 0;
  std::vector<LossId> accepted_losses;
  // The teams with a listed loss that is not accepted. The plan leaves them unchanged.
  std::vector<TeamId> blocked_teams;
  Version newest_version = 0;  // The last version that a source holds.
  // The start version of the last forced recovery that was applied before the acceptance. No
  // transaction has committed between a later forced recovery and the acceptance.
  Version base_version = 0;
  // The damaged copies that may replace themselves by their readable rows.
  std::vector<uint64_t> scan_ids;
  // Whether an accepted loss covers key ranges. Otherwise only commits after the recovery version
  // are lost, and a client that has seen none of them continues.
  bool has_range_loss = false;
  CIRRUS_STORED_FIELDS((1, state), (2, id), (3, accepted_losses), (4, blocked_teams),
                       (5, newest_version), (6, base_version), (10, scan_ids),
                       (15, has_range_loss));

  friend bool operator==(const StoredRecoveryPlan&, const StoredRecoveryPlan&) = default;
};

}  // namespace cirrus
