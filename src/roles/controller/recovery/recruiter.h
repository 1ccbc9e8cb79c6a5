#pragma once

#include <set>

#include "protocol/log_messages.h"
#include "roles/controller/controller_context.h"
#include "roles/controller/placement/placement.h"

namespace cirrus::controller {

// Finds and starts the roles for the attempts of one recovery. Each failure penalizes the nodes at
// fault, and repeated timeouts lengthen the next ones.
class Recruiter {
 public:
  Recruiter(const ControllerContext& context, ProgressCallback report_progress);

  // Returns roles on nodes that can reach each other.
  Task<Result<GenerationRoles>> select_roles(ClusterConfiguration configuration);

  // Returns once every role runs, and every log has made its tail and start record durable.
  // Requires: `layout` has the logs of the last select_roles().
  Task<Status> start_roles(const GenerationLayout& layout,
                           const std::vector<TailSource>& tail_sources);

  // Lets later recruits delete the logs of `generation`. Requires: no write of it was attempted,
  // because even one that timed out may still win.
  void abandon_generation(GenerationId generation);

 private:
  struct Recruit {
    PlacedRole role;
    rpc::Call<rpc::Empty> call;
  };

  Task<std::set<NodeId>> wait_for_lost_nodes(const GenerationRoles& roles);
  Task<> wait_for_fitter_nodes(const GenerationRoles& roles,
                               const ClusterConfiguration& configuration);
  Task<> wait_for_registrations();
  Task<Result<GenerationRoles>> place_roles(const ClusterConfiguration& configuration);
  std::vector<Recruit> send_requests(const GenerationLayout& layout,
                                     const std::vector<TailSource>& tail_sources);
  Status remove_finished_recruits(std::vector<Recruit>& recruits);

  ControllerContext context_;
  ProgressCallback report_progress_;
  std::vector<GenerationId> abandoned_generations_;
  std::vector<LogGroup> approved_log_groups_;  // By the last check_log_spread().
  uint32_t link_failure_count_ = 0;
  uint32_t timeout_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace cirrus::controller
