#pragma once

#include <map>

#include "protocol/salvage_messages.h"
#include "roles/controller/disaster_recovery/history_guard.h"
#include "roles/controller/recovery/log_fence.h"
#include "roles/controller/recovery/recruiter.h"
#include "roles/controller/recovery/team_wait.h"
#include "roles/controller/state_changes.h"

namespace cirrus::controller {

// The roles of the generation that a recovery has written to the register.
struct RecoveredGeneration {
  TransactionRoles transaction_roles;
  // Of each node with a role, from before its recruitment.
  std::map<NodeId, BootId> boot_ids;
};

// An operator's request, while its handler waits.
struct PlanAcceptance {
  AcceptRecoveryPlanRequest request;
  std::optional<Status> outcome;  // Ok once the register has the plan.
};

// By request number.
using PlanAcceptances = std::map<uint64_t, PlanAcceptance>;

// One recovery: attempts that each claim, fence, choose, recruit and write, until one succeeds.
class Recovery {
 public:
  // Keeps `status` current, apart from its reason and duration. `acceptances` may change during
  // the recovery, which sets their outcomes.
  Recovery(const ControllerContext& context, RecoveryStatus& status, PlanAcceptances& acceptances,
           HistoryGuard& history_guard);

  Task<RecoveredGeneration> run();

  // How long the recovery has lacked the coordinators, the old logs or the nodes to recruit.
  Duration get_blocked_duration() const;

  // Whether the recovery has begun the wait for the teams, which a successor would repeat.
  bool has_wait_state() const;

 private:
  Task<Result<RecoveredGeneration>> run_attempt();
  Task<Status> claim_register();
  Task<Status> write_waiting_requests();
  Task<Status> write_witnessed_version(const LogFence& fence);
  Task<> stop_generation();
  Task<Result<RecoveryPoint>> wait_for_fence(const LogFence& fence);
  Task<Status> write_accepted_plan(const LogFence& fence, const RecoveryPoint& point);
  Task<Status> check_accepted_plan(const LogFence& fence, const RecoveryPoint& point);
  Result<RecoveryPoint> include_late_replies(const LogFence& fence, const RecoveryPoint& point);
  Task<Status> start_roles(const GenerationLayout& layout, const RecoveryPoint& point);
  Task<Status> check_late_replies(const LogFence& fence, const RecoveryPoint& point);
  void log_lost_versions(const RecoveryPoint& point);
  Task<Status> write_generation(ClusterState state, Generation generation, RecoveryKind kind,
                                std::vector<rpc::ServiceId> unproven_logs);

  // Returns the oldest one for the generation that is being replaced, or null.
  const PlanAcceptances::value_type* find_acceptance() const;
  bool is_force_requested() const { return find_acceptance() != nullptr; }
  // Both go by the register.
  std::map<size_t, Version> get_forced_versions() const;
  bool is_forced() const;
  RecoveryKind classify_recovery(const RecoveryPoint& point) const;
  Status check_team_members(Version recovery_version);
  Result<RecoveryPoint> choose_point(const LogFence& fence, Duration elapsed);
  Version get_known_committed_version(bool is_forced) const;
  void report_progress(RecoveryPhase phase, std::string waiting_for);

  ControllerContext context_;
  RecoveryStatus& status_;
  PlanAcceptances& acceptances_;
  HistoryGuard& history_guard_;
  Recruiter recruiter_;
  Duration last_progress_time_;
  Duration start_time_ = last_progress_time_;
  std::optional<TeamWait> team_wait_;  // It spans attempts.
  StoredRecoveryPlan checked_plan_;    // Of the last successful check_accepted_plan().
  // The highest version that a node has reported as committed. A restarted node may report less.
  HistoryPoint witnessed_point_;
  TailSourceFailures source_failures_;
  bool is_starting_roles_ = false;
  bool has_recruitment_failed_ = false;
  RecoveryPhase failed_phase_ = RecoveryPhase::complete;  // Of `status_.last_error`.
};

}  // namespace cirrus::controller
