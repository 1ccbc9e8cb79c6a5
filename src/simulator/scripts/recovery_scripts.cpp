#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {
namespace {

// Two old disks exceed the budget, but the running controller has heard from storage nodes which
// versions are committed, and so must wait for the third log.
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
  context.world.run_for(2500ms);
  logs[2]->resume();
  return true;
}

// Leaves a log's disk low on space, but never full.
bool fill_log_disk(FaultContext& context, Violations& violations) {
  constexpr uint64_t kFreeBytes = 8 * kMebibyte;
  const ProcessList logs = context.find_roles(RoleKind::log);
  Process& log = *context.random.draw_element(logs);
  context.cluster.add_machine(context.cluster.get_machine(log).layout);
  DiskDevice& device = log.get_device();
  FileContent& ballast = (*device.image.create("ballast", false))->content;
  ballast.resize(12 * kFreeBytes);
  ballast.sync();
  device.capacity_bytes = device.image.get_used_bytes() + kFreeBytes;
  context.processes_with_disk_faults.insert(log.get_name());
  if (!poll_snapshot(context, [&] { return !has_any_role(context, log, {RoleKind::log}); }, 30s)) {
    violations.add("liveness: a log stays on {}, whose disk is low on space", log.get_name());
  }
  device.capacity_bytes = DiskDevice::kDefaultCapacityBytes;
  device.image.remove("ballast");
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

bool has_separate_logs(const ClusterOptions& options) {
  return options.configuration.replica_count == 3 && options.machines.front().size() == 3 &&
         options.limits.read_window > kVersionsPerSecond;
}

bool has_logs_without_storage(const ClusterOptions& options) {
  return !options.machines.front().front().storage;
}

constexpr auto kScripts = std::to_array<FaultScript>({
    {"two_old_logs", roll_back_two_logs, has_separate_logs},
    {"low_log_space", fill_log_disk, has_logs_without_storage},
    {"controller_clock_jump", advance_controller_clock},
});

}  // namespace

std::span<const FaultScript> get_recovery_scripts() { return kScripts; }

}  // namespace cirrus::simulator
