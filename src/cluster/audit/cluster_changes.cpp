#include "cluster/audit/cluster_changes.h"

#include <fmt/ranges.h>

namespace cirrus {
namespace {

std::string join_addresses(const std::vector<Address>& addresses) {
  std::vector<std::string> texts(addresses.size());
  std::ranges::transform(addresses, texts.begin(), &Address::to_string);
  return fmt::format("{}", fmt::join(texts, ","));
}

std::string describe_target(const DrainTarget& target) {
  if (!target.zone.empty()) return "zone " + escape_bytes(target.zone);
  if (target.availability_zone.empty()) return escape_bytes(target.address);
  return "availability zone " + escape_bytes(target.availability_zone);
}

void describe_drains(std::string_view verb, const std::vector<NodeId>& nodes,
                     const std::vector<DrainTarget>& targets, ChangeDescriptions& changes) {
  for (const NodeId node : nodes) changes.push_back(fmt::format("{} node {:016x}", verb, node));
  for (const DrainTarget& target : targets) {
    changes.push_back(fmt::format("{} {}", verb, describe_target(target)));
  }
}

std::string describe_maintenance(const Maintenance& maintenance) {
  const std::string target = describe_target({{}, maintenance.zone, maintenance.availability_zone});
  return target.empty() ? "end maintenance" : "begin maintenance of " + target;
}

std::string describe_backup(const std::optional<BackupConfiguration>& backup) {
  if (!backup.has_value()) return "stop backup";
  return fmt::format("start backup to {} with retention {} s", backup->get_url(),
                     backup->retention / 1s);
}

}  // namespace

ChangeDescriptions describe_configuration(const ConfigureRequest& request) {
  ChangeDescriptions changes;
  for (const auto& [name, count] : {std::pair("commit_proxy_count", request.commit_proxy_count),
                                    {"read_version_proxy_count", request.read_version_proxy_count},
                                    {"resolver_count", request.resolver_count},
                                    {"log_group_count", request.log_group_count},
                                    {"spare_storage_count", request.spare_storage_count}}) {
    if (count.has_value()) changes.push_back(fmt::format("set {} to {}", name, *count));
  }
  describe_drains("drain", request.nodes_to_drain, request.targets_to_drain, changes);
  describe_drains("undrain", request.nodes_to_undrain, request.targets_to_undrain, changes);
  for (const uint64_t id : request.credentials_to_revoke) {
    changes.push_back(fmt::format("revoke credential {:016x}", id));
  }
  if (request.maintenance) changes.push_back(describe_maintenance(*request.maintenance));
  if (request.min_version != 0) {
    changes.push_back(fmt::format("advance version to {}", request.min_version));
  }
  if (request.backup_change)
    changes.push_back(describe_backup(request.backup_change->configuration));
  return changes;
}

ChangeDescriptions describe_creation(const CreateClusterRequest& request) {
  return {fmt::format("create cluster with replica_count {} and coordinators {}",
                      request.configuration.replica_count, join_addresses(request.coordinators))};
}

ChangeDescriptions describe_forced_coordinators(const ForceCoordinatorsRequest& request) {
  return {fmt::format("force coordinators {} in place of {}",
                      join_addresses(request.new_coordinators),
                      join_addresses(request.old_coordinators))};
}

ChangeDescriptions describe_plan_acceptance(const AcceptRecoveryPlanRequest& request) {
  return {fmt::format("force recovery of generation {} with plan {:x} and losses [{:08x}]",
                      request.generation, request.plan_id,
                      fmt::join(request.accepted_losses, ", "))};
}

}  // namespace cirrus
