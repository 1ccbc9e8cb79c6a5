#pragma once

// Finds the ranges that a salvage could only empty, or take from an older or abandoned copy.

#include <map>
#include <set>

#include "roles/distributor/salvage_tenants.h"

namespace cirrus::distributor {

// The ranges of one team that no copy provably holds at the newest version.
struct TeamLoss {
  // Changes with the ranges and with the versions of their best copies.
  LossId id = 0;
  std::vector<std::pair<KeyRange, RangeSource>> ranges;  // In key order.
};

// The key is kNoTeam if the metadata has been reset.
using LossesByTeam = std::map<TeamId, TeamLoss>;

LossesByTeam find_losses(const SalvageSources& sources);

// Returns the teams that the salvage must leave unchanged: those whose loss is not accepted or
// may yet be prevented by a changing copy, and those that need a copy of such a team.
std::set<TeamId> find_deferred_teams(const SalvageSources& sources, const LossesByTeam& losses,
                                     const std::vector<LossId>& accepted_losses);

LossReport describe_loss(const SalvageSources& sources, TeamId team, const TeamLoss& loss,
                         const TenantsById& tenants);

}  // namespace cirrus::distributor
