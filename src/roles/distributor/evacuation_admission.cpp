#include "roles/distributor/evacuation_admission.h"

#include "base/probe.h"

namespace cirrus::distributor {
namespace {

// Returns `space` with the shards of `source` on the teams that need no member transfer, or nothing
// if they do not fit. A destination may be left with room for less than one shard.
std::optional<DiskSpaceTable> place_shards(const TeamLoad& source, const TeamLoads& teams,
                                           DiskSpaceTable space, TransferPurpose purpose) {
  int64_t remaining_bytes = source.count_idle_bytes();
  int64_t max_shard_bytes = 0;
  for (const PlacedShard* shard : source.idle_shards)
    max_shard_bytes = std::max(max_shard_bytes, source.get_file_bytes(*shard));
  for (const auto& [id, team] : teams) {
    if (!source.may_send_to(team) || source.copies.needs_member_transfer_to(team.copies)) continue;
    if (space.has_room(team.nodes, remaining_bytes, purpose)) {
      space.add_incoming_bytes(team.nodes, remaining_bytes);
      return space;
    }
    if (!space.has_room(team.nodes, max_shard_bytes, purpose)) continue;
    const int64_t byte_count = space.compute_room(team.nodes, purpose) - max_shard_bytes;
    space.add_incoming_bytes(team.nodes, byte_count);
    remaining_bytes -= byte_count;
  }
  return std::nullopt;
}

// The destination stores all shards, which adds copies by itself. Its margin is worth using only if
// a member of `source` can then store a copy of the destination, so that the repair ends.
bool does_member_transfer_fit(const TeamLoad& source, const TeamLoad& destination,
                              int64_t idle_bytes, const DiskSpaceTable& space) {
  if (space.has_room(destination.nodes, idle_bytes, TransferPurpose::improvement)) return true;
  const int64_t copy_bytes = space.get_copy_bytes(destination.nodes) + idle_bytes;
  return space.has_room(destination.nodes, idle_bytes, TransferPurpose::repair) &&
         std::ranges::any_of(source.nodes, [&](const NodeInfo& node) {
           return space.has_room({&node, 1}, copy_bytes, TransferPurpose::repair);
         });
}

void admit_member_transfer(TeamLoad& source, const TeamLoads& teams, TeamId running_destination,
                           DiskSpaceTable& space) {
  const int64_t idle_bytes = source.count_idle_bytes();
  const TeamLoad* lightest = nullptr;
  for (const auto& [id, team] : teams) {
    if ((running_destination != kNoTeam && id != running_destination) ||
        !source.may_send_to(team) || !source.copies.needs_member_transfer_to(team.copies) ||
        !does_member_transfer_fit(source, team, idle_bytes, space)) {
      continue;
    }
    if (lightest == nullptr || team.load.weight < lightest->load.weight) lightest = &team;
  }
  if (lightest == nullptr) return;
  source.transfer_destination = lightest->id;
  space.add_incoming_bytes(lightest->nodes, idle_bytes);
}

}  // namespace

void admit_evacuations(TeamLoads& teams, DiskSpaceTable space,
                       const std::map<TeamId, TeamId>& running_destinations) {
  // An evacuation that has begun keeps its space, and a small one ends soonest.
  std::map<std::tuple<bool, int64_t, TeamId>, TeamLoad*> sources;
  for (auto& [id, team] : teams) {
    if (!team.is_evacuating || team.idle_shards.empty()) continue;
    sources[{!running_destinations.contains(id), team.count_idle_bytes(), id}] = &team;
  }
  for (const auto& [rank, source] : sources) {
    for (const TransferPurpose purpose : {TransferPurpose::improvement, TransferPurpose::repair}) {
      if (std::optional<DiskSpaceTable> remainder = place_shards(*source, teams, space, purpose)) {
        source->evacuation_purpose = purpose;
        space = *std::move(remainder);
        break;
      }
    }
    if (source->evacuation_purpose.has_value()) continue;
    const auto running = running_destinations.find(source->id);
    admit_member_transfer(*source, teams,
                          running == running_destinations.end() ? kNoTeam : running->second, space);
    if (source->transfer_destination == kNoTeam) CIRRUS_PROBE("an evacuation does not fit");
  }
}

}  // namespace cirrus::distributor
