#pragma once

#include <map>
#include <memory>

#include "node/node.h"

namespace cirrus::node {

// Runs the roles that belong to one generation and have no disk: those that the controller
// recruits by request, and those that the view lists.
class RoleHost {
 public:
  // `recorded_generation` is the newest published generation that the node saw before it started.
  RoleHost(RoleContext context, const RoleOptions& options, GenerationId recorded_generation);

  Status recruit_role(const RecruitRoleRequest& request);

  // The pointers are valid until the next suspension.
  std::vector<const Role*> get_roles() const;

 private:
  struct HostedRole {
    RoleKind kind = RoleKind::sequencer;
    GenerationId generation = 0;
    std::unique_ptr<Role> role;
  };

  Task<> follow_views();
  void apply_view(const ClusterView& view);
  void end_roles_before(GenerationId generation);
  void add_role(RoleKind kind, GenerationId generation, rpc::ServiceId service,
                std::unique_ptr<Role> role);
  std::unique_ptr<Role> start_listed_role(RoleKind kind, rpc::ServiceId service);

  RoleContext context_;
  const RoleOptions& options_;
  GenerationId published_generation_;
  GenerationId newest_generation_;  // Published or being recruited.
  std::map<rpc::ServiceId, HostedRole> roles_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
