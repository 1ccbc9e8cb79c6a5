#include "protocol/sequencer_messages.h"
#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {
namespace {

// The shards of one team's tenants, and another team to move them to.
struct Move {
  Team source;
  Team destination;
  std::vector<KeyRange> ranges;
};

bool has_only_ready_members(const Team& team) {
  return std::ranges::all_of(team.members, &TeamMember::is_ready);
}

std::optional<Move> draw_move(FaultContext& context) {
  constexpr size_t kMaxRangeCount = 8;
  const Metadata& metadata = *context.snapshot.metadata;
  std::vector<Team> teams;
  for (const auto& [id, team] : metadata.get_teams()) {
    if (has_only_ready_members(team)) teams.push_back(team);
  }
  if (teams.size() < 2) return std::nullopt;
  context.random.shuffle(teams);
  Move move{teams[0], teams[1]};
  for (const auto shard : metadata.get_shards()) {
    const KeyRange range = shard.get_range();
    const bool has_tenant = std::ranges::any_of(metadata.get_tenant_names(), [&](const auto& name) {
      return !range.intersect(get_tenant_range(name.second)).is_empty();
    });
    if (has_tenant && shard.value == Shard{move.source.id}) move.ranges.push_back(range);
  }
  if (move.ranges.empty()) return std::nullopt;
  context.random.shuffle(move.ranges);
  move.ranges.resize(std::min(move.ranges.size(), kMaxRangeCount));
  return move;
}

// Changes the ranges of `move` from `old_state` to `new_state`, as a deposed distributor might.
// The running distributor completes the moves that this begins.
void assign_shards(FaultContext& context, const Move& move, Shard old_state, Shard new_state) {
  const ClusterSnapshot snapshot = context.cluster.inspect_with_metadata();
  if (!snapshot.metadata.has_value()) return;
  if (snapshot.metadata->find_team(move.destination.id) == nullptr) return;
  MetadataDelta delta{snapshot.metadata->get_version()};
  for (const KeyRange& range : move.ranges) {
    const auto shard = snapshot.metadata->get_shards().find(range.begin);
    if (shard.get_range() != range || shard.value != old_state) continue;
    delta.changes.emplace_back(AssignShard{range, new_state});
  }
  if (delta.changes.empty()) return;
  auto call = context.cluster.get_transport().call(
      snapshot.view->transaction_roles.sequencer.get_endpoint(), ProposeDeltaRequest{delta});
  context.world.try_run(context.cluster.get_client(),
                        make_task<Result<ProposeDeltaReply>>(std::move(call)), 1s);
}

void begin_move(FaultContext& context, const Move& move) {
  assign_shards(context, move, {move.source.id}, {move.source.id, move.destination.id});
}

ProcessList get_members(FaultContext& context, const Team& team) {
  ProcessList members;
  for (const TeamMember& member : team.members) {
    members.push_back(&context.cluster.get_process(member.node.address));
  }
  return members;
}

// Holds the pages of a move back while it is cancelled and begun again.
bool repeat_cancelled_move(FaultContext& context, Violations& /*violations*/) {
  const std::optional<Move> move = draw_move(context);
  if (!move.has_value()) return false;
  SimulatedNetwork& network = context.world.get_network();
  context.aim_fault(ProtocolStep::page_requested, 1s, [&](Process& fetcher) {
    network.partition_one_way(get_members(context, move->source), {&fetcher});
  });
  begin_move(context, *move);
  context.world.run_for(context.random.draw_duration(20ms, 100ms));
  assign_shards(context, *move, {move->source.id, move->destination.id}, {move->source.id});
  context.world.run_for(context.random.draw_duration(100ms, 500ms));
  begin_move(context, *move);
  context.world.run_for(context.random.draw_duration(20ms, 100ms));
  network.heal();
  context.end_all_faults();
  return true;
}

// A member of the destination returns to its disk from before a completed move, and so learns that
// it owns ranges that it has yet to fetch.
bool roll_back_destination(FaultContext& context, Violations& /*violations*/) {
  const std::optional<Move> move = draw_move(context);
  if (!move.has_value()) return false;
  const ProcessList members = get_members(context, move->destination);
  Process& member = *context.random.draw_element(members);
  if (!context.budget.try_lose_data(context.get_zone(member))) return false;
  const DiskImage old_disk = member.snapshot_disk();
  begin_move(context, *move);
  const auto has_move_ended = [&] {
    const std::optional<Metadata> metadata = context.cluster.inspect_with_metadata().metadata;
    return metadata.has_value() &&
           metadata->get_shards().find(move->ranges.front().begin).value.destination == kNoTeam;
  };
  poll_snapshot(context, has_move_ended, 3s, 50ms);
  member.crash();
  member.restore_disk(old_disk);
  member.restart();
  return true;
}

constexpr auto kScripts = std::to_array<FaultScript>({
    {"repeated_move", repeat_cancelled_move},
    {"old_disk_after_move", roll_back_destination},
});

}  // namespace

std::span<const FaultScript> get_storage_scripts() { return kScripts; }

}  // namespace cirrus::simulator
