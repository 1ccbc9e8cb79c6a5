#include "simulator/faults/fault_injector.h"

namespace cirrus::simulator {
namespace {

constexpr int kMaxTriggerCountPerStep = 3;

// A restarted node finds out within this time what its disk has missed.
constexpr Duration kSettlingTime = 2s;

constexpr std::array kTargetedRoles = {RoleKind::coordinator,  RoleKind::controller,
                                       RoleKind::sequencer,    RoleKind::read_version_proxy,
                                       RoleKind::commit_proxy, RoleKind::resolver,
                                       RoleKind::log,          RoleKind::log,
                                       RoleKind::storage,      RoleKind::storage,
                                       RoleKind::distributor};

// The simulator's own events describe faults, and must not trigger more of them.
bool is_logged_by_node(const TraceEvent& event) {
  return event.process != nullptr && event.process->is_in_turn() && event.process->is_running();
}

}  // namespace

FaultMix FaultMix::draw(Random& random, FaultLevel level) {
  constexpr std::array kInclusionProbabilities = {0.15, 0.4, 1.0};
  constexpr std::array<Duration, 3> kMeanIntervals = {500ms, 1500ms, 4s};
  constexpr std::array<Duration, 4> kMaxDurations = {300ms, 2s, 6s, 30s};
  constexpr std::array kTriggerProbabilities = {0.0, 0.05, 0.2, 0.5};
  FaultMix mix{{},
               random.draw_element(kMeanIntervals),
               random.draw_element(kMaxDurations),
               random.draw_element(kTriggerProbabilities)};
  const double inclusion_probability = random.draw_element(kInclusionProbabilities);
  while (mix.kinds.empty() && level != FaultLevel::none) {
    for (const auto catalog :
         {get_process_faults(), get_network_faults(), get_disk_faults(), get_aimed_faults(),
          get_operator_actions(), get_availability_zone_faults()}) {
      for (const FaultKind& kind : catalog) {
        if (kind.level > level || !random.draw_boolean(inclusion_probability)) continue;
        mix.kinds.insert(mix.kinds.end(), random.draw_between(1, 3), kind);
      }
    }
  }
  return mix;
}

FaultInjector::FaultInjector(SimulatedCluster& cluster, ProcessList clients, FaultMix mix)
    : context_(cluster, std::move(clients), mix.max_duration), mix_(std::move(mix)) {
  context_.world.get_trace().add_observer([this](const TraceEvent& event) { handle_event(event); });
  if (MessageTap* tap = cluster.get_options().tap) {
    subscribe_to_steps(*tap, std::bind_front(&FaultInjector::handle_step, this));
  }
}

void FaultInjector::run_step() {
  Random& random = context_.random;
  if (mix_.kinds.empty()) return context_.world.run_for(1s);
  if (random.draw_boolean(fault_count_ == 0 ? 0.7 : 0.1)) wait_for_repair();
  remaining_trigger_count_ = kMaxTriggerCountPerStep;
  context_.world.run_for(random.draw_duration({}, 2 * mix_.mean_interval));
  context_.snapshot = context_.cluster.inspect();
  do {
    inject_fault(draw_target(), "timer");
    context_.world.run_for(random.draw_duration({}, 20ms));
  } while (random.draw_boolean(0.3));
}

void FaultInjector::wait_for_repair() {
  remaining_trigger_count_ = 0;
  context_.end_all_faults();
  context_.world.run_for(kSettlingTime);
  if (context_.cluster.wait_until_fully_replicated(10s).is_ok()) {
    context_.world.log("fault_budget_reset", {});
    context_.budget.reset();
  }
}

void FaultInjector::stop() {
  is_stopped_ = true;
  end_faults();
}

void FaultInjector::end_faults() {
  context_.end_all_faults();
  context_.world.log("faults_ended", {});
  context_.world.run_for(kSettlingTime);
}

Process& FaultInjector::draw_target() {
  Random& random = context_.random;
  ProcessList candidates = context_.find_roles(random.draw_element(kTargetedRoles));
  if (candidates.empty() || random.draw_boolean(0.2)) candidates = context_.get_nodes();
  return *random.draw_element(candidates);
}

void FaultInjector::handle_event(const TraceEvent& event) {
  if (is_logged_by_node(event)) try_trigger_fault(*event.process, event.name);
}

void FaultInjector::handle_step(Process& node, ProtocolStep step) {
  context_.run_aimed_fault(step, node);
  if (step != ProtocolStep::append_received && node.is_running()) {
    try_trigger_fault(node, get_step_name(step));
  }
}

void FaultInjector::try_trigger_fault(Process& node, std::string_view cause) {
  if (is_stopped_ || remaining_trigger_count_ == 0) return;
  Random& random = context_.random;
  const int count = ++event_counts_[std::string(cause)];
  if (!random.draw_boolean(mix_.trigger_probability / count)) return;
  if (std::ranges::count(context_.get_nodes(), &node) == 0) return;
  // A fault logs events of its own, which must not trigger again.
  const int remaining_count = std::exchange(remaining_trigger_count_, 0) - 1;
  if (random.draw_boolean(0.3)) {
    inject_fault(node, cause);
  } else {
    Process& target = random.draw_boolean() ? node : draw_target();
    context_.end_fault_after(random.draw_duration({}, 3ms),
                             [this, &target, cause = std::string(cause)] {
                               if (!is_stopped_ && remaining_trigger_count_ > 0)
                                 inject_fault(target, cause);
                             });
  }
  remaining_trigger_count_ = remaining_count;
}

void FaultInjector::inject_fault(Process& target, std::string_view cause) {
  if (std::ranges::count(context_.get_nodes(), &target) == 0) return;
  const FaultKind& kind = context_.random.draw_element(mix_.kinds);
  if (!kind.inject(context_, target)) return;
  ++fault_count_;
  context_.world.log("FAULT",
                     fmt::format("{} at {} after {}", kind.name, target.get_name(), cause));
}

bool FaultInjector::try_run_script(const FaultScript& script, Violations& violations) {
  context_.snapshot = context_.cluster.inspect_with_metadata();
  if (!context_.snapshot.check_full_replication().is_ok()) return false;
  context_.budget.reset();
  context_.world.log("fault_script_drawn", script.name);
  if (!script.run(context_, violations)) return false;
  ++fault_count_;
  if (violations.get_count() == 0) end_faults();
  return true;
}

bool FaultInjector::is_exit_expected(const Process& process) const {
  const Error& error = *process.get_exit_error();
  if (error.code == ErrorCode::duplicate_node) {
    return context_.duplicate_processes.contains(process.get_name());
  }
  // A file that differs when it is read back counts as a failed write.
  if (error.code == ErrorCode::data_corrupt) {
    return context_.starts_with_corrupted_reads.contains(
        {process.get_name(), process.get_start_count()});
  }
  // The word is in the message of each error that SimulatedFileSystem injects.
  return error.code == ErrorCode::io_error && error.message.find("injected") != std::string::npos;
}

void FaultInjector::inject_permanent_failures() {
  context_.budget.reset();
  context_.snapshot = context_.cluster.inspect();
  const size_t replica_count = context_.cluster.get_options().configuration.replica_count;
  // Enough zones must remain to place the logs of a new generation.
  const size_t max_count =
      std::min(context_.budget.get_tolerance(), context_.get_machines().size() - replica_count);
  FaultBudget::Zones failed_zones;
  for (size_t attempt = 0; attempt < max_count; ++attempt) {
    const Machine& machine = context_.cluster.get_machine(draw_target());
    if (failed_zones.contains(machine.zone)) continue;
    if (!context_.budget.try_lose_data(machine.zone)) continue;
    failed_zones.insert(machine.zone);
    fail_machine(machine);
    if (context_.random.draw_boolean()) break;
  }
}

void FaultInjector::fail_machine(const Machine& machine) {
  constexpr auto kKinds = std::to_array<std::string_view>(
      {"crash", "power_loss", "pause", "isolation", "hung_disk", "one_way_partition"});
  const std::string_view kind = context_.random.draw_element(kKinds);
  ++fault_count_;
  context_.world.log("FAULT", fmt::format("permanent {} of {}", kind, machine.zone));
  // The repair begins after the failure timeout, and its joiners then open their checkpoints
  // slowly.
  if (context_.random.draw_boolean(0.1)) {
    const Duration end_time = context_.world.get_time() + context_.random.draw_duration(10s, 90s);
    for (Process* node : context_.cluster.get_nodes())
      node->get_device().engine_opening_end_time = end_time;
  }
  SimulatedNetwork& network = context_.world.get_network();
  if (kind == "isolation") network.isolate(machine.nodes);
  if (kind == "one_way_partition") {
    network.partition_one_way(context_.world.get_processes(), machine.nodes);
  }
  for (Process* node : machine.nodes) {
    if (kind == "crash") node->crash();
    if (kind == "power_loss") node->lose_power();
    if (kind == "pause") node->pause();
    if (kind == "hung_disk") node->stall_disk(24h);
  }
}

}  // namespace cirrus::simulator
