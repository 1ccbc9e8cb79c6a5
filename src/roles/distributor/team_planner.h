#pragma once

#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/node_health_table.h"

namespace cirrus::distributor {

// The first unused ones; see id_allocation.h.
struct NextIds {
  TeamId team_id = kNoTeam;
  uint64_t tenant_number = 0;
};

// Returns the changes that form teams from free nodes, add spares to teams that lack a member or
// could spread better, and remove members whose replacements are durable. On a new cluster they
// also divide the key space among the first teams and create the default tenant.
Changes plan_team_changes(const Metadata& metadata, const NodeHealthTable& health_table,
                          NextIds next_ids, Random& random);

}  // namespace cirrus::distributor
