#include "cluster/spread_transfers.h"

namespace cirrus {
namespace {

constexpr TransferPurpose kPurpose = TransferPurpose::improvement;

}  // namespace

bool can_spread_team(const DiskSpaceTable& space, NodeSpan members, const NodeInfo& spare) {
  return find_member_to_replace(members, spare) != nullptr &&
         space.can_hold_copy(spare, members, kPurpose);
}

std::vector<Dissolution> list_dissolutions(const TeamNodes& teams, const DonorSearch& search,
                                           const DiskSpaceTable& space) {
  std::map<NodeId, int64_t> rooms;
  std::map<std::pair<size_t, TeamId>, Dissolution, std::greater<>> dissolutions_by_rank;
  for (const auto& [receiver, members] : teams) {
    if (compute_skew(members) == 0) continue;
    const int64_t member_bytes = space.estimate_member_bytes(members, kPurpose);
    for (const TeamId donor : search.list_donors(receiver)) {
      for (const NodeInfo* node : list_exchangeable_members(members, teams.at(donor))) {
        const auto [room, is_new] = rooms.try_emplace(node->id);
        if (is_new) room->second = space.compute_room({node, 1}, kPurpose);
        const Dissolution dissolution{
            .donor = donor,
            .receiver = receiver,
            .receiver_room = room->second + space.get_copy_bytes({node, 1}) - member_bytes,
            .is_node_ready = room->second >= member_bytes};
        if (dissolution.receiver_room < 0) continue;
        Dissolution& best =
            dissolutions_by_rank.try_emplace({compute_skew(teams.at(donor)), donor}, dissolution)
                .first->second;
        if (dissolution.receiver_room > best.receiver_room) best = dissolution;
      }
    }
  }
  std::vector<Dissolution> dissolutions;
  dissolutions.reserve(dissolutions_by_rank.size());
  for (const auto& [rank, dissolution] : dissolutions_by_rank) dissolutions.push_back(dissolution);
  return dissolutions;
}

bool can_absorb_donor(const TeamNodes& teams, const Dissolution& dissolution, int64_t donor_bytes,
                      DiskSpaceTable space) {
  auto remaining_bytes =
      static_cast<int64_t>(kDissolutionRoomFactor * static_cast<double>(donor_bytes));
  for (const auto& [id, members] : teams) {
    if (id == dissolution.donor || !space.has_room(members, 0, kPurpose)) continue;
    int64_t room = space.compute_room(members, kPurpose);
    if (id == dissolution.receiver) room = std::min(room, dissolution.receiver_room);
    if (room >= remaining_bytes) return true;
    space.add_incoming_bytes(members, room);
    remaining_bytes -= room;
  }
  return false;
}

}  // namespace cirrus
