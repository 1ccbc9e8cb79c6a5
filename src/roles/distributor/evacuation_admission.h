#pragma once

#include "roles/distributor/team_load.h"

namespace cirrus::distributor {

// Sets `evacuation_purpose` and `transfer_destination` of each evacuated team whose idle shards all
// fit into `space`, beside those of the other admitted teams. `running_destinations` is the result
// of find_transfer_destinations().
void admit_evacuations(TeamLoads& teams, DiskSpaceTable space,
                       const std::map<TeamId, TeamId>& running_destinations);

}  // namespace cirrus::distributor
