#include "roles/coordinator/coordinator.h"
#include "simulator/scripts/fault_script.h"

namespace cirrus::simulator {
namespace {

GenerationId get_generation_id(const FaultContext& context) {
  return context.snapshot.view.has_value() ? context.snapshot.view->get_generation().id : 0;
}

// Replaces a coordinator, and lets a write of that change reach only one remote node.
bool interrupt_coordinator_change(FaultContext& context, Violations& violations) {
  const ProcessList coordinators = context.find_roles(RoleKind::coordinator);
  if (coordinators.size() < 3) return false;
  Process& drained = *context.random.draw_element(coordinators);
  context.cluster.add_machine(context.cluster.get_machine(drained).layout);
  context.world.run_for(500ms);

  const ProtocolStep step = context.random.draw_boolean(0.25) ? ProtocolStep::preparation_sent
                                                              : ProtocolStep::joint_write_sent;
  context.aim_fault(step, kScriptTimeout, [&context, coordinators](Process& writer) {
    const Process* spared = context.random.draw_element(coordinators);
    for (const Process* node : context.get_nodes()) {
      if (node != spared) context.world.get_network().reset_connections(writer, node);
    }
    // The writer's own copy would show the value to its next claim at once.
    if (std::ranges::count(coordinators, &writer) == 0) return;
    if (!context.budget.try_restart({context.get_zone(writer)})) return;
    context.end_fault_after(1ns, [&context, &writer] { context.interrupt_power({&writer}); });
  });
  const std::vector<NodeId> ids = get_node_ids(context, {&drained});
  configure_cluster(context, violations, {.nodes_to_drain = ids});
  poll_snapshot(
      context, [&] { return !has_any_role(context, drained, {RoleKind::coordinator}); }, 5s);
  context.end_all_faults();
  configure_cluster(context, violations, {.nodes_to_undrain = ids});
  return true;
}

// Two old disks exceed the budget, but the running controller has heard from storage nodes which
// versions are committed, and so must wait for the third log.
bool roll_back_two_logs(FaultContext& context, Violations& /*violations*/) {
  ProcessList logs = context.find_roles(RoleKind::log);
  if (context.cluster.get_options().configuration.replica_count != 3) return false;
  if (context.budget.has_damage()) return false;
  logs.resize(3);
  const auto has_other_state = [&](const Process* log) {
    return has_any_role(context, *log,
                        {RoleKind::coordinator, RoleKind::controller, RoleKind::storage});
  };
  if (std::ranges::any_of(logs, has_other_state)) return false;
  const ViewId view_id = context.snapshot.view->id;
  const std::array old_disks = {logs[0]->snapshot_disk(), logs[1]->snapshot_disk()};
  context.world.run_for(context.random.draw_duration(800ms, 1200ms));
  context.snapshot = context.cluster.inspect();
  if (context.snapshot.view->id != view_id || std::ranges::any_of(logs, has_other_state)) {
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

void restore_register(Process& node, const DiskImage& source) {
  FileContent& content = node.get_device().image.find(kCoordinatorFileName)->content;
  content = source.find(kCoordinatorFileName)->content;
}

// Gives all coordinators a register that lacks the newest generation. No recovery may proceed from
// it; an operator then puts the current files back.
bool roll_back_register(FaultContext& context, Violations& violations) {
  if (context.budget.has_damage()) return false;
  const ProcessList nodes = context.get_nodes();
  const auto copy_registers = [&] {
    std::vector<DiskImage> images;
    for (Process* node : nodes) {
      images.push_back(node->get_device().image.clone_durable(kCoordinatorFileName));
    }
    return images;
  };
  const auto restart_with_registers = [&](const std::vector<DiskImage>& images) {
    for (Process* node : nodes) node->lose_power();
    for (size_t index = 0; index < nodes.size(); ++index) {
      restore_register(*nodes[index], images[index]);
      nodes[index]->restart();
    }
  };
  const std::vector<DiskImage> old_registers = copy_registers();
  const auto lacks_file = [](const DiskImage& image) { return !image.find(kCoordinatorFileName); };
  if (std::ranges::any_of(old_registers, lacks_file)) return false;
  const GenerationId old_generation = get_generation_id(context);
  const auto has_everyone_advanced = [&] {
    return context.snapshot.reports.size() == nodes.size() &&
           std::ranges::all_of(context.snapshot.reports, [&](const auto& entry) {
             return entry.second.newest_generation > old_generation;
           });
  };
  context.provoke_recovery();
  if (!poll_snapshot(context, has_everyone_advanced, 500ms, 5ms)) return true;
  // The nodes sync what they have reported.
  context.world.run_for(30ms);

  for (Process* node : nodes) node->lose_power();
  const std::vector<DiskImage> current_registers = copy_registers();
  restart_with_registers(old_registers);
  if (poll_snapshot(context, [&] { return get_generation_id(context) != 0; }, 3s)) {
    violations.add("generation {} was recovered from a register that lacks its predecessor",
                   get_generation_id(context));
  }
  restart_with_registers(current_registers);
  return true;
}

// Leaves a log's disk low on space, but never full.
bool fill_log_disk(FaultContext& context, Violations& violations) {
  constexpr uint64_t kFreeBytes = 8 * kMebibyte;
  const ProcessList logs = context.find_roles(RoleKind::log);
  Process& log = *context.random.draw_element(logs);
  if (get_capabilities(context, log).storage) return false;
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
  constexpr Duration kJump = 1500ms;
  Process& controller = context.cluster.get_process(context.snapshot.view->controller);
  const auto count_silent_nodes = [&]() -> int64_t {
    auto call = context.cluster.get_transport().call({controller.get_address(), kControllerService},
                                                     ListNodesRequest{});
    const auto reply = context.cluster.run(make_task<Result<ListNodesReply>>(std::move(call)));
    if (!reply.is_ok()) return 0;
    return std::ranges::count_if(reply->nodes, [&](const NodeStatus& node) {
      return node.silence >= kJump && context.snapshot.reports.contains(node.report.node.id);
    });
  };
  if (count_silent_nodes() > 0) return false;
  controller.advance_clock(kJump);
  if (const int64_t node_count = count_silent_nodes(); node_count > 0) {
    violations.add("the controller counts a jump of its clock as silence of {} nodes", node_count);
  }
  return true;
}

constexpr auto kScripts = std::to_array<FaultScript>({
    {"interrupted_coordinator_change", interrupt_coordinator_change},
    {"two_old_logs", roll_back_two_logs},
    {"old_register", roll_back_register},
    {"low_log_space", fill_log_disk},
    {"controller_clock_jump", advance_controller_clock},
});

}  // namespace

std::span<const FaultScript> get_recovery_scripts() { return kScripts; }

}  // namespace cirrus::simulator
