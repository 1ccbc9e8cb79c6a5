#pragma once

#include <map>

#include "roles/controller/recovery_version.h"
#include "roles/controller/recruiter.h"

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
  // Keeps `status` current, apart from its reason and duration.
  Recovery(const ControllerContext& context, RecoveryStatus& status);

  Task<RecoveredGeneration> run();

  // How long the recovery has lacked the coordinators, the old logs or the nodes to recruit.
  Duration get_blocked_duration() const;

  // Fails with invalid_argument unless the recovery is waiting for the logs of `generation`.
  Status allow_fewer_logs(GenerationId generation);

 private:
  Task<Result<RecoveredGeneration>> run_attempt();
  Task<Status> claim_register();
  Task<Result<RecoveryPoint>> fence_logs();
  Task<Status> start_roles(const GenerationLayout& layout, const RecoveryPoint& point);
  void record_lost_versions(const RecoveryPoint& point, ClusterState& state);
  Task<Status> write_generation(ClusterState state, Generation generation);

  Status check_node_knowledge() const;
  Version get_known_committed_version() const;
  void report_progress(RecoveryPhase phase, std::string waiting_for);

  ControllerContext context_;
  RecoveryStatus& status_;
  Recruiter recruiter_;
  Duration last_progress_time_;
  GenerationId generation_with_fewer_logs_ = 0;
  bool is_starting_roles_ = false;
  bool has_recruitment_failed_ = false;
};

}  // namespace cirrus::controller
