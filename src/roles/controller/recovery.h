#pragma once

#include <map>

#include "roles/controller/node_registry.h"
#include "roles/controller/placement.h"
#include "roles/controller/recovery_version.h"
#include "roles/controller/state_store.h"

namespace cirrus::controller {

// What the parts of one controller share. All of it outlives them.
struct ControllerContext : RoleContext {
  const ControllerOptions& options;
  NodeRegistry& registry;
  StateStore& store;
  // Notified on each tick, when a session opens or closes, and when a role reports a failure.
  Condition& nodes_changed;
};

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
  Recovery(const ControllerContext& context, RecoveryStatus& status)
      : context_(context), status_(status), last_progress_time_(context.registry.get_clock()) {}

  Task<RecoveredGeneration> run();

  // How long the recovery has lacked the coordinators, the old logs or the nodes to recruit.
  Duration get_blocked_duration() const {
    return context_.registry.get_clock() - last_progress_time_;
  }

  // Fails with invalid_argument unless the recovery is waiting for the logs of `generation`.
  Status allow_fewer_logs(GenerationId generation);

 private:
  struct Recruit {
    PlacedRole role;
    rpc::Call<rpc::Empty> call;
  };

  Task<Result<RecoveredGeneration>> run_attempt();
  Task<Status> claim_register();
  Status check_node_knowledge() const;
  Version get_known_committed_version() const;

  Task<Result<RecoveryPoint>> fence_logs();
  Result<RecoveryPoint> choose_point(const std::vector<FencedGroup>& groups, bool has_wait_ended) const;
  Task<> fence_replica(FencedReplica& replica);
  bool is_live_log_pending(const std::vector<FencedGroup>& groups) const;

  Task<> wait_for_registrations();
  Task<Result<GenerationRoles>> place_roles(ClusterConfiguration configuration);
  std::vector<Recruit> send_recruitments(const GenerationLayout& layout,
                                         const std::vector<TailSource>& tail_sources);
  Task<Status> verify_links(GenerationRoles roles);
  Task<Status> wait_for_recruits(std::vector<Recruit> recruits);
  Status remove_finished_recruits(std::vector<Recruit>& recruits);

  void report_progress(RecoveryPhase phase, std::string waiting_for);

  ControllerContext context_;
  RecoveryStatus& status_;
  Duration last_progress_time_;
  GenerationId generation_with_fewer_logs_ = 0;
  uint32_t link_failure_count_ = 0;
  uint32_t recruit_timeout_count_ = 0;
  bool has_recruitment_failed_ = false;
};

}  // namespace cirrus::controller
