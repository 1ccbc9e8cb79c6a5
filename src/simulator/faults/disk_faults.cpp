#include "roles/coordinator/coordinator.h"
#include "roles/storage/engine_selection.h"
#include "runtime/disk_space.h"
#include "simulator/faults/fault_catalog.h"

namespace cirrus::simulator {
namespace {

// Reserves the restart that follows if `target` terminates itself over a disk error.
bool allow_exit(FaultContext& context, const Process& target) {
  return context.budget.try_restart({context.get_zone(target)});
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

// Each stall is shorter than the time after which a hung disk ends the generation.
void repeat_stalls(FaultContext& context, Process& target, Duration duration) {
  const Duration stall = context.random.draw_duration(300ms, 1200ms);
  const Duration period = stall + context.random.draw_duration(500ms, 1s);
  const auto has_ended = std::make_shared<bool>(false);
  for (Duration delay{}; delay < duration; delay += period) {
    context.world.call_after(delay, [&target, stall, has_ended] {
      if (!*has_ended) target.stall_disk(stall);
    });
  }
  context.end_fault_after(duration, [&target, has_ended] {
    *has_ended = true;
    target.stall_disk({});
  });
}

bool hang_disk(FaultContext& context, Process& target) {
  const Duration duration = context.draw_duration();
  if (context.random.draw_boolean(0.3)) {
    repeat_stalls(context, target, duration);
    return true;
  }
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

// Equal for the files with one purpose, such as all tables. Faults draw a kind first, so that they
// reach a rare one too.
std::string get_file_kind(const std::string& path) {
  std::string name = path.substr(path.rfind('/') + 1);
  std::erase_if(name, [](unsigned char character) { return std::isdigit(character) != 0; });
  return name;
}

// Fails one of the next syncs of some kinds of files. An engine's manifest is often the only kind,
// because few seeds have one, and its records decide which tables are deleted.
bool fail_sync(FaultContext& context, Process& target) {
  if (!allow_exit(context, target)) return false;
  Random& random = context.random;
  std::map<std::string, int64_t> countdowns_by_kind;
  const bool is_aimed =
      context.cluster.get_options().engine != EngineKind::model && random.draw_boolean();
  if (is_aimed) {
    const int64_t countdown = random.draw_between(1, 4);
    countdowns_by_kind = {
        {"MANIFEST-", countdown}, {"manifest-a", countdown}, {"manifest-b", countdown}};
  }
  target.get_device().should_fail_sync = [&random, countdowns_by_kind,
                                          is_aimed](const std::string& path) mutable {
    const auto [entry, is_new] = countdowns_by_kind.try_emplace(get_file_kind(path));
    if (is_new && !is_aimed && random.draw_boolean(0.3)) entry->second = random.draw_between(1, 4);
    return --entry->second == 0;
  };
  context.end_fault_after(10s, [&target] { target.get_device().should_fail_sync = {}; });
  return true;
}

// Fails or corrupts one of the next reads of a log segment or a table.
bool inject_read_fault(FaultContext& context, Process& target) {
  if (!context.budget.try_damage(context.get_zone(target))) return false;
  const ReadFault fault =
      context.random.draw_boolean() ? ReadFault::io_error : ReadFault::flipped_bit;
  int64_t countdown = context.random.draw_between(1, 20);
  target.get_device().choose_read_fault = [&context, &target, fault,
                                           countdown](const std::string& path) mutable {
    const bool is_eligible =
        path.find("/segment-") != std::string::npos || is_engine_table_path(path);
    if (!is_eligible || --countdown != 0) return ReadFault::none;
    if (fault == ReadFault::flipped_bit && is_engine_table_path(path)) {
      context.starts_with_corrupted_reads.emplace(target.get_name(), target.get_start_count());
    }
    return fault;
  };
  context.end_fault_after(10s, [&target] { target.get_device().choose_read_fault = {}; });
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
    device.is_capacity_hidden = context.random.draw_boolean(0.3);
    device.reports_full_disk_at_sync = context.random.draw_boolean(0.3);
    const uint64_t free_bytes = context.random.draw_below(64 * kKibibyte);
    device.capacity_bytes =
        device.image.get_used_bytes() + (context.random.draw_boolean() ? free_bytes : 0);
    context.end_fault_after(duration, [&device] {
      device.capacity_bytes = DiskDevice::kDefaultCapacityBytes;
      device.is_capacity_hidden = false;
      device.reports_full_disk_at_sync = false;
    });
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
  node.corrupt_disk(is_log ? "logs/" : kCoordinatorFileName);
  return true;
}

std::optional<std::string> draw_nonempty_file(Random& random, const DiskImage& image) {
  std::map<std::string, std::vector<std::string>> paths_by_kind;
  for (const std::string& path : image.list_files()) {
    if (image.find(path)->content.get_bytes().size() == 0) continue;
    paths_by_kind[get_file_kind(path)].push_back(path);
  }
  if (paths_by_kind.empty()) return std::nullopt;
  const int64_t kind_index = random.draw_between(0, std::ssize(paths_by_kind) - 1);
  return random.draw_element(std::next(paths_by_kind.begin(), kind_index)->second);
}

enum class Damage : uint8_t { truncation, overwritten_bytes, removal };

// Damages any one file while its node is down.
template <Damage kDamage>
bool damage_file(FaultContext& context, Process& target) {
  DiskImage& image = target.get_device().image;
  Random& random = context.random;
  if (!context.budget.try_damage(context.get_zone(target))) return false;
  target.lose_power();
  context.restart_later(target);
  const std::optional<std::string> path = draw_nonempty_file(random, image);
  if (!path.has_value()) return true;
  FileContent& content = image.find(*path)->content;
  const uint64_t offset = content.get_bytes().draw_written_offset(random);
  context.world.log("file_damaged", fmt::format("{} at offset {}", *path, offset));
  if (kDamage == Damage::truncation) content.resize(offset);
  if (kDamage == Damage::overwritten_bytes) {
    const size_t size =
        std::min(uint64_t{1} << random.draw_below(13), content.get_bytes().size() - offset);
    content.write(offset, random.draw_boolean() ? Bytes(size, '\0') : random.draw_bytes(size));
  }
  content.sync();
  if (kDamage == Damage::removal) {
    image.remove(*path);
    image.lose_power({.survival_probability = 1}, random);
  }
  return true;
}

constexpr auto kFaults = std::to_array<FaultKind>({
    {"slow_disk", FaultLevel::transient, slow_disk},
    {"delayed_reads", FaultLevel::transient, delay_reads},
    {"hung_disk", FaultLevel::transient, hang_disk},
    {"hung_disk_power_loss", FaultLevel::transient, cut_power_of_hung_disks},
    {"write_error", FaultLevel::transient, fail_write},
    {"sync_error", FaultLevel::transient, fail_sync},
    {"read_error", FaultLevel::all, inject_read_fault},
    {"full_disk", FaultLevel::all, fill_disk},
    {"empty_disk", FaultLevel::all, wipe_disk},
    {"old_disk", FaultLevel::all, restore_old_disk},
    {"old_log_in_outage", FaultLevel::all, roll_back_log_in_outage},
    {"bit_flip", FaultLevel::all, flip_bits},
    {"bit_flip_in_outage", FaultLevel::all, damage_file_in_outage},
    {"truncated_file", FaultLevel::all, damage_file<Damage::truncation>},
    {"overwritten_bytes", FaultLevel::all, damage_file<Damage::overwritten_bytes>},
    {"removed_file", FaultLevel::all, damage_file<Damage::removal>},
});

}  // namespace

std::span<const FaultKind> get_disk_faults() { return kFaults; }

}  // namespace cirrus::simulator
