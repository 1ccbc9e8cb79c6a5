#include "simulator/faults/recovery_commands.h"

#include <algorithm>
#include <optional>

#include "cluster/register/controller_discovery.h"
#include "cluster/register/register_client.h"
#include "cluster/status/cluster_status.h"
#include "protocol/controller_messages.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kRequestTimeout = 10s;

template <typename Request>
Task<Result<typename Request::Reply>> send_request(SimulatedCluster& cluster,
                                                   rpc::Endpoint endpoint, Request request) {
  auto call = cluster.get_transport().call(endpoint, request);
  co_return co_await call.get_result(kRequestTimeout);
}

Status force_running_coordinators(SimulatedCluster& cluster) {
  std::vector<Address> running_nodes;
  for (const Process* node : cluster.get_nodes()) {
    if (node->is_running()) running_nodes.push_back(node->get_address());
  }
  std::vector<Address> coordinators = cluster.get_cluster_file().coordinators;
  std::erase_if(coordinators, [&](const Address& address) {
    return std::ranges::count(running_nodes, address) == 0;
  });
  return cluster.run(force_coordinators(cluster.get_transport(), running_nodes, coordinators));
}

std::optional<RegisterValue> fetch_newest_register_value(SimulatedCluster& cluster,
                                                         const ClusterSnapshot& snapshot) {
  RegisterState newest;
  for (const auto& [id, report] : snapshot.reports) {
    const Result<ReadRegisterReply> reply = cluster.run(
        send_request(cluster, {report.node.address, kCoordinatorService}, ReadRegisterRequest{}));
    if (!reply.is_ok() || !reply->state.value.has_value()) continue;
    // A writer that is no voter may hold a value that no claim will ever read.
    for (const VoterSet& voters : reply->state.value->get_voter_sets()) {
      if (std::ranges::count(voters, id, &NodeInfo::id) != 0) newest.merge(reply->state);
    }
  }
  return newest.value;
}

bool has_intact_log(const ClusterSnapshot& snapshot, const RoleInstance& log) {
  const auto report = snapshot.reports.find(log.node.id);
  return report != snapshot.reports.end() &&
         std::ranges::any_of(report->second.roles, [&](const RoleHealth& role) {
           return role.service == log.service &&
                  (!role.failure.has_value() || role.failure->code == ErrorCode::generation_ended);
         });
}

// What the newest register value names, and no running node has.
struct LostDisks {
  bool has_coordinator = false;
  bool has_log = false;
};

LostDisks find_lost_disks(SimulatedCluster& cluster) {
  const ClusterSnapshot snapshot = cluster.inspect();
  const std::optional<RegisterValue> value = fetch_newest_register_value(cluster, snapshot);
  LostDisks lost_disks;
  if (!value.has_value()) return lost_disks;
  for (const VoterSet& voters : value->get_voter_sets()) {
    for (const NodeInfo& voter : voters) {
      lost_disks.has_coordinator |= !snapshot.reports.contains(voter.id);
    }
  }
  if (value->state.generations.empty()) return lost_disks;
  for (const LogGroup& group : value->state.generations.back().log_groups) {
    for (const RoleInstance& log : group.replicas) {
      lost_disks.has_log |= !has_intact_log(snapshot, log);
    }
  }
  return lost_disks;
}

}  // namespace

Task<Status> force_recovery(SimulatedCluster& cluster, bool has_unavailable_team,
                            bool may_omit_log_groups) {
  rpc::Transport& transport = cluster.get_transport();
  ControllerDiscovery discovery(transport, cluster.get_cluster_file());
  const Result<Address> address = co_await discovery.find_controller();
  CIRRUS_CO_RETURN_IF_ERROR(address);
  const rpc::Endpoint controller{*address, kControllerService};
  const Result<ControllerStatus> status =
      co_await transport.call(controller, ControllerStatusRequest{});
  CIRRUS_CO_RETURN_IF_ERROR(status);
  RecoverFromFewerLogsRequest request{
      status->recovery.previous_generation, {}, may_omit_log_groups};
  if (status->recovery.phase == RecoveryPhase::complete && has_unavailable_team) {
    request.generation = status->view->get_generation().id;
  } else if (status->recovery.phase != RecoveryPhase::fence || status->recovery.duration < 2s) {
    co_return Status();
  }
  const Result<rpc::Empty> reply = co_await transport.call(controller, request);
  co_return reply.to_status();
}

std::vector<LossReport> fetch_reported_losses(SimulatedCluster& cluster) {
  const std::optional<ClusterView> view = cluster.inspect().view;
  if (!view.has_value() || !view->distributor.has_value()) return {};
  const Result<SalvageStatus> status =
      cluster.run(send_request(cluster, view->distributor->get_endpoint(), SalvageStatusRequest{}));
  if (!status.is_ok() || (status->is_pending && !status->needs_operator)) return {};
  return status->losses;
}

std::vector<LossReport> accept_reported_losses(SimulatedCluster& cluster) {
  std::vector<LossReport> losses = fetch_reported_losses(cluster);
  const std::optional<ClusterView> view = cluster.inspect().view;
  if (losses.empty() || !view.has_value()) return {};
  RecoverFromFewerLogsRequest request{view->get_generation().id};
  for (const LossReport& loss : losses) request.accepted_losses.push_back(loss.id);
  const Result<rpc::Empty> reply =
      cluster.run(send_request(cluster, {view->controller, kControllerService}, request));
  cluster.get_world().log("operator_command",
                          fmt::format("recover with {} accepted losses: {}", losses.size(),
                                      reply.is_ok() ? "ok" : reply.get_error().to_string()));
  return losses;
}

void run_advised_command(SimulatedCluster& cluster) {
  const ClusterStatus status =
      cluster.run(fetch_cluster_status(cluster.get_transport(), cluster.get_cluster_file()));
  const auto is_advised = [&](std::string_view command) {
    return std::ranges::any_of(status.problems, [&](const std::string& problem) {
      return problem.find(command) != std::string::npos;
    });
  };
  const auto log_result = [&](std::string_view command, const Status& result) {
    cluster.get_world().log(
        "operator_command",
        fmt::format("{}: {}", command, result.is_ok() ? "ok" : result.get_error().to_string()));
  };
  // No recovery reaches the logs without a majority of the coordinators.
  if (is_advised("cirruskv force-coordinators") && find_lost_disks(cluster).has_coordinator) {
    log_result("force-coordinators", force_running_coordinators(cluster));
  } else if (is_advised("cirruskv recover") && find_lost_disks(cluster).has_log) {
    log_result("recover", cluster.run(force_recovery(cluster, false)));
  }
}

}  // namespace cirrus::simulator
