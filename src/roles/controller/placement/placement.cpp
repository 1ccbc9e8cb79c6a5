#include "roles/controller/placement/placement.h"

#include <algorithm>
#include <tuple>

#include "cluster/status/clock_comparison.h"
#include "roles/controller/placement/spread_guard.h"

namespace cirrus::controller {
namespace {

// Relative demands on a node's event loop.
constexpr uint32_t kStorageLoad = 8;
constexpr uint32_t kBusyRoleLoad = 4;
constexpr uint32_t kControllerLoad = 2;
constexpr uint32_t kLightRoleLoad = 1;
// A role is better off on a slow node than beside another busy role.
constexpr uint32_t kSlowNodeLoad = 3;

// If only unfit nodes are left, the least unfit one gets the role.
constexpr uint32_t kDrainedUnfitness = 1;
constexpr uint32_t kRecurringStallUnfitness = 1;
constexpr uint32_t kLowSpaceUnfitness = 2;
constexpr uint32_t kSlowDiskUnfitness = 4;
constexpr uint32_t kSlowLinkUnfitness = 64;
constexpr uint32_t kWrongClockUnfitness = 64;
constexpr uint32_t kStoppingUnfitness = 128;

// A further log on a node with this many is worse than a log on a node with earlier faults.
constexpr uint32_t kCrowdedLogCount = 2;

// Above that of any history of faults.
constexpr uint32_t kHungDiskPenalty = 1'000'000;

bool is_light_role(RoleKind kind) {
  return kind == RoleKind::distributor || kind == RoleKind::rate_limiter;
}

uint32_t get_role_load(RoleKind kind) {
  return is_light_role(kind) ? kLightRoleLoad : kBusyRoleLoad;
}

bool accepts_role(const NodeReport& report, RoleKind kind) {
  return kind == RoleKind::log ? report.capabilities.log : report.capabilities.stateless;
}

bool is_proxy(const RoleHealth& role) {
  return role.kind == RoleKind::commit_proxy || role.kind == RoleKind::read_version_proxy;
}

// Lower is better. Each client of a proxy that moves to another node needs a new connection. The
// clients also make its node look slow, so this outranks the speed at the moment.
int rank_client_connections(RoleKind kind, const NodeReport& report) {
  int rank = 0;
  for (const RoleHealth& role : report.roles) {
    if (!is_proxy(role)) continue;
    if (role.kind == kind) return -1;
    rank = 1;
  }
  return rank;
}

}  // namespace

std::string describe_role(const PlacedRole& role) {
  return fmt::format("the {} on {}", get_role_name(role.kind),
                     role.instance.node.address.to_string());
}

std::vector<PlacedRole> list_roles(const std::vector<LogGroup>& log_groups,
                                   const TransactionRoles& transaction_roles) {
  std::vector<PlacedRole> roles;
  const auto append_roles = [&](RoleKind kind, const std::vector<RoleInstance>& instances) {
    for (const RoleInstance& instance : instances) roles.push_back({kind, instance});
  };
  for (const LogGroup& group : log_groups) append_roles(RoleKind::log, group.replicas);
  append_roles(RoleKind::commit_proxy, transaction_roles.commit_proxies);
  append_roles(RoleKind::resolver, transaction_roles.resolvers);
  roles.push_back({RoleKind::sequencer, transaction_roles.sequencer});
  return roles;
}

size_t compute_log_skew(const std::vector<LogGroup>& log_groups) {
  size_t skew = 0;
  for (const LogGroup& group : log_groups) {
    skew = std::max(skew, compute_skew(list_nodes(group.replicas)));
  }
  return skew;
}

Placement::Placement(const NodeRegistry& registry, const ClusterConfiguration& configuration,
                     NodeId controller)
    : registry_(registry), configuration_(configuration) {
  std::vector<const NodeReport*> live_reports;
  for (const auto& [id, record] : registry.get_records()) {
    if (registry.is_alive(record)) live_reports.push_back(&record.report);
  }
  const ClockComparison clocks(live_reports);
  for (const auto& [id, record] : registry.get_records()) {
    if (!registry.is_alive(record)) continue;
    candidates_[id] = {.record = &record,
                       .has_hung_disk = registry.has_hung_disk(id),
                       .has_wrong_clock = clocks.has_wrong_clock(record.report),
                       .has_just_failed = registry.has_just_failed(record),
                       .is_slow = registry.get_speeds().is_slow(id),
                       .is_avoided = registry.get_speeds().is_avoided(id),
                       .is_usable_for_log = is_usable_for_log(registry, configuration, record),
                       .link_faults = registry.get_link_faults(record),
                       .penalty = registry.get_penalty(record),
                       .load = (record.report.capabilities.storage ? kStorageLoad : 0) +
                               (id == controller ? kControllerLoad : 0),
                       .zone_load = &zone_loads_[record.report.node.zone],
                       .zone_proxy_count = &zone_proxy_counts_[record.report.node.zone]};
    *candidates_[id].zone_proxy_count += std::ranges::count_if(record.report.roles, is_proxy);
  }
  for (const NodeId node : configuration.drained_nodes) {
    if (const auto entry = candidates_.find(node); entry != candidates_.end()) {
      entry->second.is_drained = true;
      entry->second.is_retired = configuration.is_retired(node);
    }
  }
}

std::vector<NodeId> Placement::list_wrong_clock_nodes() const {
  std::vector<NodeId> nodes;
  for (const auto& [id, candidate] : candidates_) {
    if (candidate.has_wrong_clock) nodes.push_back(id);
  }
  return nodes;
}

std::vector<Address> Placement::list_restricted_nodes() const {
  std::vector<Address> addresses;
  for (const auto& [id, candidate] : candidates_) {
    const NodeRecord& record = *candidate.record;
    if (compute_cost(RoleKind::log, candidate).unfitness > 0 || candidate.has_wrong_clock ||
        candidate.is_avoided || record.has_lacked_log_space || record.report.lacks_metadata) {
      addresses.push_back(record.report.node.address);
    }
  }
  return addresses;
}

RoleCounts Placement::get_role_counts() const {
  const auto measure_pool = [this](bool NodeCapabilities::* capability) {
    uint32_t node_count = 0;
    HashSet<std::string_view> hosts;
    for (const auto& [id, candidate] : candidates_) {
      const NodeReport& report = candidate.record->report;
      if (candidate.is_drained || !(report.capabilities.*capability)) continue;
      ++node_count;
      hosts.insert(report.node.address.host);
    }
    return NodePool{node_count, static_cast<uint32_t>(hosts.size())};
  };
  return registry_.get_role_demand().compute_counts(
      configuration_, {.stateless = measure_pool(&NodeCapabilities::stateless),
                       .log = measure_pool(&NodeCapabilities::log),
                       .storage = measure_pool(&NodeCapabilities::storage)});
}

Result<GenerationRoles> Placement::place_generation(Random& random) {
  const RoleCounts counts = get_role_counts();
  GenerationRoles roles;
  while (roles.log_groups.size() < counts.log_groups) {
    Result<LogGroup> group = place_log_group(random);
    CIRRUS_RETURN_IF_ERROR(group);
    roles.log_groups.push_back(*std::move(group));
  }
  TransactionRoles& stateless = roles.transaction_roles;
  CIRRUS_RETURN_IF_ERROR(place_stateless_roles(RoleKind::commit_proxy, counts.commit_proxies,
                                               random, stateless.commit_proxies));
  // Each of these roles would add two hops to a commit on a node of its own.
  const Candidate& sequencer_node = counts.has_sequencer_node
                                        ? *find_best_candidate(RoleKind::sequencer, {})
                                        : candidates_.at(stateless.commit_proxies.front().node.id);
  stateless.sequencer = assign_role(RoleKind::sequencer, sequencer_node, random);
  if (!counts.has_resolver_nodes) {
    stateless.resolvers.push_back(assign_role(RoleKind::resolver, sequencer_node, random));
  }
  CIRRUS_RETURN_IF_ERROR(
      place_stateless_roles(RoleKind::resolver, counts.resolvers, random, stateless.resolvers));
  return roles;
}

Result<RoleInstance> Placement::place_stateless_role(RoleKind kind, Random& random) {
  const Candidate* candidate = find_best_candidate(kind, {});
  if (candidate == nullptr) {
    return make_error(ErrorCode::unavailable, "a live node that accepts stateless roles{}",
                      describe_retired_nodes(kind));
  }
  return assign_role(kind, *candidate, random);
}

Status Placement::place_stateless_roles(RoleKind kind, uint32_t count, Random& random,
                                        std::vector<RoleInstance>& instances) {
  while (instances.size() < count) {
    Result<RoleInstance> instance = place_stateless_role(kind, random);
    CIRRUS_RETURN_IF_ERROR(instance);
    instances.push_back(*std::move(instance));
  }
  return {};
}

Result<LogGroup> Placement::place_log_group(Random& random) {
  LogGroup group;
  while (group.replicas.size() < configuration_.replica_count) {
    const Candidate* candidate = find_best_candidate(RoleKind::log, list_nodes(group.replicas));
    if (candidate == nullptr) {
      return make_error(ErrorCode::unavailable,
                        "live nodes that accept logs in {} zones (found in {}){}",
                        configuration_.replica_count, group.replicas.size(),
                        describe_retired_nodes(RoleKind::log));
    }
    group.replicas.push_back(assign_role(RoleKind::log, *candidate, random));
  }
  return group;
}

void Placement::raise_penalties(const std::map<Address, uint32_t>& penalties) {
  for (auto& [id, candidate] : candidates_) {
    const auto entry = penalties.find(candidate.record->report.node.address);
    if (entry == penalties.end()) continue;
    candidate.penalty = std::max(candidate.penalty, entry->second);
    candidate.has_just_failed |= entry->second >= kDeadNodePenalty;
  }
}

void Placement::restrict_avoided_nodes(const std::vector<NodeInfo>& nodes) {
  for (auto& [id, candidate] : candidates_) {
    candidate.is_avoided &= std::ranges::count(nodes, id, &NodeInfo::id) > 0;
  }
}

bool Placement::is_shared(NodeId node) const {
  const auto entry = candidates_.find(node);
  return entry != candidates_.end() && entry->second.load > kBusyRoleLoad;
}

void Placement::add_role(const PlacedRole& role) {
  const auto entry = candidates_.find(role.instance.node.id);
  if (entry == candidates_.end()) return;
  Candidate& candidate = entry->second;
  const PlacementCost cost = compute_cost(role.kind, candidate);
  cost_.unfitness += cost.unfitness;
  cost_.penalty += cost.penalty;
  cost_.contention += cost.contention;
  ++role_count_;
  if (role.kind == RoleKind::log) ++candidate.log_count;
  candidate.has_generation_role |=
      !is_light_role(role.kind) && role.kind != RoleKind::read_version_proxy;
  candidate.load += get_role_load(role.kind);
  *candidate.zone_load += get_role_load(role.kind);
}

RoleInstance Placement::add_movable_role(const PlacedRole& role, Random& random) {
  const Candidate& current = candidates_.at(role.instance.node.id);
  const PlacementCost cost = compute_cost(role.kind, current);
  const bool is_late = registry_.is_in_late_availability_zone(role.instance.node.id);
  const Candidate* best = cost.unfitness > 0 || current.is_avoided || is_late
                              ? find_best_candidate(role.kind, {})
                              : nullptr;
  if (best != nullptr) {
    const PlacementCost best_cost = compute_cost(role.kind, *best);
    if (best_cost.unfitness < cost.unfitness ||
        (is_late && best_cost.unfitness == cost.unfitness && best->link_faults.count == 0) ||
        (current.is_avoided && !best->is_avoided && best_cost < cost)) {
      return assign_role(role.kind, *best, random);
    }
  }
  add_role(role);
  return role.instance;
}

PlacementCost Placement::compute_cost(RoleKind kind, const Candidate& candidate) {
  const NodeRecord& record = *candidate.record;
  PlacementCost cost{.penalty = candidate.penalty, .contention = candidate.load};
  if (candidate.is_avoided) cost.contention += kSlowNodeLoad;
  if (candidate.is_drained) cost.unfitness += kDrainedUnfitness;
  if (record.report.is_link_slow) cost.unfitness += kSlowLinkUnfitness;
  if (record.report.is_stopping) cost.unfitness += kStoppingUnfitness;
  if (kind == RoleKind::log) {
    if (record.is_space_low) cost.unfitness += kLowSpaceUnfitness;
    if (record.recurring_stalls.is_worse_than_peers()) cost.unfitness += kRecurringStallUnfitness;
    if (record.disk_speed.is_slower_than_peers()) cost.unfitness += kSlowDiskUnfitness;
    if (candidate.has_hung_disk) cost.penalty += kHungDiskPenalty;
  } else {
    if (candidate.has_wrong_clock) cost.unfitness += kWrongClockUnfitness;
    if (record.disk_speed.is_slow()) ++cost.penalty;
    // A node that could hold a log is kept free for one.
    if (record.report.capabilities.log) cost.contention += kLightRoleLoad;
  }
  return cost;
}

// Whether `group` lacks only one replica, and that one must be in another availability zone.
bool Placement::must_leave_availability_zone(NodeSpan group) const {
  if (group.empty() || group.size() + 1 != configuration_.replica_count) return false;
  const std::string& availability_zone = group.front().availability_zone;
  if (availability_zone.empty() ||
      count_colocated_members(group, group.front()) + 1 < group.size()) {
    return false;
  }
  std::vector<NodeInfo> log_nodes;
  for (const auto& [id, candidate] : candidates_) {
    if (candidate.is_usable_for_log) log_nodes.push_back(candidate.record->report.node);
  }
  return must_spread_beyond(registry_, availability_zone, log_nodes);
}

const Placement::Candidate* Placement::find_best_candidate(RoleKind kind, NodeSpan group) const {
  const bool must_spread = must_leave_availability_zone(group);
  const auto is_crowded = [kind](const Candidate& candidate) {
    return kind == RoleKind::log && candidate.log_count >= kCrowdedLogCount;
  };
  const bool has_crowded_node =
      std::ranges::any_of(candidates_, [&](const auto& entry) { return is_crowded(entry.second); });
  const auto get_rank = [&](const Candidate& candidate) {
    const PlacementCost cost = compute_cost(kind, candidate);
    // The generation's first commit waits until each commit proxy's node has the metadata.
    const bool would_delay =
        kind == RoleKind::commit_proxy && candidate.record->report.lacks_metadata;
    // An unfit node can run a role, and one with a hung or full disk or a cut link cannot.
    const bool would_block =
        kind == RoleKind::log &&
        (candidate.has_hung_disk || candidate.record->report.is_recruitment_awaiting_space);
    // Otherwise a log on a less fit node would start one recovery after another to move back.
    const bool may_block = kind == RoleKind::log && candidate.record->has_lacked_log_space;
    // The spread outranks a penalty, but must not bring the next attempt back to a failing node.
    const NodeInfo& node = candidate.record->report.node;
    const bool is_excluded_from_spread =
        kind == RoleKind::log && candidate.has_just_failed && !node.availability_zone.empty();
    const size_t colocated_count = is_excluded_from_spread ? configuration_.replica_count
                                                           : count_colocated_members(group, node);
    // Penalties last for minutes after an outage, and would gather all logs on one node. But the
    // next attempt must not leave a crowded node for a failing one.
    const bool is_last_resort =
        has_crowded_node && (is_crowded(candidate) || candidate.has_just_failed);
    // Every commit waits for a role of the generation, but only its clients for another proxy.
    const bool would_slow_commits = is_light_role(kind) && candidate.has_generation_role;
    // No suspicion outranks this, because the controller's own link may have caused them all.
    const bool would_confine =
        must_spread && (!candidate.is_usable_for_log || count_colocated_members(group, node) > 0);
    return std::tuple(would_confine, would_block, candidate.link_faults, may_block, cost.unfitness,
                      colocated_count, is_last_resort, cost.penalty, would_delay, cost.contention,
                      would_slow_commits, rank_client_connections(kind, candidate.record->report),
                      candidate.is_slow, *candidate.zone_load, *candidate.zone_proxy_count);
  };
  const Candidate* best = nullptr;
  for (const auto& [id, candidate] : candidates_) {
    const NodeReport& report = candidate.record->report;
    if (candidate.is_retired || !accepts_role(report, kind) || is_zone_used(group, report.node)) {
      continue;
    }
    if (best == nullptr || get_rank(candidate) < get_rank(*best)) best = &candidate;
  }
  return best;
}

// Returns a suffix for the description of missing nodes.
std::string Placement::describe_retired_nodes(RoleKind kind) const {
  std::string addresses;
  for (const auto& [id, candidate] : candidates_) {
    const NodeReport& report = candidate.record->report;
    if (candidate.is_retired && accepts_role(report, kind)) {
      addresses += " " + report.node.address.to_string();
    }
  }
  if (addresses.empty()) return {};
  return ", or for `cirruskv drain --undo` of drained nodes that will not be wiped:" + addresses;
}

RoleInstance Placement::assign_role(RoleKind kind, const Candidate& candidate, Random& random) {
  PlacedRole role{kind, {candidate.record->report.node, draw_identifier(random)}};
  add_role(role);
  return role.instance;
}

}  // namespace cirrus::controller
