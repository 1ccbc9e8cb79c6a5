#pragma once

#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/node_health_table.h"

namespace cirrus::distributor {

// Decides for which team members the logs retain their stream. A member that has been unhealthy
// for its hold timeout is released if a majority of copies remains, and its retention begins anew
// when it is healthy again or has restarted. As metadata changes, these are ordered with every
// deletion of a copy.
Changes plan_retention_changes(const Metadata& metadata, const NodeHealthTable& health_table,
                               bool is_log_space_low);

}  // namespace cirrus::distributor
