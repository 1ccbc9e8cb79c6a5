#pragma once

#include <compare>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "cluster/placement_policy.h"
#include "protocol/zone_label.h"
#include "roles/controller/node_registry.h"

namespace cirrus::controller {

// The roles whose loss ends a generation.
struct GenerationRoles {
  std::vector<LogGroup> log_groups;
  TransactionRoles transaction_roles;
};

struct PlacedRole {
  RoleKind kind = RoleKind::log;
  RoleInstance instance;
};

std::string describe_role(const PlacedRole& role);

std::vector<PlacedRole> list_roles(const std::vector<LogGroup>& log_groups,
                                   const TransactionRoles& transaction_roles);

// The highest skew of a group; see placement_policy.h.
size_t compute_log_skew(const std::vector<LogGroup>& log_groups);

// Exceeds the penalty of any history of faults.
inline constexpr uint32_t kDeadNodePenalty = 1'000'000;

// Sums over a set of roles. Lower is better.
struct PlacementCost {
  // Of nodes that are drained, stopping or behind a slow link, or whose disk is too slow or too
  // full for their log.
  uint32_t unfitness = 0;
  // Of nodes with recent faults, or whose disk hangs at the moment.
  uint32_t penalty = 0;
  // Of other work on the same node, and of nodes that stay slower than their peers.
  uint32_t contention = 0;

  friend auto operator<=>(const PlacementCost&, const PlacementCost&) = default;
};

// Assigns roles to live nodes, one at a time, each to the node where it costs least. An unfit node
// ranks above only those that probably cannot run the role at all, and a retired node gets no role.
// Equal inputs give equal nodes.
class Placement {
 public:
  Placement(const NodeRegistry& registry, const ClusterConfiguration& configuration,
            NodeId controller);

  // The configured counts, with each automatic one derived from the load.
  RoleCounts get_role_counts() const;

  // Both fail with unavailable and a message that names the missing nodes.
  Result<GenerationRoles> place_generation(Random& random);
  Result<RoleInstance> place_stateless_role(RoleKind kind, Random& random);

  // Gives the node at each address at least that penalty. With kDeadNodePenalty, it also ranks as a
  // node that has just failed, and so relieves no node of a third log.
  void raise_penalties(const std::map<Address, uint32_t>& penalties);

  // Avoids only those slow nodes that are among `nodes`. Requires: no role has been added.
  void restrict_avoided_nodes(const std::vector<NodeInfo>& nodes);

  // Accounts for a role that is running already.
  void add_role(const PlacedRole& role);

  // The same for a role that can move without a recovery. Returns a new instance if its node is
  // unfit or slow and a better one exists, and else its own.
  RoleInstance add_movable_role(const PlacedRole& role, Random& random);

  // Whether the node has more work than one role of the generation.
  bool is_shared(NodeId node) const;

  std::vector<NodeId> list_wrong_clock_nodes() const;

  // The nodes that some role avoids for a reason other than a fault.
  std::vector<Address> list_restricted_nodes() const;

  // Of the roles placed or added so far.
  const PlacementCost& get_cost() const { return cost_; }
  size_t get_role_count() const { return role_count_; }

 private:
  struct Candidate {
    const NodeRecord* record = nullptr;
    bool is_drained = false;
    bool is_retired = false;
    bool has_hung_disk = false;
    bool has_wrong_clock = false;
    bool has_just_failed = false;
    bool is_slow = false;
    bool is_avoided = false;  // See SpeedComparison.
    bool has_generation_role = false;
    bool is_usable_for_log = false;  // See spread_guard.h.
    LinkFaults link_faults;
    uint32_t penalty = 0;
    uint32_t load = 0;
    uint32_t log_count = 0;
    uint32_t* zone_load = nullptr;
    uint32_t* zone_proxy_count = nullptr;
  };

  static PlacementCost compute_cost(RoleKind kind, const Candidate& candidate);
  bool must_leave_availability_zone(NodeSpan group) const;
  const Candidate* find_best_candidate(RoleKind kind, NodeSpan group) const;
  std::string describe_retired_nodes(RoleKind kind) const;
  RoleInstance assign_role(RoleKind kind, const Candidate& candidate, Random& random);
  Result<LogGroup> place_log_group(Random& random);
  Status place_stateless_roles(RoleKind kind, uint32_t count, Random& random,
                               std::vector<RoleInstance>& instances);

  const NodeRegistry& registry_;
  const ClusterConfiguration& configuration_;
  std::map<NodeId, Candidate> candidates_;
  ZoneMap<uint32_t> zone_loads_;
  // The proxies that run now. They will probably stay, even if they have not been placed yet.
  ZoneMap<uint32_t> zone_proxy_counts_;
  PlacementCost cost_;
  size_t role_count_ = 0;
};

}  // namespace cirrus::controller
