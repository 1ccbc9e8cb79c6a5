#pragma once

// A view omits a log once storage has passed it, which a restore of storage from snapshots undoes.

#include "cluster/role.h"

namespace cirrus::log_role {

struct RetirementCheckState {
  // Input: the controller that knows the addresses of moved members. Only a running generation
  // updates those in the metadata.
  std::optional<Address> controller;
  // Output of each round of requests: the first team without a durable copy, or kNoTeam.
  TeamId unconfirmed_team = kNoTeam;
};

// Returns once each team has a running member with a complete copy that is durable at `version`. No
// log of the earlier versions then has the last copy of a commit. `state` must outlive the task.
Task<> wait_for_durable_copies(RoleContext context, Version version, RetirementCheckState& state);

}  // namespace cirrus::log_role
