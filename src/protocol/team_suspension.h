#pragma once

#include <algorithm>
#include <vector>

#include "protocol/identifiers.h"

namespace cirrus {

// The teams that take no commits, because no member is known to apply them. A salvage would
// abandon such a team, and with it every commit in its stream.
struct TeamSuspension {
  // It holds in this generation only, because a controller of release 0.2.0 would never end it.
  GenerationId generation = 0;
  // A team resumes once a member with a complete copy has followed its stream to this version.
  Version version = 0;
  // Set until the controller has read the teams from the metadata.
  bool includes_all_teams = false;
  std::vector<TeamId> teams;  // Sorted.
  CIRRUS_STORED_FIELDS((1, generation), (2, version), (3, includes_all_teams), (4, teams));

  bool includes_team(TeamId team) const {
    return includes_all_teams || std::ranges::binary_search(teams, team);
  }

  friend bool operator==(const TeamSuspension&, const TeamSuspension&) = default;
};

}  // namespace cirrus
