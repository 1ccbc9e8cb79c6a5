#include "protocol/sequencer_messages.h"
#include "roles/distributor/distributor.h"
#include "roles/storage/storage_options.h"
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

// Large writes shrink the sources' read windows below the delay of the destination's requests.
bool move_without_memory(FaultContext& context, Violations& violations) {
  constexpr int kWriteCount = 80;
  const std::optional<Move> move = draw_move(context);
  if (!move.has_value()) return false;
  ScriptClient client(context, "writer", {});
  const Bytes value = context.random.draw_bytes(6 * kKibibyte);
  for (const Process* sender : get_members(context, move->destination)) {
    for (const Process* receiver : get_members(context, move->source)) {
      context.world.get_network().delay_traffic(*sender, *receiver, 100ms);
    }
  }
  for (int count = 0; count < kWriteCount; ++count) {
    if (count == 2) begin_move(context, *move);
    violations.add_if_error("a write", client.write_rows(0, 12, value));
    context.world.run_for(20ms);
  }
  context.world.get_network().heal();
  return true;
}

// Pauses two members of a team until the script ends, and returns the team.
std::optional<TeamId> try_pause_two_members(FaultContext& context) {
  const auto& [id, team] = context.random.draw_element(context.snapshot.metadata->get_teams());
  ProcessList members = get_members(context, team);
  std::erase_if(members, [&](const Process* node) { return !is_storage_only(context, *node); });
  if (members.size() < 2) return std::nullopt;
  for (Process* node : std::span(members).first(2)) {
    node->pause();
    context.end_fault_after(kScriptTimeout, [node] { node->resume(); });
  }
  return id;
}

// Keeps the free space of a log's disk between the limits at which the logs spill the streams of
// absent teams, and at which they pause writes.
void run_with_short_log_space(FaultContext& context, Duration duration) {
  constexpr uint64_t kLogSizeFactor = 5;
  const ProcessList logs = context.find_roles(RoleKind::log);
  Process& log = *context.random.draw_element(logs);
  DiskDevice& device = log.get_device();
  const auto limit_capacity = [&] {
    uint64_t log_bytes = 0;
    for (const auto& [id, report] : context.snapshot.reports) {
      if (report.node.address != log.get_address()) continue;
      for (const RoleHealth& role : report.roles) log_bytes += role.reclaimable_bytes;
    }
    // The reserve is a tenth of the capacity.
    device.capacity_bytes = (device.image.get_used_bytes() + kLogSizeFactor * log_bytes) * 10 / 9;
    return false;
  };
  FileContent& filler = (*device.image.create("filler", false))->content;
  filler.resize(96 * kMebibyte);
  filler.sync();
  poll_snapshot(context, limit_capacity, duration, 100ms);
  device.capacity_bytes = DiskDevice::kDefaultCapacityBytes;
  device.image.remove("filler");
}

// The logs must keep what two members of a team lack, for longer than they wait for one.
bool pause_two_members(FaultContext& context, Violations& /*violations*/) {
  if (!try_pause_two_members(context).has_value()) return false;
  context.world.run_for(context.cluster.get_options().roles.distributor->trim_hold_timeout + 2s);
  if (context.random.draw_boolean()) run_with_short_log_space(context, 8s);
  return true;
}

// A spare lets the logs be trimmed past both members. They resume their streams without a gap, but
// the spare's copy must stay until their disks have caught up.
bool resume_released_members(FaultContext& context, Violations& /*violations*/) {
  const std::optional<TeamId> team_id = try_pause_two_members(context);
  if (!team_id.has_value()) return false;
  const auto has_released_member = [&] {
    const std::optional<Metadata> metadata = context.cluster.inspect_with_metadata().metadata;
    const Team* team = metadata.has_value() ? metadata->find_team(*team_id) : nullptr;
    if (team == nullptr) return false;
    // With two new copies, the team would remove both members instead.
    if (team->members.size() == 5) {
      get_members(context, *team).back()->stall_disk(3s);
    }
    return std::ranges::any_of(team->members, &TeamMember::is_released);
  };
  poll_snapshot(context, has_released_member, 20s, 100ms);
  context.world.run_for(1s);
  for (Process* node : context.get_nodes()) {
    if (!node->is_paused()) continue;
    node->stall_disk(1s);
    node->resume();
  }
  context.world.run_for(2s);
  return true;
}

// The sender hears nothing of the failure, and must still release the logs.
bool lose_checkpoint_receiver(FaultContext& context, Violations& violations) {
  if (context.budget.has_damage()) return false;
  ScriptClient client(context, "writer", {});
  violations.add_if_error("a write",
                          client.write_rows(0, 40, context.random.draw_bytes(4 * kKibibyte)));
  const Result<ProcessList> replicas = client.find_replicas();
  if (!replicas.is_ok()) return true;
  context.world.run_for(2s);
  context.cluster.add_machine(context.cluster.get_machine(*replicas->front()).layout);
  const auto is_lost = std::make_shared<bool>(false);
  context.aim_fault(ProtocolStep::checkpoint_requested, 5s, [&context, is_lost](Process& receiver) {
    context.end_fault_after(1us, [&context, &receiver, is_lost] {
      const Machine& machine = context.cluster.get_machine(receiver);
      *is_lost = context.budget.try_lose_data(machine.zone);
      if (*is_lost) context.destroy_machine(machine);
    });
  });
  const std::vector<NodeId> ids = get_node_ids(context, {replicas->front()});
  configure_cluster(context, violations, {.nodes_to_drain = ids});
  context.world.run_until([&] { return *is_lost; }, 5s);
  configure_cluster(context, violations, {.nodes_to_undrain = ids});
  context.provoke_recovery();
  return true;
}

// A member stays down for longer than the failure timeout, and must stay in its team.
bool reboot_in_maintenance(FaultContext& context, Violations& violations) {
  const Team team = context.random.draw_element(context.snapshot.metadata->get_teams()).second;
  const NodeInfo node = context.random.draw_element(team.members).node;
  Process& process = context.cluster.get_process(node.address);
  if (!is_storage_only(context, process)) return false;
  const Maintenance maintenance{node.zone, std::numeric_limits<Version>::max() / 2};
  configure_cluster(context, violations, {.maintenance = maintenance});
  process.lose_power();
  context.world.run_for(context.cluster.get_options().roles.distributor->failure_timeout + 8s);
  const std::optional<Metadata> metadata = context.cluster.inspect_with_metadata().metadata;
  if (metadata.has_value() && metadata->find_team_of_node(node.id) == nullptr) {
    violations.add("{} was replaced during the maintenance of its zone", process.get_name());
  }
  process.restart();
  configure_cluster(context, violations, {.maintenance = Maintenance()});
  return true;
}

bool has_two_teams(const ClusterOptions& options) {
  const ClusterConfiguration& configuration = options.configuration;
  return configuration.replica_count == 3 &&
         options.machines.size() >=
             2 * configuration.replica_count + configuration.spare_storage_count;
}

bool has_two_teams_with_little_memory(const ClusterOptions& options) {
  return has_two_teams(options) && has_storage_only_nodes(options) &&
         options.roles.storage->memory_bytes <= 256 * kKibibyte;
}

bool has_short_trim_hold(const ClusterOptions& options) {
  return has_storage_only_nodes(options) && options.roles.distributor->trim_hold_timeout <= 5s;
}

bool has_one_spare_and_short_trim_hold(const ClusterOptions& options) {
  return has_short_trim_hold(options) && options.configuration.spare_storage_count == 1 &&
         !options.machines.front().front().storage;
}

bool has_small_stream_window(const ClusterOptions& options) {
  return options.coordinator_count == 5 && has_short_read_window(options) &&
         options.transport.stream_window_bytes <= 64 * kKibibyte &&
         options.roles.storage->checkpoint_chunk_bytes <= 64 * kKibibyte;
}

constexpr auto kScripts = std::to_array<FaultScript>({
    {"repeated_move", repeat_cancelled_move, has_two_teams},
    {"old_disk_after_move", roll_back_destination, has_two_teams},
    {"move_without_memory", move_without_memory, has_two_teams_with_little_memory},
    {"two_members_paused", pause_two_members, has_short_trim_hold},
    {"released_members_resume", resume_released_members, has_one_spare_and_short_trim_hold},
    {"reboot_in_maintenance", reboot_in_maintenance, has_short_trim_hold, true},
    {"lost_checkpoint_receiver", lose_checkpoint_receiver, has_small_stream_window},
});

}  // namespace

std::span<const FaultScript> get_storage_scripts() { return kScripts; }

}  // namespace cirrus::simulator
