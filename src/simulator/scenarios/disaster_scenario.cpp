#include "cluster/register/register_client.h"
#include "cluster/storage_opening.h"
#include "protocol/controller_messages.h"
#include "simulator/checks/copy_invariants.h"
#include "simulator/checks/replica_comparison.h"
#include "simulator/checks/row_ledger.h"
#include "simulator/faults/recovery_operator.h"
#include "simulator/scenarios/random_options.h"
#include "simulator/scenarios/scenario.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kZoneCount = 3;
constexpr Duration kRepairTimeout = 180s;
// Longer than every timeout of a recovery.
constexpr Duration kOperatorDelay = 40s;

// The last node of each machine is only for storage.
ClusterOptions draw_three_zones(const RunRequest& request, MessageTap& tap) {
  Random random(request.seed);
  ClusterOptions options = draw_cluster_options(random);
  MachineLayout layout = options.machines.front();
  if (random.draw_boolean()) layout = {kStatelessOnly, kLogOnly, kStorageOnly};
  layout.push_back(kStorageOnly);
  options.machines.assign(kZoneCount, layout);
  options.coordinator_count = kZoneCount;
  options.configuration.replica_count = kZoneCount;
  options.configuration.spare_storage_count = 0;
  options.engine = request.engine.value_or(options.engine);
  options.world.printed_severity = request.printed_severity;
  options.tap = &tap;
  return options;
}

// Exceeds the fault tolerance once, and then acts as docs/disaster-recovery.md says.
class DisasterRun {
 public:
  explicit DisasterRun(const RunRequest& request)
      : options_(draw_three_zones(request, tap_)),
        cluster_(request.seed, options_),
        world_(cluster_.get_world()),
        random_(world_.get_random()),
        ledger_(cluster_, violations_) {
    world_.get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name != Process::kExitEvent) return;
      violations_.add("{} exited: {}", event.process->get_name(), event.message);
    });
  }
  ~DisasterRun() { world_.shut_down(); }

  RunResult run() {
    const auto rollback = random_.draw_boolean() ? &DisasterRun::roll_back_two_zones
                                                 : &DisasterRun::roll_back_all_logs;
    const auto disaster = random_.draw_boolean(0.7) ? &DisasterRun::lose_two_zones : rollback;
    for (const auto phase : {&DisasterRun::copy_disks_under_load, disaster,
                             &DisasterRun::start_late_nodes, &DisasterRun::check_data}) {
      if (violations_.get_count() == 0) (this->*phase)();
    }
    return {world_.get_trace().get_hash(), world_.get_time(), violations_.get_messages()};
  }

 private:
  // The cluster at one instant.
  struct Observation {
    ClusterSnapshot snapshot;
    Version acknowledged_version = 0;
  };

  Observation observe_cluster() { return {cluster_.inspect(), ledger_.get_last_version()}; }
  const Machine& get_machine(size_t index) const { return cluster_.get_machines()[index]; }

  // Tenants, shards and often teams change after the copies are taken.
  void copy_disks_under_load() {
    const bool is_team_added = random_.draw_boolean(0.7);
    for (const Machine& machine : cluster_.get_machines()) {
      if (is_team_added) machine.nodes.back()->crash();
    }
    world_.run_for(random_.draw_duration(4s, 10s));
    wait_for_repair();
    old_ = observe_cluster();
    for (Process* node : cluster_.get_nodes()) old_disks_.emplace(node, node->snapshot_disk());
    for (const Machine& machine : cluster_.get_machines()) {
      if (is_team_added) machine.nodes.back()->restart();
    }
    world_.run_for(random_.draw_duration(100ms, 25s));
    last_ = observe_cluster();
    ledger_.begin_loss();
    oracle_.record_loss_of_logs();
  }

  void restart_on_old_disk(Process& node) {
    node.crash();
    node.restore_disk(old_disks_.at(&node));
    node.restart();
  }

  // Zone 0 survives, perhaps with old disks.
  void lose_two_zones() {
    for (size_t index = 1; index < kZoneCount; ++index) {
      for (Process* node : get_machine(index).nodes) node->lose_power();
      if (random_.draw_boolean()) late_nodes_.push_back(get_machine(index).nodes.back());
    }
    damage_survivor(get_machine(0));
    replace_lost_machines(2);
    recover_until_repaired();
  }

  // Adds machines, and does what `cirruskv force-coordinators` does. The lost coordinators must
  // never return.
  void replace_lost_machines(size_t machine_count) {
    const auto is_coordinator = [this](const Process* node) {
      return std::ranges::count(cluster_.get_cluster_file().coordinators, node->get_address()) > 0;
    };
    std::erase_if(late_nodes_, is_coordinator);
    std::vector<Address> surviving_nodes;
    std::vector<Address> coordinators;
    for (const Process* node : cluster_.get_nodes()) {
      if (!node->is_running()) continue;
      surviving_nodes.push_back(node->get_address());
      if (is_coordinator(node)) coordinators.push_back(node->get_address());
    }
    for (size_t index = 0; index < machine_count; ++index) {
      coordinators.push_back(cluster_.add_machine(get_machine(0).layout).nodes[0]->get_address());
    }
    world_.run_for(1s);
    cluster_.inspect();
    const Status status =
        cluster_.run(force_coordinators(cluster_.get_transport(), surviving_nodes, coordinators));
    violations_.add_if_error("force-coordinators", status);
  }

  void damage_survivor(const Machine& survivor) {
    const bool has_separate_logs = !survivor.layout.front().storage;
    // No command recovers from a disk that predates the last generation.
    const bool is_same_generation =
        old_.snapshot.view->get_generation().id == last_.snapshot.view->get_generation().id;
    const bool is_storage_old = random_.draw_boolean(0.35);
    const bool are_logs_old =
        has_separate_logs && is_same_generation ? random_.draw_boolean(0.7) : is_storage_old;
    world_.log("two_zones_lost",
               fmt::format("are_logs_old {}, is_storage_old {}", are_logs_old, is_storage_old));
    for (size_t index = 0; index < survivor.nodes.size(); ++index) {
      if (survivor.layout[index].storage ? is_storage_old : are_logs_old) {
        restart_on_old_disk(*survivor.nodes[index]);
      } else if (random_.draw_boolean()) {
        survivor.nodes[index]->restart();
      }
    }
    last_kept_version_ = find_durable_version((is_storage_old ? old_ : last_).snapshot, survivor);
    if (are_logs_old) last_kept_version_ = std::max(last_kept_version_, old_.acknowledged_version);
    if (!are_logs_old && !is_storage_old) last_kept_version_ = std::numeric_limits<Version>::max();
    if (has_separate_logs && !are_logs_old && !is_storage_old && random_.draw_boolean())
      wipe_logs(survivor);
  }

  void wipe_logs(const Machine& survivor) {
    world_.log("all_logs_lost", {});
    operator_.give_up_lost_logs();
    last_kept_version_ = find_durable_version(last_.snapshot, survivor);
    for (size_t index = 0; index < survivor.nodes.size(); ++index) {
      if (!survivor.layout[index].log) continue;
      survivor.nodes[index]->crash();
      survivor.nodes[index]->wipe_disk();
      survivor.nodes[index]->restart();
    }
  }

  static Version find_durable_version(const ClusterSnapshot& snapshot, const Machine& machine) {
    Version version = std::numeric_limits<Version>::max();
    for (const auto& [id, report] : snapshot.reports) {
      if (report.node.zone == machine.zone && report.storage && report.storage->team != kNoTeam) {
        version = std::min(version, report.storage->durable_version);
      }
    }
    return version;
  }

  // Storage nodes and the distributor may restart at any step of the procedure.
  void recover_until_repaired() {
    const Machine& machine = get_machine(0);
    ProcessList unstable_nodes;
    for (size_t index = 0; index < machine.nodes.size(); ++index) {
      if (!machine.layout[index].log) unstable_nodes.push_back(machine.nodes[index]);
    }
    operator_.recover_until_replicated(kRepairTimeout, unstable_nodes);
    wait_for_repair();
  }

  // The absent zone has the only current logs, so the recovery must wait for the operator.
  void roll_back_two_zones() {
    world_.log("two_zones_rolled_back", {});
    late_nodes_ = get_machine(0).nodes;
    for (Process* node : late_nodes_) node->lose_power();
    for (size_t index = 1; index < kZoneCount; ++index) {
      for (Process* node : get_machine(index).nodes) restart_on_old_disk(*node);
    }
    replace_lost_machines(1);
    world_.run_for(kOperatorDelay);
    if (cluster_.inspect().view.has_value()) {
      return violations_.add("a recovery from two old logs has not waited for the operator");
    }
    last_kept_version_ = old_.acknowledged_version;
    recover_until_repaired();
    ledger_.wait_for_commits(static_cast<uint64_t>(random_.draw_between(1, 200)), kRepairTimeout);
  }

  // Only an absent storage node could show that the disks are old, so the recovery proceeds without
  // being forced.
  void roll_back_all_logs() {
    world_.log("all_logs_rolled_back", {});
    Process* const late_node = get_machine(0).nodes.back();
    late_nodes_ = {late_node};
    late_node->lose_power();
    oracle_.record_undetectable_rollback(old_.acknowledged_version, ledger_);
    for (Process* node : cluster_.get_nodes()) {
      if (node != late_node) restart_on_old_disk(*node);
    }
    replace_lost_machines(1);
    last_kept_version_ = old_.acknowledged_version;
    ledger_.wait_for_commits(static_cast<uint64_t>(random_.draw_between(1, 200)), kRepairTimeout);
  }

  void start_late_nodes() {
    ledger_.end_loss();
    cluster_.inspect();
    for (Process* node : late_nodes_) {
      cluster_.update_cluster_file(*node);
      node->restart();
    }
    ledger_.wait_for_commits(100, kRepairTimeout);
    wait_for_repair();
  }

  void wait_for_repair() {
    violations_.add_if_error("the repair", cluster_.wait_until_fully_replicated(kRepairTimeout));
  }

  void check_data() {
    const History history = cluster_.inspect().view->state.history;
    ledger_.check_rows(last_kept_version_, history.branch_version);
    oracle_.check_missing_rows(ledger_);
    violations_.add_if_error("the replica comparison", compare_replicas(cluster_, kRepairTimeout));
    wait_for_openings();
    world_.run_for(3s);  // Nodes count their quarantined directories periodically.
    for (const auto& [id, report] : cluster_.inspect().reports) check_lost_commits(report, history);
  }

  // A node reports its copy only once it has opened it, and a spare delays no repair.
  void wait_for_openings() {
    const auto is_opening = [](const auto& entry) { return is_opening_storage(entry.second); };
    const Duration deadline = world_.get_time() + kRepairTimeout;
    while (std::ranges::any_of(cluster_.inspect().reports, is_opening)) {
      if (world_.get_time() >= deadline) return violations_.add("a node never opens its copy");
      world_.run_for(1s);
    }
  }

  // A late node's disk may be the only one with some commits.
  void check_lost_commits(const NodeReport& report, const History& history) {
    if (std::ranges::count(late_nodes_, report.node.address, &Process::get_address) == 0) return;
    const auto earlier = last_.snapshot.reports.find(report.node.id);
    if (earlier == last_.snapshot.reports.end()) return;
    const std::optional<StorageProgress>& copy = earlier->second.storage;
    const bool had_lost_rows = copy && history.is_lost(copy->durable_version, copy->team);
    const bool had_lost_log = std::ranges::count(last_.snapshot.find_role_addresses(RoleKind::log),
                                                 report.node.address) > 0 &&
                              history.is_lost(last_.acknowledged_version - kVersionsPerSecond);
    const uint32_t kept_count = report.quarantined_directory_count +
                                (report.storage && report.storage->is_stranded ? 1 : 0);
    if (kept_count >= uint32_t{had_lost_rows} + uint32_t{had_lost_log}) return;
    violations_.add("{} has deleted commits that a recovery lost", report.node.address.host);
  }

  Violations violations_;
  MessageTap tap_;
  ClusterOptions options_;
  CopyInvariants copy_invariants_{tap_, options_, violations_};
  LossOracle oracle_{tap_, options_, violations_};
  SimulatedCluster cluster_;
  World& world_;
  Random& random_;
  RowLedger ledger_;
  RecoveryOperator operator_{cluster_, ledger_, oracle_};
  std::map<const Process*, DiskImage> old_disks_;
  Observation old_;         // When the disks were copied.
  Observation last_;        // Just before the disaster.
  ProcessList late_nodes_;  // They return with current disks after the cluster has continued.
  Version last_kept_version_ = 0;  // The surviving disks hold every commit through it.
};

}  // namespace

RunResult run_disaster_scenario(const RunRequest& request) { return DisasterRun(request).run(); }

}  // namespace cirrus::simulator
