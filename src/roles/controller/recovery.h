#pragma once

#include <map>

#include "roles/controller/log_fence.h"
#include "roles/controller/recruiter.h"
#include "roles/controller/state_changes.h"

namespace cirrus::controller {

// The roles of the generation that a recovery has written to the register.
struct RecoveredGeneration {
  TransactionRoles transaction_roles;
  // Of each node with a role, from before its recruitment.
  std::map<NodeId, BootId> boot_ids;
};

// One recovery: attempts that each claim, fence, choose, recruit and write, until one succeeds.
class Recovery {
 public:
  // Keeps `status` current, apart from its reason and duration. `forced_generation` is the one
  // whose loss of data an operator has accepted, and may change during the recovery.
  Recovery(const ControllerContext& context, RecoveryStatus& status,
           const GenerationId& forced_generation);

  Task<RecoveredGeneration> run();

  // How long the recovery has lacked the coordinators, the old logs or the nodes to recruit.
  Duration get_blocked_duration() const;

 private:
  Task<Result<RecoveredGeneration>> run_attempt();
  Task<Status> claim_register();
  Task<Status> write_waiting_requests();
  Task<Result<RecoveryPoint>> wait_for_fence(const LogFence& fence);
  void include_late_replies(const LogFence& fence, RecoveryPoint& point);
  Task<Status> start_roles(const GenerationLayout& layout, const RecoveryPoint& point);
  void record_lost_versions(const RecoveryPoint& point, ClusterState& state);
  Task<Status> write_generation(ClusterState state, Generation generation, RecoveryKind kind);

  bool is_forced() const;
  RecoveryKind classify_recovery(const RecoveryPoint& point) const;
  Result<RecoveryPoint> choose_point(const LogFence& fence, Duration elapsed);
  Status check_node_knowledge() const;
  Version get_known_committed_version() const;
  void report_progress(RecoveryPhase phase, std::string waiting_for);

  ControllerContext context_;
  RecoveryStatus& status_;
  const GenerationId& forced_generation_;
  Recruiter recruiter_;
  Duration last_progress_time_;
  Duration start_time_ = last_progress_time_;
  // When the recovery stops waiting for the absent logs of groups that have a majority.
  std::optional<Instant> absence_deadline_;
  bool is_starting_roles_ = false;
  bool has_recruitment_failed_ = false;
};

}  // namespace cirrus::controller
