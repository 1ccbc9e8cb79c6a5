#pragma once

// A quarantined FormerCopy is the last resort of a salvage, for ranges that no other copy holds.
// A node serves one copy, so a chosen one replaces its node's own copy in the survey.

#include "cluster/disaster_recovery/salvage_sources.h"

namespace cirrus {

// Chooses former copies, newest first. One is chosen only if it holds a range without a source, and
// if other nodes supply all rows and tenants of its node's own copy at the same or a later version.
// Its other ranges count as incomplete, so the version of no range with a source changes.
void choose_former_copies(const Metadata& metadata, const ClusterState& state, CopySurvey& survey);

}  // namespace cirrus
