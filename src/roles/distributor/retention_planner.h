#pragma once

#include "roles/distributor/metadata_editor.h"
#include "roles/distributor/node_census.h"

namespace cirrus::distributor {

// Decides for which team members the logs retain their stream. A member that has been unhealthy
// for `hold_timeout` is released if a majority of copies remains, and its retention begins anew
// when it is healthy again or has restarted. As metadata changes, these are ordered with every
// deletion of a copy.
Changes plan_retention_changes(const Metadata& metadata, const NodeCensus& census,
                               Duration hold_timeout);

// Lets storage nodes delete the ranges that they have kept for a salvage, once none can be needed.
Changes plan_purge(const Metadata& metadata, const NodeCensus& census, const History& history);

// Until that purge, removes the moves out of teams without a copy. They could not complete, and
// their destinations would delete the rows that they have kept of those ranges.
Changes remove_sourceless_moves(Changes changes, const Metadata& metadata, const NodeCensus& census,
                                const History& history);

}  // namespace cirrus::distributor
