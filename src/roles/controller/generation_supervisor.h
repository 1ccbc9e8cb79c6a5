#pragma once

#include <set>

#include "roles/controller/failure_detection/fault_detector.h"
#include "roles/controller/failure_detection/stall_monitor.h"
#include "roles/controller/placement/improvement_budget.h"
#include "roles/controller/placement/placement_reconciler.h"
#include "roles/controller/recovery/recovery.h"
#include "roles/controller/trim_plan.h"
#include "roles/controller/view_publisher.h"

namespace cirrus::controller {

// Publishes a recovered generation and looks after it: watches its roles, trims the logs, and
// keeps the register current.
class GenerationSupervisor {
 public:
  // Requires: the store's last operation wrote the generation.
  GenerationSupervisor(const ControllerContext& context, ViewPublisher& publisher,
                       StallMonitor& stalls, ImprovementBudget& improvements,
                       RecoveredGeneration recovered, Duration commit_stall_timeout);

  // Returns when the generation must end.
  Task<Fault> run();

  const FaultDetector& get_detector() const { return detector_; }

  // The next update of the register suspends `teams`. It is not repeated if its write fails.
  void request_suspension(const std::set<TeamId>& teams) {
    teams_to_suspend_.insert(teams.begin(), teams.end());
  }

 private:
  const ClusterView& publish_first_view(TransactionRoles roles);
  void adopt_written_value();
  void publish_view();

  Task<> watch_roles();
  Task<> probe_commits();
  Task<> wait_for_broken_link();
  Task<> wait_for_other_proxies(std::vector<RoleInstance> read_version_proxies);
  std::optional<Fault> record_broken_links(const LinkCheck& check);
  Task<> wait_for_better_placement();
  std::optional<Fault> find_disconnected_log();
  Task<bool> check_recovery_is_possible();
  Task<> maintain_view();
  Task<> maintain_register();
  Task<Status> update_register();
  Task<bool> confirm_coordinator_growth();
  void update_coordinators(ClusterState& state, bool is_growth_confirmed);

  bool are_memberships_final() const;
  TrimPlan make_trim_plan() const;
  void trim_logs();
  bool is_log_space_low() const;

  ControllerContext context_;
  ViewPublisher& publisher_;
  StallMonitor& stalls_;
  ImprovementBudget& improvements_;
  Condition view_published_;
  PlacementReconciler reconciler_;
  ClusterView view_;
  FaultDetector detector_;
  std::optional<Fault> fault_;
  // The registry's clock when each log's node was last connected, or last found disconnected.
  std::map<NodeId, Duration> log_connection_times_;
  std::set<TeamId> teams_to_suspend_;
  // The metadata at `fenced_delta_version_` has every delta that the sequencer accepted before it
  // knew the view `fenced_view_id_`.
  ViewId fenced_view_id_;
  Version fenced_delta_version_ = 0;
  size_t planned_coordinator_count_ = 0;
  Duration coordinator_plan_time_{};  // The registry's clock at the last change of that count.
};

}  // namespace cirrus::controller
