#pragma once

// Finds the ranges that a salvage could only empty, or take from an older or abandoned copy.

#include <map>
#include <set>

#include "cluster/disaster_recovery/salvage_tenants.h"

namespace cirrus {

// The ranges of one team that no copy provably holds at the newest version.
struct TeamLoss {
  // Changes with the ranges, with the versions of their best copies, and with the newest version if
  // a log group lacks that. Otherwise it changes once the team has resumed.
  LossId id = 0;
  std::vector<std::pair<KeyRange, RangeSource>> ranges;  // In key order.
};

// The key is kNoTeam if the metadata has been reset.
using LossesByTeam = std::map<TeamId, TeamLoss>;

LossesByTeam find_losses(const SalvageSources& sources);

// Returns the ranges that find_losses() omits. They are a loss too if a version after the newest
// one of `sources` is known to be committed.
LossesByTeam find_newest_ranges(const SalvageSources& sources);

// Returns the teams that the salvage must leave unchanged: those whose loss is not accepted or
// may yet be prevented by a changing, an unscanned or an unused former copy, and those that need a
// copy of such a team.
std::set<TeamId> find_blocked_teams(const SalvageSources& sources, const LossesByTeam& losses,
                                    const std::vector<LossId>& accepted_losses);

// `former_tenants` are those of metadata that the logs have lost. The salvage removes the ones that
// neither the logs nor a copy know, so a loss affects them too.
std::vector<LossReport> describe_losses(const SalvageSources& sources, const LossesByTeam& losses,
                                        const TenantsById& former_tenants);

// Returns the loss of any commits after `kept_version`, in all ranges. `committed_version` is the
// last version that is known to be committed; the id changes with it if it is the higher one.
LossReport describe_loss_after(Version kept_version, Version committed_version);

}  // namespace cirrus
