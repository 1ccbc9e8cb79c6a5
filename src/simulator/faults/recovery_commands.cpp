#include "simulator/faults/recovery_commands.h"

#include <algorithm>
#include <map>
#include <optional>

#include "cluster/register/controller_call.h"
#include "cluster/register/register_client.h"
#include "cluster/status/cluster_status.h"
#include "protocol/controller_messages.h"

namespace cirrus::simulator {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kRecoverTimeout = 20min;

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

// Returns whether `problem` names a team that a recovery waits for, and fewer than two running
// nodes have an intact, persisted copy of that team.
bool is_wait_for_lost_members(SimulatedCluster& cluster, const std::string& problem) {
  if (problem.find("resume without them") == std::string::npos) return false;
  const ClusterSnapshot snapshot = cluster.inspect();
  std::map<TeamId, size_t> copy_counts;
  for (const auto& [id, report] : snapshot.reports) {
    const std::optional<StorageProgress>& copy = report.storage;
    if (copy && !copy->is_damaged && copy->committed_version > 0) ++copy_counts[copy->team];
  }
  return std::ranges::none_of(copy_counts, [&](const auto& entry) {
    return entry.second >= 2 &&
           problem.find(fmt::format("a member of team {},", entry.first)) != std::string::npos;
  });
}

std::vector<LossReport> list_range_losses(std::vector<LossReport> losses) {
  std::erase_if(losses, [](const LossReport& loss) { return loss.parts.empty(); });
  return losses;
}

template <typename Request>
Task<Result<typename Request::Reply>> send_to_controller(SimulatedCluster& cluster,
                                                         Request request) {
  ControllerDiscovery discovery(cluster.get_transport(), cluster.get_cluster_file());
  co_return co_await call_controller(cluster.get_transport(), discovery, std::move(request));
}

// Sets `may_omit_log_groups` if the result needs it.
RecoveryPlan fetch_feasible_plan(SimulatedCluster& cluster, bool& may_omit_log_groups) {
  Result<RecoveryPlan> plan = cluster.run(fetch_recovery_plan(cluster, may_omit_log_groups));
  if (!plan.is_ok() && !std::exchange(may_omit_log_groups, true))
    plan = cluster.run(fetch_recovery_plan(cluster, true));
  return plan.is_ok() ? *plan : RecoveryPlan();
}

}  // namespace

Task<RecoverOutcome> run_recover_command(SimulatedCluster& cluster, RecoverOptions options) {
  return run_recover_procedure(cluster.get_transport(), cluster.get_cluster_file(),
                               std::move(options), [&cluster](std::string_view text) {
                                 cluster.get_world().log("recover_output", std::string(text));
                               });
}

Task<Result<RecoveryPlan>> fetch_recovery_plan(SimulatedCluster& cluster,
                                               bool may_omit_log_groups) {
  return send_to_controller(cluster, PlanRecoveryRequest{may_omit_log_groups});
}

Task<Status> accept_plan(SimulatedCluster& cluster, RecoveryPlan plan,
                         std::vector<LossReport> accepted_losses, bool may_omit_log_groups) {
  AcceptRecoveryPlanRequest request{plan.generation, plan.id, {}, may_omit_log_groups};
  for (const LossReport& loss : accepted_losses) request.accepted_losses.push_back(loss.id);
  const Result<rpc::Empty> reply = co_await send_to_controller(cluster, request);
  co_return reply.to_status();
}

Task<Status> force_recovery(SimulatedCluster& cluster, bool has_unavailable_team,
                            bool may_omit_log_groups) {
  const Result<ControllerStatus> status =
      co_await send_to_controller(cluster, ControllerStatusRequest{});
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const bool lacks_logs =
      status->recovery.phase == RecoveryPhase::fence && status->recovery.duration >= 2s;
  if (!lacks_logs && !has_unavailable_team) co_return Status();
  const Result<RecoveryPlan> plan = co_await fetch_recovery_plan(cluster, may_omit_log_groups);
  CIRRUS_CO_RETURN_IF_ERROR(plan);
  std::vector<LossReport> later_commits;
  for (const LossReport& loss : plan->losses) {
    if (loss.parts.empty()) {
      later_commits.push_back(loss);
    } else if (loss.acceptance == LossAcceptance::required) {
      co_return Status();
    }
  }
  co_return co_await accept_plan(cluster, *plan, later_commits, may_omit_log_groups);
}

std::vector<LossReport> fetch_reported_losses(SimulatedCluster& cluster, bool may_omit_log_groups) {
  return list_range_losses(fetch_feasible_plan(cluster, may_omit_log_groups).losses);
}

std::vector<LossReport> accept_reported_losses(SimulatedCluster& cluster,
                                               bool may_omit_log_groups) {
  const RecoveryPlan plan = fetch_feasible_plan(cluster, may_omit_log_groups);
  std::vector<LossReport> losses = list_range_losses(plan.losses);
  if (losses.empty()) return {};
  const Status status = cluster.run(accept_plan(cluster, plan, plan.losses, may_omit_log_groups));
  cluster.get_world().log("operator_command",
                          fmt::format("recover with {} accepted losses: {}", losses.size(),
                                      status.is_ok() ? "ok" : status.get_error().to_string()));
  return losses;
}

// The second run accepts only the commits that the lost logs alone may hold.
static Status run_recover_with_listed_ids(SimulatedCluster& cluster) {
  RecoverOptions options{.is_data_loss_accepted = true};
  const RecoverOutcome outcome =
      cluster.run(run_recover_command(cluster, options), kRecoverTimeout);
  if (outcome.losses.size() != 1 || !outcome.losses[0].last_kept_version.has_value())
    return outcome.status;
  options.accepted_losses = {outcome.losses[0].id};
  return cluster.run(run_recover_command(cluster, options), kRecoverTimeout).status;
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
  const auto names_lost_members = [&](const std::string& problem) {
    return is_wait_for_lost_members(cluster, problem);
  };
  // No recovery reaches the logs without a majority of the coordinators.
  if (is_advised("cirruskv force-coordinators") && find_lost_disks(cluster).has_coordinator) {
    log_result("force-coordinators", force_running_coordinators(cluster));
  } else if (is_advised("cirruskv recover") &&
             (find_lost_disks(cluster).has_log ||
              std::ranges::any_of(status.problems, names_lost_members))) {
    log_result("recover", run_recover_with_listed_ids(cluster));
  }
}

}  // namespace cirrus::simulator
