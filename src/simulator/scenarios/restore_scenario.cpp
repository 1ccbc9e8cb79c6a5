#include "base/probe.h"
#include "cluster/register/register_client.h"
#include "cluster/status/cluster_status.h"
#include "simulator/checks/replica_comparison.h"
#include "simulator/faults/recovery_operator.h"
#include "simulator/scenarios/random_options.h"
#include "simulator/scenarios/scenario.h"

namespace cirrus::simulator {
namespace {

constexpr size_t kZoneCount = 3;
constexpr Duration kRepairTimeout = 180s;
// Longer than every timeout of a recovery.
constexpr Duration kOperatorDelay = 40s;

ClusterOptions draw_options(const RunRequest& request, MessageTap& tap) {
  Random random(request.seed);
  ClusterOptions options = draw_cluster_options(random);
  MachineLayout layout = {NodeCapabilities()};
  if (random.draw_boolean()) layout = {kStatelessOnly, kLogOnly, kStorageOnly};
  layout.insert(layout.end(), static_cast<size_t>(random.draw_between(0, 2)), kStorageOnly);
  options.machines.assign(kZoneCount, layout);
  options.coordinator_count = kZoneCount;
  options.configuration.replica_count = kZoneCount;
  options.configuration.spare_storage_count = 0;
  options.engine = request.engine.value_or(options.engine);
  options.world.printed_severity = request.printed_severity;
  options.tap = &tap;
  return options;
}

class RestoreRun {
 public:
  explicit RestoreRun(const RunRequest& request)
      : options_(draw_options(request, tap_)), cluster_(request.seed, options_) {
    world_.get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name != Process::kExitEvent) return;
      violations_.add("{} exited: {}", event.process->get_name(), event.message);
    });
  }
  ~RestoreRun() { world_.shut_down(); }

  RunResult run() {
    for (const auto phase :
         {&RestoreRun::write_rows, &RestoreRun::take_snapshots, &RestoreRun::restore_snapshots,
          &RestoreRun::run_commands, &RestoreRun::start_unrestored_nodes, &RestoreRun::write_rows,
          &RestoreRun::check_data}) {
      if (violations_.get_count() == 0) (this->*phase)();
    }
    return {world_.get_trace().get_hash(), world_.get_time(), violations_.get_messages()};
  }

 private:
  void write_rows() {
    ledger_.wait_for_commits(static_cast<uint64_t>(random_.draw_between(50, 200)), kRepairTimeout);
    wait_for_repair();
  }

  void wait_for_repair() {
    violations_.add_if_error("the repair", cluster_.wait_until_fully_replicated(kRepairTimeout));
  }

  // The disks are copied at up to six instants, and generations end between them.
  void take_snapshots() {
    restored_nodes_ = cluster_.get_nodes();
    random_.shuffle(restored_nodes_);
    coordinators_ = cluster_.get_cluster_file().coordinators;
    std::map<int64_t, ProcessList> nodes_by_instant;
    const int64_t instant_count = random_.draw_between(1, 6);
    // A later snapshot of a log may lack commits that an earlier one of a copy has yet to flush.
    if (instant_count == 1) last_kept_version_ = ledger_.get_last_version();
    for (Process* node : restored_nodes_) {
      nodes_by_instant[random_.draw_between(1, instant_count)].push_back(node);
    }
    for (const auto& [instant, nodes] : nodes_by_instant) {
      for (Process* node : nodes) snapshots_.emplace(node, node->snapshot_disk());
      if (random_.draw_boolean(0.4)) random_.draw_element(restored_nodes_)->restart();
      world_.run_for(random_.draw_duration(10ms, random_.draw_boolean() ? 1s : 15s));
    }
    if (!random_.draw_boolean(0.4)) return;
    unrestored_nodes_ = cluster_.add_machine(cluster_.get_machines().front().layout).nodes;
    write_rows();
  }

  // A node that starts last may have the newest snapshot, so nothing may proceed without it.
  void restore_snapshots() {
    ledger_.begin_loss();
    oracle_.record_loss_of_logs();
    for (Process* node : cluster_.get_nodes()) node->crash();
    const IncarnationId restore_id = draw_identifier(random_);
    for (Process* node : restored_nodes_) {
      node->restore_disk(snapshots_.at(node));
      violations_.add_if_error("mark-restored", cluster_.mark_restored(*node, restore_id));
    }
    random_.shuffle(restored_nodes_);
    for (Process* node : restored_nodes_) {
      node->restart();
      if (random_.draw_boolean(0.2)) world_.run_for(random_.draw_duration({}, kOperatorDelay));
    }
    world_.run_for(random_.draw_duration(5s, kOperatorDelay));
    if (cluster_.inspect().view.has_value()) {
      violations_.add("a restore has not waited for the acceptance of a plan");
    }
  }

  bool is_advised(std::string_view text) {
    const ClusterStatus status =
        cluster_.run(fetch_cluster_status(cluster_.get_transport(), cluster_.get_cluster_file()));
    return std::ranges::any_of(status.problems, [&](const std::string& problem) {
      return problem.find(text) != std::string::npos;
    });
  }

  void run_commands() {
    if (is_advised("cirruskv force-coordinators")) {
      CIRRUS_PROBE("a restore needs a forced change of the coordinators");
      std::vector<Address> addresses;
      for (const Process* node : restored_nodes_) addresses.push_back(node->get_address());
      violations_.add_if_error(
          "force-coordinators",
          cluster_.run(force_coordinators(cluster_.get_transport(), addresses, coordinators_)));
      world_.run_for(10s);
    }
    RecoveryOperator recovery_operator(cluster_, ledger_, oracle_);
    if (is_advised("--without-logs")) recovery_operator.give_up_lost_logs();
    ProcessList unstable_nodes;
    for (const Machine& machine : cluster_.get_machines()) {
      if (snapshots_.contains(machine.nodes.back())) unstable_nodes.push_back(machine.nodes.back());
    }
    recovery_operator.recover_until_replicated(kRepairTimeout, unstable_nodes);
    wait_for_repair();
    ledger_.end_loss();
  }

  void start_unrestored_nodes() {
    for (Process* node : unrestored_nodes_) node->restart();
    world_.run_for(unrestored_nodes_.empty() ? 0s : 10s);
    for (Process* node : unrestored_nodes_) {
      CIRRUS_PROBE("a node without a mark returns after a restore");
      if (!cluster_.is_fenced(*node)) violations_.add("{} is not fenced", node->get_name());
      node->crash();
      node->wipe_disk();
      node->restart();
    }
  }

  void check_data() {
    ledger_.check_rows(last_kept_version_, cluster_.inspect().view->state.history.branch_version);
    oracle_.check_missing_rows(ledger_);
    violations_.add_if_error("the replica comparison", compare_replicas(cluster_, kRepairTimeout));
    for (const Process* node : restored_nodes_) {
      if (cluster_.is_fenced(*node)) violations_.add("{} is fenced", node->get_name());
    }
  }

  Violations violations_;
  MessageTap tap_;
  ClusterOptions options_;
  LossOracle oracle_{tap_, options_, violations_};
  SimulatedCluster cluster_;
  World& world_ = cluster_.get_world();
  Random& random_ = world_.get_random();
  RowLedger ledger_{cluster_, violations_};
  ProcessList restored_nodes_;
  ProcessList unrestored_nodes_;  // They joined after the snapshots.
  std::map<const Process*, DiskImage> snapshots_;
  std::vector<Address> coordinators_;  // Of the first snapshot.
  Version last_kept_version_ = 0;      // The snapshots hold every commit through it.
};

}  // namespace

RunResult run_restore_scenario(const RunRequest& request) { return RestoreRun(request).run(); }

}  // namespace cirrus::simulator
