#include <nlohmann/json.hpp>

#include "cli/status_format.h"
#include "cluster/status/spread_assessment.h"

namespace cirrus::cli {
namespace {

using Json = nlohmann::ordered_json;

// One object for each role instance, because a node may run several of one kind.
Json convert_metrics(const std::vector<RoleMetrics>& roles) {
  Json json = Json::array();
  for (const RoleMetrics& role : roles) {
    Json& entry = json.emplace_back(Json{{"role", get_role_name(role.kind)}});
    for (const Metric& metric : role.metrics) entry[metric.name] = metric.value;
  }
  return json;
}

Json convert_engine_conversion(const StorageProgress& storage) {
  if (!storage.unconverted_bytes.has_value()) return nullptr;
  return {{"running", storage.is_converting}, {"remaining_bytes", *storage.unconverted_bytes}};
}

Json convert_storage(const StorageProgress& storage) {
  return {{"team", storage.team},
          {"complete", storage.has_complete_copy},
          {"applied_version", storage.applied_version},
          {"durable_version", storage.durable_version},
          {"retained_version", storage.retained_version},
          {"stored_bytes", storage.stored_bytes},
          {"queued_bytes", storage.queued_bytes},
          {"engine_conversion", convert_engine_conversion(storage)}};
}

Json convert_node(const ClusterStatus& status, const ObservedNode& node) {
  const NodeReport& report = node.report;
  Json roles = Json::array();
  for (const RoleKind kind : get_active_roles(status, node)) roles.push_back(get_role_name(kind));
  Json json = {
      {"address", report.node.address.to_string()},
      {"id", fmt::format("{:016x}", report.node.id)},
      {"pid", report.process_id},
      {"version", report.software_version},
      {"zone", report.node.zone},
      {"availability_zone", report.node.availability_zone},
      {"data_directory", report.data_directory},
      {"roles", std::move(roles)},
      {"alive", node.is_alive},
      {"suspect", node.is_suspect},
      {"drained", status.view && status.view->state.configuration.is_drained(report.node.id)},
      {"retired", status.view && status.view->state.configuration.is_retired(report.node.id)},
      {"cpu_seconds", to_seconds(report.cpu_time)},
      {"resident_bytes", report.resident_bytes},
      {"disk_total_bytes", report.disk_space.total_bytes},
      {"disk_available_bytes", report.disk_space.available_bytes},
      {"metrics", convert_metrics(node.metrics)}};
  if (const std::optional<ProbeTimes>& times = report.probe_times) {
    json["probe_seconds"] = {{"computation", to_seconds(times->computation)},
                             {"round_trip", to_seconds(times->round_trip)},
                             {"durable_write", to_seconds(times->durable_write)}};
  }
  if (report.storage) json["storage"] = convert_storage(*report.storage);
  return json;
}

Json convert_team(const TeamStatus& team) {
  Json members = Json::array();
  for (const TeamMember& member : team.team.members) {
    members.push_back({{"address", member.node.address.to_string()}, {"ready", member.is_ready}});
  }
  return {{"id", team.team.id},
          {"shard_count", team.shard_count},
          {"incoming_shard_count", team.incoming_shard_count},
          {"full", team.team.is_full},
          {"members", std::move(members)}};
}

void add_load(const DescribeLoadReply& load, Json& json) {
  json["throttling_reasons"] = load.throttling_reasons;
  json["total_work_per_second"] = load.total_work_per_second;
  json["heaviest_tenants"] = Json::array();
  for (const HeavyTenant& tenant : load.heaviest_tenants) {
    json["heaviest_tenants"].push_back(
        {{"name", escape_bytes(tenant.name, kMaxTenantNameBytes)},
         {"work_per_second", tenant.work_per_second},
         {"refusals_per_second", tenant.refusals_per_second},
         {"reads_per_second", tenant.reads_per_second},
         {"read_bytes_per_second", tenant.read_bytes_per_second},
         {"commits_per_second", tenant.commits_per_second},
         {"commit_bytes_per_second", tenant.commit_bytes_per_second}});
  }
  json["hottest_ranges"] = Json::array();
  for (const HotRange& range : load.hottest_ranges) {
    json["hottest_ranges"].push_back({{"tenant", escape_bytes(range.tenant_name)},
                                      {"begin", escape_bytes(range.range.begin)},
                                      {"end", escape_bytes(range.range.end)},
                                      {"conflicts_per_second", range.conflicts_per_second}});
  }
}

Json convert_sizes(const std::vector<TenantSize>& tenants) {
  Json rows = Json::array();
  for (const TenantSize& tenant : tenants) {
    rows.push_back({{"name", escape_bytes(tenant.name, kMaxTenantNameBytes)},
                    {"stored_bytes", tenant.stored_bytes},
                    {"storage_bytes_quota", tenant.quota_bytes}});
  }
  return rows;
}

void add_view(const ClusterView& view, Json& json) {
  const ClusterConfiguration& configuration = view.state.configuration;
  json["configuration"] = {{"replica_count", configuration.replica_count},
                           {"commit_proxy_count", configuration.commit_proxy_count},
                           {"read_version_proxy_count", configuration.read_version_proxy_count},
                           {"resolver_count", configuration.resolver_count},
                           {"log_group_count", configuration.log_group_count},
                           {"spare_storage_count", configuration.spare_storage_count}};
  json["role_counts"] = {{"commit_proxy", view.transaction_roles.commit_proxies.size()},
                         {"read_version_proxy", view.read_version_proxies.size()},
                         {"resolver", view.transaction_roles.resolvers.size()},
                         {"log_group", view.get_generation().log_groups.size()}};
  json["retained_generation_count"] = view.state.generations.size();
  json["incarnations"] = Json::array();
  for (const Incarnation& incarnation : view.state.history.lineage.incarnations) {
    json["incarnations"].push_back({{"id", fmt::format("{:016x}", incarnation.id)},
                                    {"parent_id", fmt::format("{:016x}", incarnation.parent_id)},
                                    {"cause", get_cause_name(incarnation.cause)},
                                    {"fork_version", incarnation.fork_version.value_or(0)}});
  }
  json["log_space_low"] = view.is_log_space_low;
  for (const NodeInfo& node : view.state.coordinators) {
    json["coordinators"].push_back(node.address.to_string());
  }
}

void add_controller(const ControllerStatus& controller, Json& json) {
  const RecoveryStatus& recovery = controller.recovery;
  json["controller"] = controller.address.to_string();
  json["recovery"] = {{"phase", get_phase_name(recovery.phase)},
                      {"reason", recovery.reason},
                      {"waiting_for", recovery.waiting_for},
                      {"last_error", recovery.last_error},
                      {"attempt_count", recovery.attempt_count},
                      {"seconds", to_seconds(recovery.duration)},
                      {"previous_generation", recovery.previous_generation}};
  json["committed_version"] = controller.committed_version;
  json["tenant_count"] = controller.tenant_count;
  json["teams"] = Json::array();
  for (const TeamStatus& team : controller.teams) json["teams"].push_back(convert_team(team));
}

}  // namespace

std::string format_status_json(const ClusterStatus& status) {
  Json json = {{"available", status.is_available},
               {"fully_replicated", status.is_fully_replicated},
               {"generation", status.get_generation()},
               {"problems", status.problems}};
  if (status.view) add_view(*status.view, json);
  if (status.controller) add_controller(*status.controller, json);
  if (const std::optional<FaultTolerance>& tolerance = status.fault_tolerance) {
    json["fault_tolerance"] = {{"zones", tolerance->zone_count},
                               {"availability_zones", tolerance->availability_zone_count},
                               {"zones_after_availability_zone", tolerance->further_zone_count}};
  }
  if (status.controller && status.view) {
    const TeamShortage shortage = compute_team_shortage(status);
    json["next_team"] = {{"machines", shortage.machine_count},
                         {"availability_zones", shortage.availability_zones}};
  }
  add_load(status.load, json);
  json["largest_tenants"] = convert_sizes(status.largest_tenants);
  json["nodes"] = Json::array();
  for (const ObservedNode& node : status.nodes) json["nodes"].push_back(convert_node(status, node));
  return json.dump(-1, ' ', false, Json::error_handler_t::replace) + "\n";
}

}  // namespace cirrus::cli
