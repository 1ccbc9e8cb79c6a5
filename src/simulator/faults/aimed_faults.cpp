#include "simulator/faults/fault_catalog.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kAimTimeout = 2s;

// Restarts the first voter of a claim while the disks of the others hold their votes back.
bool restart_voter(FaultContext& context, Process& /*target*/) {
  context.aim_fault(ProtocolStep::claim_answered, kAimTimeout, [&context](Process& voter) {
    if (!context.budget.try_restart({context.get_zone(voter)})) return;
    const Duration stall = context.random.draw_duration(20ms, 300ms);
    for (Process* other : context.find_roles(RoleKind::coordinator)) {
      if (other != &voter) other->stall_disk(stall);
    }
    context.end_fault_after(1us, [&voter] {
      if (voter.is_running()) voter.restart();
    });
  });
  context.provoke_recovery();
  return true;
}

// Freezes a controller and its write, which then arrives after the claim of a successor.
bool delay_register_write(FaultContext& context, Process& /*target*/) {
  context.aim_fault(ProtocolStep::write_sent, kAimTimeout, [&context](Process& writer) {
    SimulatedNetwork& network = context.world.get_network();
    const ProcessList nodes = context.get_nodes();
    const Duration duration = context.random.draw_duration(500ms, 3s);
    writer.pause();
    network.partition_one_way({&writer}, nodes);
    context.end_fault_after(duration,
                            [&network, &writer, nodes] { network.heal_one_way({&writer}, nodes); });
    context.end_fault_after(duration + 50ms, [&writer] { writer.resume(); });
  });
  context.provoke_recovery();
  return true;
}

// The write times out, and yet takes effect.
bool stall_register_write(FaultContext& context, Process& /*target*/) {
  context.aim_fault(ProtocolStep::write_sent, kAimTimeout, [&context](Process& /*writer*/) {
    const Duration duration = context.random.draw_duration(1500ms, 3s);
    for (Process* node : context.find_roles(RoleKind::coordinator)) {
      node->stall_disk(duration);
      context.end_fault_after(duration, [node] { node->stall_disk({}); });
    }
  });
  context.provoke_recovery();
  return true;
}

// Crashes all logs with a write under way, which may stay in the page cache without a sync.
bool crash_logs_in_write(FaultContext& context, Process& /*target*/) {
  const ProcessList logs = context.find_roles(RoleKind::log);
  FaultBudget::Zones zones;
  for (const Process* log : logs) zones.insert(context.get_zone(*log));
  if (!context.budget.try_restart(zones)) return false;
  context.aim_fault(ProtocolStep::append_received, kAimTimeout, [&context, logs](Process&) {
    context.end_fault_after(context.random.draw_duration(1us, 50us), [&context, logs] {
      for (Process* log : logs) {
        log->crash();
        context.restart_later(*log);
      }
    });
  });
  return true;
}

constexpr auto kFaults = std::to_array<FaultKind>({
    {"voter_restart", FaultLevel::transient, restart_voter},
    {"late_register_write", FaultLevel::transient, delay_register_write},
    {"stalled_register_write", FaultLevel::transient, stall_register_write},
    {"log_crash_in_write", FaultLevel::transient, crash_logs_in_write},
});

}  // namespace

std::span<const FaultKind> get_aimed_faults() { return kFaults; }

}  // namespace cirrus::simulator
