#pragma once

#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/node_health_table.h"

namespace cirrus::distributor {

// Decides for which team members the logs retain their stream. If a majority of copies remains, a
// member is released once it has been unhealthy for its hold timeout, or once it trails that
// majority while the logs are short of space. Its retention begins anew when neither holds, or when
// it has restarted. As metadata changes, these are ordered with every deletion of a copy.
Changes plan_retention_changes(const Metadata& metadata, const NodeHealthTable& health_table,
                               bool is_log_space_low, int64_t service_seconds);

}  // namespace cirrus::distributor
