#include "roles/controller/controller.h"
#include "simulator/faults/memory_snapshot.h"
#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {
namespace {

// Two old disks exceed the budget, but the recovery must wait for the third log, for longer than
// any of its timeouts.
bool roll_back_two_logs(FaultContext& context, Violations& /*violations*/) {
  const GenerationId generation = get_generation_id(context);
  ProcessList logs = context.find_roles(RoleKind::log);
  logs.resize(3);
  context.random.shuffle(logs);
  const auto has_other_state = [&](const Process* log) {
    return has_any_role(context, *log,
                        {RoleKind::coordinator, RoleKind::controller, RoleKind::storage});
  };
  if (context.budget.has_damage() || std::ranges::any_of(logs, has_other_state)) return false;
  const std::array old_disks = {logs[0]->snapshot_disk(), logs[1]->snapshot_disk()};
  context.world.run_for(context.random.draw_duration(700ms, 900ms));
  context.snapshot = context.cluster.inspect();
  if (get_generation_id(context) != generation || std::ranges::any_of(logs, has_other_state)) {
    return true;
  }
  logs[2]->pause();
  for (size_t index = 0; index < old_disks.size(); ++index) {
    logs[index]->crash();
    logs[index]->restore_disk(old_disks.at(index));
    logs[index]->restart();
  }
  context.world.run_for(2500ms +
                        8 * context.cluster.get_options().roles.controller->restarted_log_wait);
  logs[2]->resume();
  return true;
}

// A log resumes from a snapshot that lacks at least one acknowledged commit. Either the commit
// proxies and the sequencer crash too, so that only the other logs hold that commit, or up to two
// other logs pause, so that only those roles may know of it.
bool resume_log_from_snapshot(FaultContext& context, Violations& violations) {
  Random& random = context.random;
  ScriptClient client(context, "committer", context.cluster.get_options().database);
  violations.add_if_error("the commit before the snapshot", client.increment_counter());
  context.snapshot = context.cluster.inspect();
  const Generation generation = context.snapshot.view->get_generation();
  std::vector<RoleInstance> logs = random.draw_element(generation.log_groups).replicas;
  random.shuffle(logs);
  Process& resumed_node = context.cluster.get_process(logs[0].node.address);
  if (context.budget.has_damage() || !context.budget.try_lose_data(logs[0].node.zone)) return false;

  const MemorySnapshot snapshot(resumed_node);
  if (random.draw_boolean(0.3)) context.world.run_for(random.draw_duration({}, 2s));
  violations.add_if_error("the commit after the snapshot", client.increment_counter());

  const auto has_commit_role = [&](const Process& node) {
    return has_any_role(context, node, {RoleKind::sequencer, RoleKind::commit_proxy});
  };
  const auto has_witness_role = [&](const RoleInstance& log) {
    const Process& node = context.cluster.get_process(log.node.address);
    return has_commit_role(node) || has_any_role(context, node, {RoleKind::read_version_proxy});
  };
  const size_t paused_count =
      random.draw_below(std::ranges::any_of(logs, has_witness_role) ? 2 : 3);
  for (const RoleInstance& log : std::span(logs).subspan(1, paused_count)) {
    Process& node = context.cluster.get_process(log.node.address);
    node.pause();
    context.end_fault_after(kScriptTimeout, [&node] { node.resume(); });
  }
  for (Process* node : context.get_nodes()) {
    if (paused_count > 0 || node == &resumed_node || !has_commit_role(*node)) continue;
    if (context.budget.try_restart({context.get_zone(*node)})) node->restart();
  }
  snapshot.resume_log(*context.cluster.get_options().tap, logs[0].service);
  context.world.run_for(3s);
  context.end_all_faults();
  const Result<uint64_t> count = client.read_counter();
  if (count.has_error(ErrorCode::timed_out) && context.budget.may_need_operator()) return true;
  violations.add_if_error("the read after a log has resumed", count.to_status());
  if (count.is_ok() && *count != 2) {
    violations.add("durability: a resumed log has left {} of 2 acknowledged increments", *count);
  }
  return true;
}

// Leaves a log's disk low on space, but never full.
bool fill_log_disk(FaultContext& context, Violations& violations) {
  constexpr uint64_t kFreeBytes = 8 * kMebibyte;
  const ProcessList logs = context.find_roles(RoleKind::log);
  Process& log = *context.random.draw_element(logs);
  context.cluster.add_machine(context.cluster.get_machine(log).layout);
  DiskDevice& device = log.get_device();
  FileContent& filler = (*device.image.create("filler", false))->content;
  filler.resize(12 * kFreeBytes);
  filler.sync();
  const auto has_log_moved = [&] {
    // With a fixed capacity, a trim or the deletion of an old log could end the shortage.
    device.capacity_bytes = device.image.get_used_bytes() + kFreeBytes;
    return !has_any_role(context, log, {RoleKind::log});
  };
  if (!poll_snapshot(context, has_log_moved, 30s)) {
    violations.add("liveness: a log stays on {}, whose disk is low on space", log.get_name());
  }
  device.capacity_bytes = DiskDevice::kDefaultCapacityBytes;
  device.image.remove("filler");
  return true;
}

// To the controller, a jump of its clock looks like its own pause.
bool advance_controller_clock(FaultContext& context, Violations& violations) {
  // Shorter than an election lease, and longer than three ticks of the controller.
  constexpr Duration kJump = 400ms;
  Process& controller = context.cluster.get_process(context.snapshot.view->controller);
  const auto list_nodes = [&] {
    auto call = context.cluster.get_transport().call({controller.get_address(), kControllerService},
                                                     ListNodesRequest{});
    const auto reply = context.cluster.run(make_task<Result<ListNodesReply>>(std::move(call)));
    return reply.is_ok() ? reply->nodes : std::vector<NodeStatus>();
  };
  const Duration start_time = context.world.get_time();
  std::map<NodeId, Duration> silences;
  for (const NodeStatus& node : list_nodes()) silences[node.report.node.id] = node.silence;
  controller.advance_clock(kJump);
  for (const NodeStatus& node : list_nodes()) {
    const auto silence = silences.find(node.report.node.id);
    if (silence == silences.end() || context.world.get_time() - start_time > 50ms) continue;
    if (node.silence - silence->second >= kJump) {
      violations.add("the controller counts a jump of its clock as silence of {}",
                     node.report.node.address.host);
    }
  }
  return true;
}

// A storage node must find the one live log of an ended generation, although each of the following
// generations is shorter than that search.
bool repeat_recoveries(FaultContext& context, Violations& violations) {
  constexpr int kRecoveryCount = 50;
  const ProcessList storage_nodes = context.find_roles(RoleKind::storage);
  Process& reader = *context.random.draw_element(storage_nodes);
  if (!is_storage_only(context, reader) || context.budget.has_damage()) return false;
  const NodeId reader_id = get_node_ids(context, {&reader}).at(0);
  const TeamId team = context.snapshot.reports.at(reader_id).storage->team;
  const Generation generation = context.snapshot.view->get_generation();
  std::vector<RoleInstance> logs = generation.log_groups[generation.get_group_index(team)].replicas;
  context.random.shuffle(logs);
  reader.pause();
  context.world.run_for(400ms);
  for (const RoleInstance& log : std::span(logs).first(2)) {
    Process& node = context.cluster.get_process(log.node.address);
    node.pause();
    context.end_fault_after(kScriptTimeout, [&node] { node.resume(); });
  }
  poll_snapshot(context, [&] { return get_generation_id(context) > generation.id; }, 10s);
  const Version end_version = context.snapshot.view->get_generation().begin_version;
  reader.resume();
  for (int count = 0; count < kRecoveryCount; ++count) {
    context.provoke_recovery();
    context.world.run_for(80ms);
    context.snapshot = context.cluster.inspect();
    const auto report = context.snapshot.reports.find(reader_id);
    if (report == context.snapshot.reports.end()) return true;
    const StorageProgress progress = report->second.storage.value_or(StorageProgress{});
    if (!progress.has_complete_copy || progress.applied_version >= end_version) return true;
  }
  violations.add("liveness: {} does not finish reading generation {} during {} recoveries",
                 reader.get_name(), generation.id, kRecoveryCount);
  return true;
}

bool has_separate_logs(const ClusterOptions& options) {
  return options.configuration.replica_count == 3 && options.machines.front().size() == 3 &&
         options.limits.read_window > kVersionsPerSecond;
}

bool tolerates_two_failures(const ClusterOptions& options) {
  return options.configuration.replica_count == 3 && options.coordinator_count == 5;
}

bool has_logs_without_storage(const ClusterOptions& options) {
  return !options.machines.front().front().storage;
}

constexpr auto kScripts = std::to_array<FaultScript>({
    {"two_old_logs", roll_back_two_logs, has_separate_logs},
    {"resumed_log", resume_log_from_snapshot, tolerates_two_failures},
    {"low_log_space", fill_log_disk, has_logs_without_storage},
    {"repeated_recoveries", repeat_recoveries, has_storage_only_nodes},
    {"controller_clock_jump", advance_controller_clock},
});

}  // namespace

std::span<const FaultScript> get_recovery_scripts() { return kScripts; }

}  // namespace cirrus::simulator
