#include "roles/coordinator/coordinator.h"
#include "runtime/disk_space.h"
#include "simulator/faults/fault_catalog.h"

namespace cirrus::simulator {
namespace {

// Reserves the restart that follows if `target` terminates itself over a disk error.
bool allow_exit(FaultContext& context, const Process& target) {
  if (!context.budget.try_restart({context.get_zone(target)})) return false;
  context.processes_with_disk_faults.insert(target.get_name());
  return true;
}

// The jobs that have started must not stay slow for seconds after a fault.
void end_job_latencies(Process& node) {
  node.stall_disk(node.get_device().stalled_until - node.get_world().get_time());
}

bool slow_disk(FaultContext& context, Process& target) {
  constexpr std::array kSlowdowns = {10, 100, 1000};
  target.get_device().slowdown = context.random.draw_element(kSlowdowns);
  context.end_fault_after(context.draw_duration(), [&target] {
    target.get_device().slowdown = 1;
    end_job_latencies(target);
  });
  return true;
}

// On all storage nodes, because a client would drop the late answer of only one of them.
bool delay_reads(FaultContext& context, Process& /*target*/) {
  const Duration max_delay = context.random.draw_duration(50ms, 3s);
  const Duration duration = context.draw_duration();
  for (Process* node : context.find_roles(RoleKind::storage)) {
    node->get_device().read_delay = {0.3, max_delay};
    context.end_fault_after(duration, [node] { node->get_device().read_delay = {}; });
    context.end_fault_after(duration + max_delay, [node] { end_job_latencies(*node); });
  }
  return true;
}

bool hang_disk(FaultContext& context, Process& target) {
  const Duration duration = context.draw_duration();
  target.stall_disk(duration);
  context.end_fault_after(duration, [&target] { target.stall_disk({}); });
  return true;
}

// Forces a recovery while the disks of one role hang, and then cuts their power. Whatever those
// nodes have acknowledged without a sync is lost.
bool cut_power_of_hung_disks(FaultContext& context, Process& target) {
  constexpr std::array kRoles = {RoleKind::coordinator, RoleKind::log, RoleKind::storage};
  ProcessList nodes = context.find_roles(context.random.draw_element(kRoles));
  context.random.shuffle(nodes);
  if (!nodes.empty() && context.random.draw_boolean()) {
    nodes.resize(1 + context.random.draw_below(nodes.size()));
  }
  FaultBudget::Zones zones;
  for (const Process* node : nodes) zones.insert(context.get_zone(*node));
  if (!context.budget.try_restart(zones)) return false;

  const Duration duration = context.random.draw_duration(20ms, 1500ms);
  for (Process* node : nodes) node->stall_disk(duration + 1ns);
  context.end_fault_after(
      duration / 4, [&context, &target] { context.world.get_network().reset_connections(target); });
  context.end_fault_after(duration, [&context, nodes] {
    context.interrupt_power(nodes);
    for (Process* node : nodes) node->stall_disk({});
  });
  return true;
}

bool fail_write(FaultContext& context, Process& target) {
  if (!allow_exit(context, target)) return false;
  target.get_device().should_fail_next_write = true;
  context.end_fault_after(2s, [&target] { target.get_device().should_fail_next_write = false; });
  return true;
}

// Fills one disk or all, sometimes with the space of the ballast. No node may exit over that.
bool fill_disk(FaultContext& context, Process& target) {
  const bool is_shared = context.random.draw_boolean(0.3);
  const bool takes_ballast = context.random.draw_boolean();
  const Duration duration = context.draw_duration();
  for (Process* node : is_shared ? context.cluster.get_nodes() : ProcessList{&target}) {
    DiskDevice& device = node->get_device();
    if (takes_ballast) device.image.remove(kBallastFileName);
    const uint64_t free_bytes = context.random.draw_below(64 * kKibibyte);
    device.capacity_bytes =
        device.image.get_used_bytes() + (context.random.draw_boolean() ? free_bytes : 0);
    context.end_fault_after(
        duration, [&device] { device.capacity_bytes = DiskDevice::kDefaultCapacityBytes; });
  }
  return true;
}

bool wipe_disk(FaultContext& context, Process& target) {
  if (!context.budget.try_lose_data(context.get_zone(target))) return false;
  target.lose_power();
  target.wipe_disk();
  context.restart_later(target);
  return true;
}

// Takes a snapshot of the disk now, and puts it back later.
bool restore_old_disk(FaultContext& context, Process& target) {
  const auto snapshot = std::make_shared<DiskImage>(target.snapshot_disk());
  context.end_fault_after(context.draw_duration(), [&context, &target, snapshot] {
    if (!context.budget.try_lose_data(context.get_zone(target))) return;
    target.lose_power();
    target.restore_disk(*snapshot);
    context.world.log("old_disk_restored", target.get_name());
    context.restart_later(target);
  });
  return true;
}

// Puts back a log's disk from moments ago while all nodes are down, so that the stale replica is
// of the current generation and no other replica can vouch for its own disk.
bool roll_back_log_in_outage(FaultContext& context, Process& /*target*/) {
  const ProcessList logs = context.find_roles(RoleKind::log);
  if (logs.empty()) return false;
  Process& log = *context.random.draw_element(logs);
  const auto snapshot = std::make_shared<DiskImage>(log.snapshot_disk());
  context.end_fault_after(context.random.draw_duration(20ms, 500ms), [&context, &log, snapshot] {
    if (!context.budget.try_lose_data(context.get_zone(log))) return;
    if (!context.try_interrupt_cluster_power()) return;
    log.restore_disk(*snapshot);
    context.world.log("old_disk_restored", log.get_name());
  });
  return true;
}

bool flip_bits(FaultContext& context, Process& target) {
  if (!context.budget.try_damage(context.get_zone(target))) return false;
  context.processes_with_disk_faults.insert(target.get_name());
  for (int64_t count = context.random.draw_between(1, 3); count > 0; --count) target.corrupt_disk();
  if (context.random.draw_boolean(0.7)) {
    target.crash();
    context.restart_later(target);
  }
  return true;
}

// Recovery needs the damaged log or coordinator most when all of its peers have restarted.
bool damage_file_in_outage(FaultContext& context, Process& /*target*/) {
  const bool is_log = context.random.draw_boolean();
  const ProcessList nodes = context.find_roles(is_log ? RoleKind::log : RoleKind::coordinator);
  if (nodes.empty()) return false;
  Process& node = *context.random.draw_element(nodes);
  if (!context.budget.try_damage(context.get_zone(node))) return false;
  if (!context.try_interrupt_cluster_power()) return false;
  context.processes_with_disk_faults.insert(node.get_name());
  node.corrupt_disk(is_log ? "logs/" : kCoordinatorFileName);
  return true;
}

bool truncate_file(FaultContext& context, Process& target) {
  DiskImage& image = target.get_device().image;
  if (!context.budget.try_damage(context.get_zone(target))) return false;
  context.processes_with_disk_faults.insert(target.get_name());
  target.lose_power();
  context.restart_later(target);
  const std::vector<std::string> paths = image.list_files();
  if (paths.empty()) return true;
  const std::string& path = context.random.draw_element(paths);
  FileContent& content = image.find(path)->content;
  if (content.get_bytes().size() == 0) return true;
  content.resize(content.get_bytes().draw_written_offset(context.random));
  content.sync();
  context.world.log("file_truncated", fmt::format("{} to {}", path, content.get_bytes().size()));
  return true;
}

constexpr auto kFaults = std::to_array<FaultKind>({
    {"slow_disk", FaultLevel::transient, slow_disk},
    {"delayed_reads", FaultLevel::transient, delay_reads},
    {"hung_disk", FaultLevel::transient, hang_disk},
    {"hung_disk_power_loss", FaultLevel::transient, cut_power_of_hung_disks},
    {"write_error", FaultLevel::transient, fail_write},
    {"full_disk", FaultLevel::all, fill_disk},
    {"empty_disk", FaultLevel::all, wipe_disk},
    {"old_disk", FaultLevel::all, restore_old_disk},
    {"old_log_in_outage", FaultLevel::all, roll_back_log_in_outage},
    {"bit_flip", FaultLevel::all, flip_bits},
    {"bit_flip_in_outage", FaultLevel::all, damage_file_in_outage},
    {"truncated_file", FaultLevel::all, truncate_file},
});

}  // namespace

std::span<const FaultKind> get_disk_faults() { return kFaults; }

}  // namespace cirrus::simulator
