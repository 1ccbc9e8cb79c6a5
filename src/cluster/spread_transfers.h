#pragma once

// The transfers that would spread a team over the availability zones, and that fit on the disks.

#include "cluster/disk_space_table.h"

namespace cirrus {

// Whether `spare` would lower the skew of `members`, and can hold their copy.
bool can_spread_team(const DiskSpaceTable& space, NodeSpan members, const NodeInfo& spare);

// The evacuation of `donor`, after which can_spread_team() holds for one of its nodes and
// `receiver`.
struct Dissolution {
  TeamId donor = kNoTeam;
  TeamId receiver = kNoTeam;
  // How much `receiver` may grow until that node no longer holds its copy.
  int64_t receiver_room = 0;
  // Whether the node holds it already, so that it need not first delete any rows.
  bool is_node_ready = false;
};

// Returns one element for each possible donor, the best first.
std::vector<Dissolution> list_dissolutions(const TeamNodes& teams, const DonorSearch& search,
                                           const DiskSpaceTable& space);

// The receivers of a dissolution need this multiple of its bytes, so that no error of an estimate
// interrupts it.
inline constexpr double kDissolutionRoomFactor = 1.5;

// Whether the other teams have room for the `donor_bytes` that have yet to leave the donor.
bool can_absorb_donor(const TeamNodes& teams, const Dissolution& dissolution, int64_t donor_bytes,
                      DiskSpaceTable space);

}  // namespace cirrus
