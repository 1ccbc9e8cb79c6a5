#include <fmt/format.h>

#include <limits>

#include "simulator/checks/availability_prober.h"
#include "simulator/checks/backup_checker.h"
#include "simulator/checks/commit_prober.h"
#include "simulator/checks/copy_invariants.h"
#include "simulator/checks/identity_invariants.h"
#include "simulator/checks/quota_invariants.h"
#include "simulator/checks/register_invariants.h"
#include "simulator/checks/replica_comparison.h"
#include "simulator/checks/retry_invariants.h"
#include "simulator/checks/spread_check.h"
#include "simulator/checks/storage_invariants.h"
#include "simulator/faults/fault_injector.h"
#include "simulator/faults/recovery_commands.h"
#include "simulator/scenarios/random_options.h"
#include "simulator/scenarios/scenario.h"
#include "simulator/scenarios/workload_driver.h"
#include "simulator/scripts/partial_fault.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kRecoveryLimit = AvailabilityProber::kRecoveryLimit;

// Bounds each wait for commits, for repair and for the workloads' final checks.
constexpr Duration kLivenessTimeout = 120s;

constexpr Duration kOperatorInterval = 15s;

// Bounds one event-loop turn of a node; see WorkCounter.
constexpr uint64_t kMaxTurnStepCount = 2'000'000;

constexpr std::string_view kModelWorkload = "random-operations";

struct RunPlan {
  ClusterOptions cluster;
  std::vector<std::string> workload_names;
  size_t client_count = 0;
  FaultMix faults;
  Duration fault_phase_duration{};
  std::optional<FaultScript> script;
  // An early script meets no damaged disk, and a late one a cluster with more history.
  bool is_script_early = false;
  bool has_partial_fault = false;
  bool has_permanent_failures = false;
  bool has_backup = false;
};

std::optional<FaultScript> draw_script(Random& random, const RunRequest& request) {
  const std::vector<FaultScript> scripts = list_fault_scripts();
  if (!request.script_name.empty()) {
    return *std::ranges::find(scripts, request.script_name, &FaultScript::name);
  }
  if (request.fault_level != FaultLevel::all || random.draw_boolean(0.4)) return std::nullopt;
  return random.draw_element(scripts);
}

RunPlan draw_plan(const RunRequest& request) {
  Random random(request.seed);
  RunPlan plan;
  plan.script = draw_script(random, request);
  do {
    plan.cluster = draw_cluster_options(random);
  } while (plan.script.has_value() && !plan.script->is_suitable(plan.cluster));
  plan.cluster.engine = request.engine.value_or(plan.cluster.engine);
  plan.cluster.world.printed_severity = request.printed_severity;
  plan.is_script_early =
      random.draw_boolean() || (plan.script.has_value() && plan.script->must_run_early);
  plan.client_count = random.draw_between(1, 3);
  plan.fault_phase_duration = random.draw_duration(5s, 40s);
  plan.has_permanent_failures = random.draw_boolean(0.7) && request.fault_level == FaultLevel::all;
  Random fault_random(random.draw_bits());
  plan.faults = FaultMix::draw(fault_random, request.fault_level);
  for (const std::string_view name : get_workload_names()) {
    const double probability = name == kModelWorkload ? 0.85 : 0.15;
    if (random.draw_boolean(probability)) plan.workload_names.emplace_back(name);
  }
  if (plan.workload_names.empty()) plan.workload_names.emplace_back(kModelWorkload);
  if (!request.workload_names.empty()) plan.workload_names = request.workload_names;
  plan.has_partial_fault = random.draw_boolean(0.4) && request.fault_level == FaultLevel::all;
  plan.has_backup = random.draw_boolean(0.5) && request.workload_names.empty();
  return plan;
}

std::string describe_plan(const RunPlan& plan) {
  const ClusterOptions& cluster = plan.cluster;
  return fmt::format(
      "{} machines of {} nodes, replica_count {}, {} coordinators, {} engine, read_window {}, "
      "max_versions_in_flight {}, max_commit_expiry {}, {} clients running {}",
      cluster.machines.size(), cluster.machines.front().size(), cluster.configuration.replica_count,
      cluster.coordinator_count, kEngineNames.at(static_cast<size_t>(cluster.engine)),
      cluster.limits.read_window, cluster.limits.max_versions_in_flight,
      cluster.limits.max_commit_expiry, plan.client_count, fmt::join(plan.workload_names, ", "));
}

ClusterOptions add_tap(ClusterOptions options, MessageTap& tap) {
  options.tap = &tap;
  return options;
}

// The phases of one run. It ends at the first violation, so that the trace ends there too.
class RandomRun {
 public:
  RandomRun(uint64_t seed, RunPlan plan)
      : plan_(std::move(plan)),
        cluster_(seed, add_tap(plan_.cluster, tap_)),
        world_(cluster_.get_world()),
        prober_(cluster_, violations_),
        workloads_(cluster_, plan_.workload_names, plan_.client_count),
        injector_(cluster_, workloads_.get_clients(), plan_.faults) {
    if (plan_.has_backup) backup_checker_ = std::make_unique<BackupChecker>(cluster_, violations_);
    world_.log("run_planned", describe_plan(plan_));
    world_.get_trace().add_observer([this](const TraceEvent& event) { check_exit(event); });
    // No fault removes a manifest or restores a single file, so a marker explains every engine.
    world_.get_trace().add_observer([this](const TraceEvent& event) {
      if (event.name != "storage_quarantined" || !event.message.starts_with("no manifest")) return;
      violations_.add("storage: on {}, {}", event.process->get_name(), event.message);
    });
  }
  ~RandomRun() { world_.shut_down(); }

  RunResult run() {
    for (const auto phase :
         {&RandomRun::run_early_script, &RandomRun::inject_faults, &RandomRun::wait_for_recovery,
          &RandomRun::run_late_script, &RandomRun::fail_partially, &RandomRun::fail_permanently,
          &RandomRun::finish_backup, &RandomRun::finish_workloads}) {
      if (!has_failed()) (this->*phase)();
    }
    check_turn_work();
    std::vector<std::string> violations = workloads_.get_violations();
    std::ranges::copy(violations_.get_messages(), std::back_inserter(violations));
    measurements_["commit_count"] = static_cast<double>(workloads_.get_commit_count());
    measurements_["fault_count"] = static_cast<double>(injector_.get_fault_count());
    return {world_.get_trace().get_hash(), world_.get_time(), violations, measurements_};
  }

 private:
  bool has_failed() const {
    return violations_.get_count() > 0 || !workloads_.get_violations().empty();
  }

  // Returns false after `timeout`, unless there is a violation already.
  bool wait_until(absl::FunctionRef<bool()> is_done, Duration timeout = kLivenessTimeout) {
    const Duration deadline = world_.get_time() + timeout;
    while (!is_done() && !has_failed()) {
      if (world_.get_time() >= deadline) return false;
      world_.run_for(50ms);
      check_turn_work();
    }
    return true;
  }

  // Calls `wait` with timeouts that add up to kLivenessTimeout. If the faults have made the cluster
  // wait for lost disks, an operator acts between the calls.
  bool wait_with_operator(absl::FunctionRef<bool(Duration)> wait) {
    const Duration deadline = world_.get_time() + kLivenessTimeout;
    while (injector_.may_need_operator() && world_.get_time() + 2 * kOperatorInterval < deadline) {
      if (wait(kOperatorInterval)) return true;
      run_advised_command(cluster_);
    }
    return wait(deadline - world_.get_time());
  }

  void check_exit(const TraceEvent& event) {
    if (event.name != Process::kExitEvent || injector_.is_exit_expected(*event.process)) return;
    violations_.add("{} exited with an error that no fault injected: {}", event.process->get_name(),
                    event.message);
  }

  void check_turn_work() {
    const Process* node =
        std::ranges::max(cluster_.get_nodes(), {}, &Process::get_max_turn_step_count);
    const uint64_t step_count = node->get_max_turn_step_count();
    measurements_["max_turn_step_count"] = static_cast<double>(step_count);
    if (step_count <= kMaxTurnStepCount || has_failed()) return;
    violations_.add("cost: one event-loop turn of {} took {} steps; the limit is {}",
                    node->get_name(), step_count, kMaxTurnStepCount);
  }

  void inject_faults() {
    const Duration end_time = world_.get_time() + plan_.fault_phase_duration;
    while (world_.get_time() < end_time && !has_failed()) {
      injector_.run_step();
      check_turn_work();
    }
    if (!has_failed()) injector_.stop();
  }

  void wait_for_recovery() {
    const uint64_t commit_count = prober_.get_commit_count();
    const auto has_committed = [&] { return prober_.get_commit_count() > commit_count + 1; };
    if (!wait_with_operator([&](Duration timeout) { return wait_until(has_committed, timeout); })) {
      violations_.add("liveness: nothing commits after the faults have ended: {}",
                      describe_shortfall());
    }
    wait_for_repair("the faults have ended");
    wait_for_spread();
  }

  void wait_for_spread() {
    if (std::ranges::all_of(cluster_.get_machines(), &std::string::empty,
                            &Machine::availability_zone))
      return;
    Status status;
    const auto is_spread = [&] {
      const ClusterSnapshot snapshot = cluster_.inspect_with_metadata();
      status = snapshot.check_full_replication();
      if (status.is_ok()) status = check_spread(snapshot);
      if (!status.is_ok()) world_.run_for(500ms);
      return status.is_ok();
    };
    if (has_failed() || wait_until(is_spread)) return;
    violations_.add("liveness: not spread over the availability zones: {}",
                    status.get_error().message);
  }

  void run_early_script() {
    if (!plan_.script.has_value() || !plan_.is_script_early) return;
    // The workloads load their data.
    world_.run_for(2s);
    wait_for_recovery();
    if (!has_failed()) run_script();
  }

  void run_late_script() {
    if (plan_.script.has_value() && !plan_.is_script_early) run_script();
  }

  void run_script() {
    if (injector_.try_run_script(*plan_.script, violations_)) wait_for_recovery();
  }

  void wait_for_repair(std::string_view occasion, bool has_lost_machines = false) {
    if (has_failed()) return;
    Status status;
    const bool is_repaired = wait_with_operator([&](Duration timeout) {
      status = cluster_.wait_until_fully_replicated(timeout, has_lost_machines);
      return status.is_ok();
    });
    if (is_repaired || (has_lost_machines && wait_for_delayed_joiners())) {
      return world_.log("fully_replicated", {});
    }
    violations_.add("liveness: not fully replicated after {}: {}", occasion,
                    status.get_error().message);
  }

  // An injected delay of its opening leaves a joiner a backlog of up to 90 s. If the repair is
  // otherwise complete, the limit for applying that backlog counts from the end of the delay.
  bool wait_for_delayed_joiners() {
    const Duration deadline =
        cluster_.get_nodes().front()->get_device().engine_opening_end_time + kLivenessTimeout;
    if (world_.get_time() >= deadline) return false;
    ClusterSnapshot snapshot = cluster_.inspect_with_metadata();
    snapshot.remove_irreplaceable_coordinator();
    for (auto& [id, report] : snapshot.reports) {
      if (report.storage) report.storage->applied_version = std::numeric_limits<Version>::max();
    }
    return snapshot.check_full_replication().is_ok() &&
           cluster_.wait_until_fully_replicated(deadline - world_.get_time(), true).is_ok();
  }

  std::string describe_shortfall() {
    const Status status = cluster_.inspect_with_metadata().check_full_replication();
    return status.is_ok() ? "the cluster is fully replicated" : status.get_error().message;
  }

  void fail_partially() {
    if (plan_.has_partial_fault && injector_.try_run_script(kPartialFaultScript, violations_))
      wait_for_recovery();
  }

  // Healing everything would hide livelocks, so the last failures stay in place.
  void fail_permanently() {
    if (!plan_.has_permanent_failures) return;
    const uint64_t commit_count = prober_.get_commit_count();
    wait_until([&] { return prober_.get_commit_count() > commit_count; });
    if (!cluster_.wait_until_fully_replicated(kLivenessTimeout).is_ok()) {
      return wait_for_repair("a repair");
    }
    AvailabilityProber availability(cluster_);
    prober_.reset_max_latency();
    injector_.inject_permanent_failures();
    availability.check_availability(kRecoveryLimit + 1s, violations_);
    measurements_["max_outage_seconds"] = to_seconds(prober_.get_max_latency());
    if (prober_.get_max_latency() > kRecoveryLimit) {
      violations_.add("liveness: a tolerated failure blocked commits for more than {} s: {}",
                      to_seconds(kRecoveryLimit), describe_shortfall());
    }
    wait_for_repair("a permanent failure", true);
  }

  void finish_backup() {
    if (backup_checker_ == nullptr) return;
    backup_checker_->request_stop();
    if (!wait_until([&] { return backup_checker_->is_finished(); })) {
      violations_.add("liveness: the backup checks do not finish: {}; {}",
                      backup_checker_->describe_progress(), describe_shortfall());
    } else if (!has_failed() && world_.get_random().draw_boolean(0.3)) {
      backup_checker_->check_restore_into_new_cluster();
    }
    measurements_["restore_count"] = static_cast<double>(backup_checker_->get_restore_count());
  }

  void finish_workloads() {
    workloads_.request_stop();
    if (!wait_until([&] { return workloads_.is_finished(); })) {
      violations_.add("liveness: the workloads do not finish: {}; {}",
                      workloads_.describe_progress(), describe_shortfall());
    }
    if (has_failed()) return;
    const Status status = compare_replicas(cluster_, kLivenessTimeout);
    if (!status.is_ok()) violations_.add("replica comparison: {}", status.get_error().to_string());
  }

  RunPlan plan_;
  Violations violations_;
  std::map<std::string, double> measurements_;
  MessageTap tap_;
  IdentityInvariants identity_invariants_{tap_, violations_};
  RegisterInvariants register_invariants_{tap_, violations_};
  LogInvariants log_invariants_{tap_, violations_};
  StorageInvariants storage_invariants_{tap_, log_invariants_, violations_};
  CopyInvariants copy_invariants_{tap_, plan_.cluster, violations_};
  RetryInvariants retry_invariants_{tap_, violations_};
  QuotaInvariants quota_invariants_{tap_, violations_};
  SimulatedCluster cluster_;
  World& world_;
  CommitProber prober_;
  WorkloadDriver workloads_;
  FaultInjector injector_;
  std::unique_ptr<BackupChecker> backup_checker_;
};

}  // namespace

RunResult run_random_scenario(const RunRequest& request) {
  const bool is_unconstrained = request.fault_level == FaultLevel::all &&
                                request.script_name.empty() && request.workload_names.empty();
  if (is_unconstrained && request.seed % 50 == 25) return run_recreation_scenario(request);
  if (is_unconstrained && request.seed % 50 == 33) return run_uneven_disks_scenario(request);
  if (is_unconstrained && request.seed % 10 == 0) return run_disaster_scenario(request);
  if (is_unconstrained && request.seed % 20 == 15) return run_lost_disks_scenario(request);
  if (is_unconstrained && request.seed % 20 == 7) return run_restore_scenario(request);
  return RandomRun(request.seed, draw_plan(request)).run();
}

}  // namespace cirrus::simulator
