#include "cluster/status/cluster_status.h"

#include <algorithm>
#include <map>
#include <set>

#include "cluster/call_set.h"
#include "cluster/register/controller_discovery.h"
#include "cluster/status/backup_problem.h"
#include "cluster/status/cluster_health.h"
#include "cluster/status/excluded_nodes.h"
#include "protocol/coordinator_messages.h"
#include "protocol/proxy_messages.h"
#include "runtime/combinators.h"

namespace cirrus {
namespace {

using NodeMap = std::map<NodeId, ObservedNode>;

// A client moves to another proxy if one fails, so the silence of one proxy is no outage.
constexpr size_t kMaxProbedProxyCount = 3;
// A controller recovers from a stall within this many request timeouts. Until it does, a late read
// version means load.
constexpr int kProbeTimeoutFactor = 3;

void adopt_controller_status(ControllerStatus controller, ClusterStatus& status, NodeMap& nodes) {
  for (NodeStatus& node : std::exchange(controller.nodes, {})) {
    const NodeId id = node.report.node.id;
    nodes[id] = {std::move(node)};
  }
  status.view = std::exchange(controller.view, std::nullopt);
  status.controller = std::move(controller);
}

// Lists as dead each node that the cluster depends on and that has not been heard from.
void add_referenced_nodes(const ClusterStatus& status, NodeMap& nodes) {
  const auto add_node = [&](const NodeInfo& info) {
    nodes.try_emplace(info.id, ObservedNode{{.report = {.node = info}}});
  };
  if (status.view) {
    for (const RoleAssignment& assignment : list_role_assignments(*status.view))
      add_node(assignment.node);
  }
  if (!status.controller) return;
  for (const TeamStatus& team : status.controller->teams) {
    for (const TeamMember& member : team.team.members) add_node(member.node);
  }
}

std::vector<ObservedNode> sort_by_address(NodeMap nodes) {
  std::vector<ObservedNode> sorted_nodes;
  sorted_nodes.reserve(nodes.size());
  for (auto& [id, node] : nodes) sorted_nodes.push_back(std::move(node));
  std::ranges::sort(sorted_nodes, {}, [](const ObservedNode& node) {
    return std::tie(node.report.node.address, node.report.node.id);
  });
  return sorted_nodes;
}

class StatusCollector {
 public:
  StatusCollector(rpc::Transport& transport, ClusterFile cluster_file, StatusOptions options)
      : transport_(transport),
        discovery_(transport, std::move(cluster_file)),
        options_(std::move(options)) {}

  Task<ClusterStatus> collect_status() {
    const Status controller_status = co_await query_controller();
    if (controller_status.has_error(ErrorCode::permission_denied)) {
      status_.refusal = controller_status.get_error();
    }
    if (!controller_status.is_ok()) {
      status_.problems.push_back("No controller answers: " +
                                 controller_status.get_error().to_string());
      co_await describe_nodes(options_.known_addresses);
    }
    if (!status_.view) co_await describe_nodes(list_first_addresses());
    if (!status_.controller) co_await describe_watchers();
    add_referenced_nodes(status_, nodes_);
    if (options_.include_metrics || !status_.controller)
      co_await describe_nodes(list_node_addresses());
    const std::vector<std::string> exclusions = co_await query_exclusions();
    const Status probe_status = co_await probe_read_version();
    if (probe_status.is_ok()) co_await describe_load();
    if (probe_status.is_ok() && options_.include_largest_tenants) co_await find_largest_tenants();

    status_.nodes = sort_by_address(std::move(nodes_));
    assess_health(status_, probe_status);
    std::ranges::copy(exclusions, std::back_inserter(status_.problems));
    if (probe_status.is_ok()) co_await check_backup();
    is_inconsistent_ = status_.controller && status_.is_recovering() == probe_status.is_ok() &&
                       !probe_status.has_error(ErrorCode::timed_out);
    co_return std::move(status_);
  }

  // Whether the probe has contradicted the controller's earlier answer, as it does if a recovery
  // begins or ends, or a proxy moves, between the two.
  bool is_inconsistent() const { return is_inconsistent_; }

 private:
  // A connection from before a peer's restart fails on its first use.
  template <typename Request>
  Task<Result<typename Request::Reply>> send_request(rpc::Endpoint endpoint, Request request) {
    for (bool is_retry = false;; is_retry = true) {
      auto call = transport_.call(endpoint, request);
      Result<typename Request::Reply> reply = co_await call.get_result(options_.request_timeout);
      if (is_retry || !reply.has_error(ErrorCode::connection_failed)) co_return reply;
    }
  }

  Task<Status> query_controller() {
    Result<Address> address = co_await discovery_.find_controller();
    // The first failure may only have discarded stale connections.
    if (!address.is_ok()) address = co_await discovery_.find_controller();
    CIRRUS_CO_RETURN_IF_ERROR(address);
    Result<ControllerStatus> reply =
        co_await send_request({*address, kControllerService}, ControllerStatusRequest{});
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    adopt_controller_status(*std::move(reply), status_, nodes_);
    co_return Status();
  }

  std::vector<Address> list_first_addresses() const {
    std::vector<Address> addresses = discovery_.get_cluster_file().coordinators;
    if (status_.controller) addresses.push_back(status_.controller->address);
    return addresses;
  }

  std::vector<Address> list_node_addresses() const {
    std::vector<Address> addresses;
    for (const auto& [id, node] : nodes_) {
      if (node.is_alive || !status_.controller) addresses.push_back(node.report.node.address);
    }
    return addresses;
  }

  // The view names neither storage nodes nor spares. Any reachable coordinator knows them.
  Task<> describe_watchers() {
    std::vector<Address> coordinators = discovery_.get_cluster_file().coordinators;
    if (status_.view) {
      std::ranges::copy(status_.view->state.get_coordinator_addresses(),
                        std::back_inserter(coordinators));
    }
    TaskGroup requests(transport_.get_runtime().get_scheduler());
    for (const Address& address : std::set(coordinators.begin(), coordinators.end())) {
      requests.spawn(describe_watchers_of(address));
    }
    co_await requests.join();
  }

  Task<> describe_watchers_of(Address coordinator) {
    Result<ListWatchersReply> reply =
        co_await send_request({coordinator, kCoordinatorService}, ListWatchersRequest{});
    if (reply.is_ok()) co_await describe_nodes(std::move(reply->addresses));
  }

  Task<> describe_nodes(std::vector<Address> addresses) {
    TaskGroup requests(transport_.get_runtime().get_scheduler());
    for (const Address& address : addresses) {
      if (described_addresses_.insert(address).second) requests.spawn(describe_node(address));
    }
    co_await requests.join();
  }

  Task<> describe_node(Address address) {
    Result<DescribeNodeReply> reply =
        co_await send_request({address, kNodeService}, DescribeNodeRequest{});
    if (reply.has_error(ErrorCode::unknown_service)) roleless_addresses_.insert(address);
    if (!reply.is_ok()) co_return;
    ObservedNode& node = nodes_[reply->report.node.id];
    node.report = std::move(reply->report);
    node.metrics = std::move(reply->metrics);
    node.is_alive = true;
    if (reply->view && (!status_.view || status_.view->id < reply->view->id)) {
      status_.view = std::move(reply->view);
    }
  }

  // It skips the coordinators whose silence has already cost a timeout, or is known.
  Task<std::vector<std::string>> query_exclusions() {
    std::set<Address> addresses = roleless_addresses_;
    const std::vector<Address>& coordinators = discovery_.get_cluster_file().coordinators;
    for (const auto& [id, node] : nodes_) {
      const Address& address = node.report.node.address;
      if (node.is_alive && std::ranges::count(coordinators, address) > 0) addresses.insert(address);
    }
    return describe_excluded_nodes(
        transport_, std::move(addresses),
        status_.controller ? std::optional(status_.controller->address) : std::nullopt,
        options_.request_timeout);
  }

  Task<Status> probe_read_version() {
    if (!status_.view || status_.view->read_version_proxies.empty()) {
      co_return make_error(ErrorCode::unavailable, "no read version proxy is known");
    }
    const bool is_service_expected = status_.controller && !status_.is_recovering();
    CallSet<rpc::Endpoint, ReadVersionReply> calls(
        transport_.get_runtime(),
        (is_service_expected ? kProbeTimeoutFactor : 1) * options_.request_timeout);
    const std::vector<RoleInstance>& proxies = status_.view->read_version_proxies;
    const size_t first_index = transport_.get_runtime().get_random().draw_below(proxies.size());
    for (size_t offset = 0; offset < std::min(proxies.size(), kMaxProbedProxyCount); ++offset) {
      const rpc::Endpoint proxy = proxies[(first_index + offset) % proxies.size()].get_endpoint();
      calls.add(proxy, transport_.call(proxy, ReadVersionRequest{}));
    }
    Status status;
    std::set<Address> retried_addresses;
    while (const auto completion = co_await calls.read_next()) {
      const auto& [proxy, reply] = *completion;
      status = reply.to_status();
      if (status.is_ok()) break;
      if (status.has_error(ErrorCode::connection_failed) &&
          retried_addresses.insert(proxy.address).second) {
        calls.add(proxy, transport_.call(proxy, ReadVersionRequest{}));
      }
    }
    co_return status;
  }

  Task<> describe_load() {
    if (!status_.view->rate_limiter) co_return;
    Result<DescribeLoadReply> reply = co_await send_request(
        status_.view->rate_limiter->get_endpoint(), DescribeLoadRequest{options_.load_window});
    if (reply.is_ok()) status_.load = *std::move(reply);
  }

  Task<> check_backup() {
    if (!status_.view->state.configuration.backup || !status_.view->distributor) co_return;
    const Result<BackupStatus> reply =
        co_await send_request(status_.view->distributor->get_endpoint(), BackupStatusRequest{});
    const std::optional<std::string> problem =
        reply.is_ok() ? describe_backup_problem(*reply)
                      : "The state of the backup is unknown: " + reply.get_error().to_string();
    if (problem.has_value()) status_.problems.push_back(*problem);
  }

  Task<> find_largest_tenants() {
    if (!status_.view->distributor) co_return;
    Result<TenantSizesReply> reply = co_await send_request(
        status_.view->distributor->get_endpoint(), FindLargestTenantsRequest{});
    if (reply.is_ok()) status_.largest_tenants = std::move(reply->tenants);
  }

  rpc::Transport& transport_;
  ControllerDiscovery discovery_;
  StatusOptions options_;
  ClusterStatus status_;
  NodeMap nodes_;
  std::set<Address> described_addresses_;
  std::set<Address> roleless_addresses_;  // Of processes that are fenced, or are still starting.
  bool is_inconsistent_ = false;
};

bool is_role_active(const ClusterStatus& status, const NodeReport& report, const RoleHealth& role) {
  if (role.kind == RoleKind::storage) return report.storage && report.storage->team != kNoTeam;
  // No view lists these roles.
  using enum RoleKind;
  if (role.kind == controller || role.kind == backup || role.kind == tenant_copy) return true;
  if (!status.view) return !role.failure;
  return std::ranges::any_of(list_role_assignments(*status.view),
                             [&](const RoleAssignment& assignment) {
                               return assignment.is_current && assignment.kind == role.kind &&
                                      assignment.node.id == report.node.id;
                             });
}

}  // namespace

Version ClusterStatus::get_committed_version() const {
  return std::max(controller->committed_version, view->get_generation().start_version);
}

int64_t ClusterStatus::get_maintenance_seconds() const {
  if (!view || !controller) return 0;
  const Version span = view->state.configuration.maintenance.end_version - get_committed_version();
  return std::max<int64_t>(0, (span + kVersionsPerSecond - 1) / kVersionsPerSecond);
}

const ObservedNode* ClusterStatus::find_node(NodeId node) const {
  const auto entry = std::ranges::find(
      nodes, node, [](const ObservedNode& observed) { return observed.report.node.id; });
  return entry == nodes.end() ? nullptr : &*entry;
}

Task<ClusterStatus> fetch_cluster_status(rpc::Transport& transport, ClusterFile cluster_file,
                                         StatusOptions options) {
  for (bool is_retry = false;; is_retry = true) {
    StatusCollector collector(transport, cluster_file, options);
    ClusterStatus status = co_await collector.collect_status();
    if (is_retry || !collector.is_inconsistent()) co_return status;
  }
}

ClusterStatus assess_controller_status(ControllerStatus controller) {
  ClusterStatus status;
  NodeMap nodes;
  adopt_controller_status(std::move(controller), status, nodes);
  add_referenced_nodes(status, nodes);
  status.nodes = sort_by_address(std::move(nodes));
  assess_health(status, Status());
  status.is_available &= !status.is_recovering();
  return status;
}

std::vector<RoleKind> get_active_roles(const ClusterStatus& status, const ObservedNode& node) {
  if (!node.is_alive) return {};
  std::set<RoleKind> kinds;
  for (const RoleHealth& role : node.report.roles) {
    if (is_role_active(status, node.report, role)) kinds.insert(role.kind);
  }
  return {kinds.begin(), kinds.end()};
}

}  // namespace cirrus
