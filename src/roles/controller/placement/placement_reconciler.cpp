#include "roles/controller/placement/placement_reconciler.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/status/cluster_health.h"
#include "roles/controller/placement/spread_guard.h"

namespace cirrus::controller {
namespace {

// Link faults of read version proxies that are further apart have no common cause.
constexpr Duration kProxyFaultMemory = 10s;

std::vector<RoleInstance> list_replaceable_roles(const ClusterView& view) {
  std::vector<RoleInstance> instances = view.read_version_proxies;
  if (view.distributor) instances.push_back(*view.distributor);
  if (view.rate_limiter) instances.push_back(*view.rate_limiter);
  return instances;
}

std::set<NodeId> list_generation_nodes(const ClusterView& view) {
  std::set<NodeId> nodes;
  for (const PlacedRole& role :
       list_roles(view.get_generation().log_groups, view.transaction_roles)) {
    nodes.insert(role.instance.node.id);
  }
  return nodes;
}

void add_generation_roles(const ClusterView& view, Placement& placement) {
  for (const PlacedRole& role :
       list_roles(view.get_generation().log_groups, view.transaction_roles)) {
    placement.add_role(role);
  }
}

// Returns nothing unless an avoided node is still slow, and would lose a role to `proposed_roles`.
std::optional<std::string> describe_slow_node(const NodeRegistry& registry, const ClusterView& view,
                                              const GenerationRoles& proposed_roles) {
  const SpeedComparison& speeds = registry.get_speeds();
  const auto count_roles = [](const GenerationRoles& roles, NodeId node) {
    return std::ranges::count(list_roles(roles.log_groups, roles.transaction_roles), node,
                              [](const PlacedRole& role) { return role.instance.node.id; });
  };
  for (const NodeId node : list_generation_nodes(view)) {
    if (!speeds.is_avoided(node) || !speeds.is_slow(node) || !registry.is_alive(node)) continue;
    const GenerationRoles roles{view.get_generation().log_groups, view.transaction_roles};
    if (count_roles(proposed_roles, node) >= count_roles(roles, node)) continue;
    const ProbeTimes times = registry.find_node(node)->report.probe_times.value_or(ProbeTimes());
    return fmt::format("node {} stays slower than its peers: {}", registry.describe_node(node),
                       speeds.describe_times(times));
  }
  return std::nullopt;
}

size_t count_confined_groups(const std::vector<LogGroup>& groups) {
  return std::ranges::count_if(groups, [](const LogGroup& group) {
    return find_confining_availability_zone(group).has_value();
  });
}

bool has_late_role(const NodeRegistry& registry, const GenerationRoles& roles) {
  return std::ranges::any_of(list_roles(roles.log_groups, roles.transaction_roles),
                             [&](const PlacedRole& role) {
                               return registry.is_in_late_availability_zone(role.instance.node.id);
                             });
}

bool differs_from_configuration(const ClusterView& view) {
  const auto is_different = [](uint32_t configured_count, size_t count) {
    return configured_count != 0 && configured_count != count;
  };
  const ClusterConfiguration& configuration = view.state.configuration;
  const TransactionRoles& roles = view.transaction_roles;
  return is_different(configuration.commit_proxy_count, roles.commit_proxies.size()) ||
         is_different(configuration.resolver_count, roles.resolvers.size()) ||
         is_different(configuration.log_group_count, view.get_generation().log_groups.size());
}

// A proxy count that is a little too high is not worth a recovery: it may follow the loss of one
// node. A second resolver or log group adds hops to each commit.
bool differs_from_needed_counts(const ClusterView& view, const RoleCounts& counts) {
  const auto is_different = [](size_t needed_count, size_t count) {
    return count < needed_count || count > needed_count + 1 + needed_count / 4;
  };
  return is_different(counts.commit_proxies, view.transaction_roles.commit_proxies.size()) ||
         counts.resolvers != view.transaction_roles.resolvers.size() ||
         counts.log_groups != view.get_generation().log_groups.size();
}

// Whether the load needs more nodes than the roles of `view` have.
bool is_overloaded(const ClusterView& view, const RoleCounts& counts) {
  const TransactionRoles& roles = view.transaction_roles;
  return counts.commit_proxies > roles.commit_proxies.size() ||
         counts.resolvers > roles.resolvers.size() ||
         counts.log_groups > view.get_generation().log_groups.size() ||
         (counts.has_sequencer_node && !is_sequencer_apart(roles));
}

// Whether `roles` use a further node that has just failed, or whose link or disk has a fault.
bool adds_failing_node(const NodeRegistry& registry, const ClusterView& view,
                       const GenerationRoles& roles) {
  const std::set<NodeId> used_nodes = list_generation_nodes(view);
  return std::ranges::any_of(
      list_roles(roles.log_groups, roles.transaction_roles), [&](const PlacedRole& role) {
        const NodeId node = role.instance.node.id;
        const NodeRecord& record = *registry.find_node(node);
        return !used_nodes.contains(node) &&
               (registry.has_just_failed(record) || registry.get_link_faults(record).count > 0 ||
                registry.has_hung_disk(node));
      });
}

// The sequencer leaves the nodes of the proxies while they lack CPU time, and returns afterwards.
bool should_move_sequencer(const TransactionRoles& current, const TransactionRoles& proposed,
                           const RoleCounts& counts, uint32_t busy_node_count) {
  const size_t proxy_count = current.commit_proxies.size();
  if (!is_sequencer_apart(current))
    return busy_node_count > proxy_count && is_sequencer_apart(proposed);
  return !counts.has_sequencer_node && counts.commit_proxies == proxy_count;
}

}  // namespace

bool PlacementReconciler::has_lost_replaceable_role(const ClusterView& view) const {
  return !std::ranges::all_of(list_replaceable_roles(view),
                              [&](const RoleInstance& instance) { return is_running(instance); });
}

bool PlacementReconciler::update_replaceable_roles(ClusterView& view) {
  const std::vector<RoleInstance> old_instances = list_replaceable_roles(view);
  for (const RoleInstance& instance : old_instances) {
    if (!is_running(instance)) registry_.record_fault(instance.node.id);
  }
  std::erase_if(view.read_version_proxies,
                [&](const RoleInstance& proxy) { return is_isolated(proxy); });

  std::set<NodeId> critical_nodes = list_generation_nodes(view);
  for (const RoleInstance& proxy : view.read_version_proxies) critical_nodes.insert(proxy.node.id);
  registry_.compare_speeds(critical_nodes);
  registry_.get_role_demand().record_generation(view);

  Placement placement = make_placement(view);
  update_instances(RoleKind::read_version_proxy, placement.get_role_counts().read_version_proxies,
                   placement, view.read_version_proxies);
  update_singleton(RoleKind::distributor, placement, view.distributor);
  update_singleton(RoleKind::rate_limiter, placement, view.rate_limiter);
  const std::vector<NodeId> old_wrong_clock_nodes =
      std::exchange(view.wrong_clock_nodes, placement.list_wrong_clock_nodes());
  return list_replaceable_roles(view) != old_instances ||
         view.wrong_clock_nodes != old_wrong_clock_nodes;
}

std::vector<NodeInfo> PlacementReconciler::list_cut_off_proxies(const BrokenLinks& links,
                                                                const ClusterView& view) const {
  if (registry_.get_clock() < next_proxy_replacement_time_) return {};
  NeededLinks generation_links =
      list_needed_links({view.get_generation().log_groups, view.transaction_roles});
  std::vector<NodeInfo> proxy_nodes;
  for (const auto& [node, peer] : links) {
    if (generation_links[node].contains(peer)) return {};
    proxy_nodes.push_back(node == view.transaction_roles.sequencer.node ? peer : node);
  }
  if (list_zones(proxy_nodes).size() != 1) return {};
  return proxy_nodes;
}

bool PlacementReconciler::replace_cut_off_proxies(const BrokenLinks& links, ClusterView& view) {
  const std::vector<NodeInfo> proxy_nodes = list_cut_off_proxies(links, view);
  if (proxy_nodes.empty()) return false;
  CIRRUS_PROBE("a read version proxy with a broken link is replaced without a recovery");
  next_proxy_replacement_time_ = registry_.get_clock() + kProxyFaultMemory;
  registry_.record_link_fault(proxy_nodes.front().id);
  std::erase_if(view.read_version_proxies, [&](const RoleInstance& proxy) {
    return std::ranges::count(proxy_nodes, proxy.node) > 0;
  });
  update_replaceable_roles(view);
  return true;
}

void PlacementReconciler::update_instances(RoleKind kind, uint32_t count, Placement& placement,
                                           std::vector<RoleInstance>& instances) {
  std::erase_if(instances, [&](const RoleInstance& instance) { return !is_running(instance); });
  if (instances.size() > count) instances.resize(count);
  for (RoleInstance& instance : instances) {
    instance = placement.add_movable_role({kind, instance}, random_);
  }
  while (instances.size() < count) {
    const Result<RoleInstance> instance = placement.place_stateless_role(kind, random_);
    if (!instance.is_ok()) break;
    instances.push_back(*instance);
  }
}

void PlacementReconciler::update_singleton(RoleKind kind, Placement& placement,
                                           std::optional<RoleInstance>& instance) {
  std::vector<RoleInstance> instances;
  if (instance) instances.push_back(*instance);
  update_instances(kind, 1, placement, instances);
  instance = instances.empty() ? std::nullopt : std::optional(instances.front());
}

bool PlacementReconciler::is_running(const RoleInstance& instance) const {
  if (!registry_.is_alive(instance.node.id)) return false;
  const NodeRecord& record = *registry_.find_node(instance.node.id);
  const RoleHealth* health = record.find_role(instance.service);
  return record.report.node == instance.node && (health == nullptr || !health->failure);
}

bool PlacementReconciler::is_isolated(const RoleInstance& proxy) {
  const NodeRecord* record = registry_.find_node(proxy.node.id);
  const RoleHealth* health = record == nullptr ? nullptr : record->find_role(proxy.service);
  if (health == nullptr || health->suspected_nodes.empty()) {
    accusation_start_times_.erase(proxy.service);
    return false;
  }
  const Duration now = registry_.get_clock();
  const auto start_time = accusation_start_times_.try_emplace(proxy.service, now).first;
  if (now - start_time->second < options_.accusation_timeout) return false;

  CIRRUS_PROBE("a read version proxy cannot reach a live role");
  accusation_start_times_.erase(start_time);
  for (const NodeId suspect : health->suspected_nodes) {
    accusers_[suspect][proxy.node.id] = now;
    registry_.record_link_fault(suspect);
  }
  registry_.record_link_fault(proxy.node.id);
  return true;
}

Placement PlacementReconciler::make_placement(const ClusterView& view) const {
  Placement placement(registry_, view.state.configuration, controller_);
  add_generation_roles(view, placement);
  return placement;
}

Result<GenerationRoles> PlacementReconciler::propose_roles(const ClusterView& view) {
  return Placement(registry_, view.state.configuration, controller_).place_generation(random_);
}

void PlacementReconciler::record_failed_nodes(const ClusterView* previous_view) {
  if (previous_view != nullptr) {
    initial_penalties_[previous_view->controller] = kDeadNodePenalty;
    for (const RoleAssignment& assignment : list_role_assignments(*previous_view)) {
      initial_penalties_[assignment.node.address] = kDeadNodePenalty;
    }
  }
  for (const auto& [id, record] : registry_.get_records()) {
    initial_penalties_[record.report.node.address] = kDeadNodePenalty;
  }
  for (const auto& [id, record] : registry_.get_records()) {
    if (!registry_.is_alive(record) || registry_.has_hung_disk(id)) continue;
    initial_penalties_[record.report.node.address] = registry_.get_penalty(record);
    if (registry_.get_speeds().is_avoided(id)) initial_avoided_nodes_.push_back(record.report.node);
  }
}

void PlacementReconciler::record_restricted_nodes(const ClusterView& view) {
  initial_restricted_nodes_ = make_placement(view).list_restricted_nodes();
}

// A recovery interrupts the commits, and a node that has failed may fail again. Its return
// therefore moves roles only if they lack CPU time where they are.
bool PlacementReconciler::is_move_justified(const ClusterView& view, const Placement& current) {
  const bool has_busy_node = std::ranges::any_of(list_generation_nodes(view), [&](NodeId node) {
    const NodeRecord* record = registry_.find_node(node);
    return record != nullptr && record->is_busy && current.is_shared(node);
  });
  if (has_busy_node) return true;
  // A node that was found slow since the start justifies a move only while it stays slow.
  Placement as_at_start(registry_, view.state.configuration, controller_);
  as_at_start.restrict_avoided_nodes(initial_avoided_nodes_);
  Placement running(registry_, view.state.configuration, controller_);
  running.restrict_avoided_nodes(initial_avoided_nodes_);
  add_generation_roles(view, running);
  std::map<Address, uint32_t> penalties = initial_penalties_;
  const std::set<NodeId> used_nodes = list_generation_nodes(view);
  for (const NodeInfo& node : initial_avoided_nodes_) {
    if (!used_nodes.contains(node.id)) ++penalties[node.address];
  }
  as_at_start.raise_penalties(penalties);
  const Result<GenerationRoles> roles = as_at_start.place_generation(random_);
  if (!roles.is_ok() || as_at_start.get_cost().contention >= running.get_cost().contention) {
    return false;
  }
  // The placement is greedy, and its ties depend on the running roles. So its cost varies even
  // among the nodes that the last recovery could choose from.
  return std::ranges::any_of(list_roles(roles->log_groups, roles->transaction_roles),
                             [&](const PlacedRole& role) {
                               const Address& address = role.instance.node.address;
                               return !initial_penalties_.contains(address) ||
                                      std::ranges::count(initial_restricted_nodes_, address) > 0;
                             });
}

std::optional<Fault> PlacementReconciler::find_recovery_reason(const ClusterView& view) {
  for (auto& [suspect, accusers] : accusers_) {
    std::erase_if(accusers, [&](const auto& entry) {
      return registry_.get_clock() - entry.second >= kProxyFaultMemory;
    });
    if (accusers.size() < 2) continue;
    return Fault{fmt::format("read version proxies on {} nodes cannot reach node {}",
                             accusers.size(), registry_.describe_node(suspect)),
                 {suspect}};
  }

  Placement proposed(registry_, view.state.configuration, controller_);
  const Result<GenerationRoles> proposed_roles = proposed.place_generation(random_);
  if (!proposed_roles.is_ok()) return std::nullopt;
  if (differs_from_configuration(view)) return Fault{"the configured role counts changed"};
  if (view.get_generation().start_version <= view.state.configuration.min_version) {
    CIRRUS_PROBE("a recovery advances the version");
    return Fault{"an administrator has advanced the version"};
  }

  if (has_late_role(registry_, {view.get_generation().log_groups, view.transaction_roles}) &&
      !has_late_role(registry_, *proposed_roles)) {
    CIRRUS_PROBE("a recovery moves roles out of a late availability zone");
    return Fault{"the heartbeats of an availability zone are late"};
  }

  const Placement current = make_placement(view);
  if (proposed.get_cost().unfitness < current.get_cost().unfitness) {
    CIRRUS_PROBE("a recovery moves roles off unfit nodes");
    Fault fault{
        "a role is on a node that is drained, stopping, slow or low on space, or has a wrong "
        "clock"};
    // An idle disk shows no stall, so only a penalty keeps the next generations off it.
    for (const auto& [id, record] : registry_.get_records()) {
      if (record.disk_speed.is_slower_than_peers()) fault.blamed_nodes.insert(id);
    }
    for (const NodeId node : list_generation_nodes(view)) {
      const NodeRecord* record = registry_.find_node(node);
      if (record == nullptr || !record->recurring_stalls.is_worse_than_peers()) continue;
      CIRRUS_PROBE("a log leaves a disk that stalls repeatedly");
      fault.reason =
          fmt::format("the disk of node {} stalls repeatedly", registry_.describe_node(node));
      fault.blamed_nodes.insert(node);
    }
    return fault;
  }

  const RoleCounts counts = proposed.get_role_counts();
  const bool is_resized =
      differs_from_needed_counts(view, counts) ||
      should_move_sequencer(view.transaction_roles, proposed_roles->transaction_roles, counts,
                            registry_.get_role_demand().get_commit_node_count());
  // Penalties outlast an outage by minutes, and their sum grows with the number of roles.
  const bool can_ignore_penalties = is_resized && is_overloaded(view, counts) &&
                                    !adds_failing_node(registry_, view, *proposed_roles);
  const bool is_as_healthy =
      proposed.get_cost().unfitness <= current.get_cost().unfitness &&
      (can_ignore_penalties || proposed.get_cost().penalty <= current.get_cost().penalty);
  // The placement of this generation has already used an earlier snapshot.
  const bool has_new_snapshot = registry_.get_speeds().get_snapshot_time() > start_time_;
  const std::optional<std::string> slowness =
      has_new_snapshot ? describe_slow_node(registry_, view, *proposed_roles) : std::nullopt;
  const bool is_less_busy = proposed.get_role_count() == current.get_role_count() &&
                            proposed.get_cost().contention < current.get_cost().contention &&
                            (slowness.has_value() || is_move_justified(view, current));
  const size_t skew = compute_log_skew(view.get_generation().log_groups);
  const size_t proposed_skew = compute_log_skew(proposed_roles->log_groups);
  const bool is_better_spread =
      count_confined_groups(proposed_roles->log_groups) <
          count_confined_groups(view.get_generation().log_groups) ||
      (proposed_skew < skew && proposed.get_cost().unfitness <= current.get_cost().unfitness);
  const bool is_better =
      !has_late_role(registry_, *proposed_roles) &&
      (is_better_spread ||
       (is_as_healthy && (is_resized || (is_less_busy && proposed_skew <= skew))));
  if (!is_better) {
    improvement_start_time_.reset();
    return std::nullopt;
  }
  if (!improvement_start_time_) improvement_start_time_ = registry_.get_clock();
  if (registry_.get_clock() - *improvement_start_time_ < options_.placement_improvement_delay) {
    return std::nullopt;
  }
  if (is_better_spread) {
    CIRRUS_PROBE("a recovery spreads the logs over the availability zones");
    return Fault{"the logs can spread over more availability zones"};
  }
  if (is_resized && is_overloaded(view, counts))
    return Fault{"the size or the load of the cluster changed"};
  return Fault{.reason = is_resized ? "fewer roles suffice for the load"
                                    : slowness.value_or("less busy nodes are available"),
               .is_improvement = true};
}

}  // namespace cirrus::controller
