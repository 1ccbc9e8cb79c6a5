#include "simulator/cluster/cluster_snapshot.h"

#include <set>

#include "cluster/streams/metadata_follower.h"
#include "protocol/controller_messages.h"
#include "protocol/sequencer_messages.h"
#include "runtime/combinators.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kDescribeTimeout = 100ms;
constexpr Duration kMetadataTimeout = 1s;
constexpr Version kMaxStorageLag = 2 * kVersionsPerSecond;

Task<Result<DescribeNodeReply>> describe_node(rpc::Transport& transport, Address address) {
  const rpc::Endpoint endpoint{address, kNodeService};
  Result<DescribeNodeReply> reply =
      co_await transport.call(endpoint, DescribeNodeRequest{}).get_result(kDescribeTimeout);
  // The first request after a node's power loss finds the old connection reset.
  if (!reply.has_error(ErrorCode::connection_failed)) co_return reply;
  co_return co_await transport.call(endpoint, DescribeNodeRequest{}).get_result(kDescribeTimeout);
}

Task<std::optional<Metadata>> read_metadata(rpc::Transport& transport, ClusterView view) {
  const Result<CommittedVersionReply> committed =
      co_await transport
          .call(view.transaction_roles.sequencer.get_endpoint(), CommittedVersionRequest{})
          .get_result(kMetadataTimeout);
  if (!committed.is_ok()) co_return std::nullopt;
  ViewHolder views;
  views.update(std::move(view));
  MetadataFollower follower(transport, views);
  const bool is_current =
      co_await follower.wait_for_position(committed->last_delta_version, kMetadataTimeout);
  if (!is_current) co_return std::nullopt;
  co_return follower.get_metadata();
}

std::vector<RoleInstance> list_instances(const ClusterView& view, RoleKind role) {
  std::vector<RoleInstance> instances;
  switch (role) {
    case RoleKind::coordinator:
      for (const NodeInfo& node : view.state.coordinators) instances.push_back({node});
      return instances;
    case RoleKind::controller:
      return {{NodeInfo{.address = view.controller}}};
    case RoleKind::sequencer:
      return {view.transaction_roles.sequencer};
    case RoleKind::read_version_proxy:
      return view.read_version_proxies;
    case RoleKind::commit_proxy:
      return view.transaction_roles.commit_proxies;
    case RoleKind::resolver:
      return view.transaction_roles.resolvers;
    case RoleKind::log:
      for (const LogGroup& group : view.get_generation().log_groups) {
        instances.insert(instances.end(), group.replicas.begin(), group.replicas.end());
      }
      return instances;
    case RoleKind::distributor:
    case RoleKind::backup:
    case RoleKind::tenant_copy:
      if (view.distributor.has_value()) instances.push_back(*view.distributor);
      return instances;
    case RoleKind::rate_limiter:
      if (view.rate_limiter.has_value()) instances.push_back(*view.rate_limiter);
      return instances;
    case RoleKind::storage:
      break;
  }
  return instances;
}

// The zones that can provide a coordinator.
std::set<std::string> list_undrained_zones(const ClusterSnapshot& snapshot) {
  std::set<std::string> zones;
  for (const auto& [id, report] : snapshot.reports) {
    if (!snapshot.view->state.configuration.is_drained(id)) zones.insert(report.node.zone);
  }
  return zones;
}

Status check_instances(const ClusterSnapshot& snapshot, RoleKind role) {
  for (const RoleInstance& instance : list_instances(*snapshot.view, role)) {
    const auto report = snapshot.reports.find(instance.node.id);
    const auto is_healthy = [&](const RoleHealth& health) {
      return health.kind == role && !health.failure.has_value();
    };
    if (report == snapshot.reports.end() ||
        std::ranges::none_of(report->second.roles, is_healthy)) {
      return make_error(ErrorCode::unavailable, "the {} on {} is not running", get_role_name(role),
                        instance.node.address.host);
    }
  }
  return {};
}

// Requires: every coordinator has a report.
Status check_register(const ClusterSnapshot& snapshot) {
  for (const NodeInfo& node : snapshot.view->state.coordinators) {
    if (snapshot.reports.at(node.id).register_stamp >= snapshot.view->register_stamp) continue;
    return make_error(ErrorCode::unavailable, "the coordinator on {} lacks the published value",
                      node.address.host);
  }
  return {};
}

Status check_team(const ClusterSnapshot& snapshot, const Team& team, Version minimum_version) {
  std::set<std::string> zones;
  for (const TeamMember& member : team.members) {
    const auto report = snapshot.reports.find(member.node.id);
    const StorageProgress progress = report == snapshot.reports.end()
                                         ? StorageProgress{}
                                         : report->second.storage.value_or(StorageProgress{});
    if (!member.is_ready || report == snapshot.reports.end() ||
        !has_recoverable_copy(team.id, member, report->second) ||
        progress.applied_version < minimum_version) {
      return make_error(
          ErrorCode::unavailable,
          "member {} of team {} has no current copy: is_reachable {}, is_ready {}, "
          "team {}, has_complete_copy {}, applied_version {} of {}, durable_version {} of {}",
          member.node.address.host, team.id, report != snapshot.reports.end(), member.is_ready,
          progress.team, progress.has_complete_copy, progress.applied_version, minimum_version,
          progress.durable_version, member.retention_version);
    }
    zones.insert(member.node.zone);
  }
  if (zones.size() >= snapshot.view->state.configuration.replica_count) return {};
  return make_error(ErrorCode::unavailable, "team {} spans only {} zones", team.id, zones.size());
}

Status check_storage(const ClusterSnapshot& snapshot) {
  Version minimum_version = snapshot.view->get_generation().start_version;
  for (const auto& [id, report] : snapshot.reports) {
    if (!report.storage.has_value()) continue;
    minimum_version = std::max(minimum_version, report.storage->applied_version - kMaxStorageLag);
  }
  std::set<TeamId> teams;
  for (const auto shard : snapshot.metadata->get_shards()) {
    teams.insert(shard.value.owner);
    if (shard.value.destination != kNoTeam) teams.insert(shard.value.destination);
  }
  if (teams.contains(kNoTeam)) return make_error(ErrorCode::unavailable, "a shard has no team");
  for (const TeamId team : teams) {
    CIRRUS_RETURN_IF_ERROR(
        check_team(snapshot, *snapshot.metadata->find_team(team), minimum_version));
  }
  return {};
}

}  // namespace

std::vector<Address> ClusterSnapshot::find_role_addresses(RoleKind role) const {
  std::vector<Address> addresses;
  if (role == RoleKind::storage) {
    for (const auto& [id, report] : reports) {
      if (report.storage.value_or(StorageProgress{}).team == kNoTeam) continue;
      addresses.push_back(report.node.address);
    }
  } else if (view.has_value()) {
    for (const RoleInstance& instance : list_instances(*view, role)) {
      addresses.push_back(instance.node.address);
    }
  }
  return addresses;
}

Status ClusterSnapshot::check_full_replication() const {
  if (!view.has_value()) return make_error(ErrorCode::unavailable, "no node has a view");
  for (const RoleKind role : {RoleKind::coordinator, RoleKind::log, RoleKind::sequencer,
                              RoleKind::commit_proxy, RoleKind::resolver}) {
    CIRRUS_RETURN_IF_ERROR(check_instances(*this, role));
  }
  CIRRUS_RETURN_IF_ERROR(check_register(*this));
  if (!metadata.has_value()) {
    return make_error(ErrorCode::unavailable, "the current metadata cannot be read");
  }
  CIRRUS_RETURN_IF_ERROR(check_storage(*this));
  if (view->state.generations.size() == 1) return {};
  return make_error(ErrorCode::unavailable, "{} old generations are not retired",
                    view->state.generations.size() - 1);
}

void ClusterSnapshot::remove_irreplaceable_coordinator() {
  if (!view.has_value()) return;
  std::vector<NodeInfo>& coordinators = view->state.coordinators;
  const auto is_absent = [&](const NodeInfo& node) { return !reports.contains(node.id); };
  if (coordinators.size() % 2 == 0 || std::ranges::count_if(coordinators, is_absent) != 1) return;
  std::set<std::string> free_zones = list_undrained_zones(*this);
  for (const NodeInfo& node : coordinators) {
    if (is_absent(node) && view->state.configuration.is_drained(node.id)) return;
    if (!is_absent(node)) free_zones.erase(node.zone);
  }
  if (free_zones.empty()) std::erase_if(coordinators, is_absent);
}

Status ClusterSnapshot::check_coordinator_count(size_t expected_count) const {
  const std::set<std::string> zones = list_undrained_zones(*this);
  const size_t count = view->state.coordinators.size();
  if (count >= expected_count || zones.size() < expected_count) return {};
  return make_error(ErrorCode::unavailable, "{} zones have only {} of {} coordinators",
                    zones.size(), count, expected_count);
}

Task<ClusterSnapshot> take_snapshot(rpc::Transport& transport, std::vector<Address> nodes,
                                    bool should_read_metadata) {
  std::vector<Task<Result<DescribeNodeReply>>> requests;
  requests.reserve(nodes.size());
  for (const Address& address : nodes) requests.push_back(describe_node(transport, address));
  std::vector<Result<DescribeNodeReply>> replies = co_await run_all(std::move(requests));

  ClusterSnapshot snapshot;
  for (Result<DescribeNodeReply>& reply : replies) {
    if (!reply.is_ok()) continue;
    snapshot.reports[reply->report.node.id] = reply->report;
    if (reply->view.has_value() &&
        (!snapshot.view.has_value() || snapshot.view->id < reply->view->id)) {
      snapshot.view = std::move(reply->view);
    }
  }
  if (should_read_metadata && snapshot.view.has_value()) {
    snapshot.metadata = co_await read_metadata(transport, *snapshot.view);
  }
  co_return snapshot;
}

}  // namespace cirrus::simulator
