#pragma once

#include <map>
#include <optional>
#include <set>

#include "roles/controller/failure_detection/fault_detector.h"
#include "roles/controller/failure_detection/link_check.h"

namespace cirrus::controller {

// Keeps the roles of one generation on suitable nodes while the nodes and the configuration change.
class PlacementReconciler {
 public:
  PlacementReconciler(NodeRegistry& registry, const ControllerOptions& options, NodeId controller,
                      Random& random)
      : registry_(registry), options_(options), controller_(controller), random_(random) {}

  // Whether a read version proxy, the distributor or the rate limiter is dead or has failed.
  bool has_lost_replaceable_role(const ClusterView& view) const;

  // Adds, moves and removes those roles, which needs no recovery, and lists the wrong clocks.
  // Returns whether `view` changed.
  bool update_replaceable_roles(ClusterView& view);

  // Replaces the read version proxies of one zone, if no other role needs one of `links`. Returns
  // false otherwise, and if the last such replacement was recent, because it has then not helped.
  bool replace_cut_off_proxies(const BrokenLinks& links, ClusterView& view);
  // Returns the nodes whose proxies that would replace.
  std::vector<NodeInfo> list_cut_off_proxies(const BrokenLinks& links,
                                             const ClusterView& view) const;

  // Call at the start of the generation. `previous_view` names nodes that a new controller has
  // never seen, and may be null.
  void record_failed_nodes(const ClusterView* previous_view);
  void record_restricted_nodes(const ClusterView& view);

  // Returns why a new generation would be better than that of `view`.
  std::optional<Fault> find_recovery_reason(const ClusterView& view);

  // The roles that a recovery would recruit now.
  Result<GenerationRoles> propose_roles(const ClusterView& view);

  // Returns a placement that contains the logs and the transaction roles of `view`.
  Placement make_placement(const ClusterView& view) const;

 private:
  bool is_running(const RoleInstance& instance) const;
  bool is_isolated(const RoleInstance& proxy);
  bool is_move_justified(const ClusterView& view, const Placement& current);
  void update_instances(RoleKind kind, uint32_t count, Placement& placement,
                        std::vector<RoleInstance>& instances);
  void update_singleton(RoleKind kind, Placement& placement, std::optional<RoleInstance>& instance);

  NodeRegistry& registry_;
  const ControllerOptions& options_;
  NodeId controller_;
  Random& random_;
  Duration start_time_ = registry_.get_clock();

  // For each read version proxy, since when it has suspected a peer.
  std::map<rpc::ServiceId, Duration> accusation_start_times_;
  // For each suspected node, the nodes of the proxies that were replaced for suspecting it, and
  // when.
  std::map<NodeId, std::map<NodeId, Duration>> accusers_;
  Duration next_proxy_replacement_time_{};
  // Of each known node when the generation began. That of a dead or hung node is the highest.
  std::map<Address, uint32_t> initial_penalties_;
  std::vector<Address> initial_restricted_nodes_;
  std::vector<NodeInfo> initial_avoided_nodes_;  // See SpeedComparison.
  std::optional<Duration> improvement_start_time_;
};

}  // namespace cirrus::controller
