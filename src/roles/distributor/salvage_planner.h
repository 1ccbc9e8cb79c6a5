#pragma once

// After a forced recovery, the metadata and the storage nodes' copies may be of different versions.
// These functions decide how to make them agree, keeping the newest copy of each range.

#include <map>
#include <set>

#include "protocol/salvage_messages.h"
#include "roles/distributor/metadata_editor.h"

namespace cirrus::distributor {

struct SurveyedCopy {
  TeamMember holder;
  CopyDescription description;
};

// The storage nodes that have answered.
using CopySurvey = std::map<NodeId, SurveyedCopy>;

// Returns the teams whose streams no copy follows. A team of which nothing is known is left alone,
// because its members may return.
std::set<TeamId> find_teams_to_abandon(const Metadata& metadata, const CopySurvey& survey);

// Returns the nodes that follow their streams, but must stop because their copies are incomplete,
// contradict the metadata, are older than a stranded copy, or hold a range of an abandoned team.
std::set<NodeId> find_copies_to_strand(const Metadata& metadata, const History& history,
                                       const CopySurvey& survey);

struct SalvagePlan {
  Changes changes;
  std::vector<KeyRange> lost_ranges;  // No copy holds them, so they become empty.
};

// Gives each range of an abandoned team to its newest stranded copy, which seeds a new team. A
// tenant that only storage nodes know gets the name `recovered-<id>`.
// Requires: find_copies_to_strand() returns nothing.
SalvagePlan plan_salvage(const Metadata& metadata, const History& history, const CopySurvey& survey,
                         TeamId next_team_id);

}  // namespace cirrus::distributor
