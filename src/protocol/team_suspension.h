#pragma once

#include <algorithm>
#include <vector>

#include "protocol/identifiers.h"

namespace cirrus {

struct LastWritableGeneration {
  TeamId team = kNoTeam;
  GenerationId generation = 0;
  // Random if the team was suspended while `generation` ran, which can happen repeatedly.
  // Otherwise 0.
  uint64_t suspension_id = 0;
  CIRRUS_STORED_FIELDS((1, team), (2, generation), (3, suspension_id));

  friend bool operator==(const LastWritableGeneration&, const LastWritableGeneration&) = default;
};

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
  // The last generation in which a suspended team could take commits. The default applies to the
  // teams without an entry.
  std::vector<LastWritableGeneration> last_writable_generations;  // Sorted by team.
  GenerationId default_last_writable_generation = 0;
  CIRRUS_STORED_FIELDS((1, generation), (2, version), (3, includes_all_teams), (4, teams),
                       (5, last_writable_generations), (6, default_last_writable_generation));

  bool includes_team(TeamId team) const {
    return includes_all_teams || std::ranges::binary_search(teams, team);
  }

  // Requires: includes_team(team).
  LastWritableGeneration get_last_writable_generation(TeamId team) const {
    const auto entry = std::ranges::lower_bound(last_writable_generations, team, {},
                                                &LastWritableGeneration::team);
    const bool has_entry = entry != last_writable_generations.end() && entry->team == team;
    return has_entry ? *entry : LastWritableGeneration{team, default_last_writable_generation};
  }

  friend bool operator==(const TeamSuspension&, const TeamSuspension&) = default;
};

}  // namespace cirrus
