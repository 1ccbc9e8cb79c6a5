#include "node/prometheus_text.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>

namespace cirrus::node {
namespace {

std::string escape_label(std::string_view value) {
  std::string escaped = escape_bytes(value, SIZE_MAX);
  boost::replace_all(escaped, "\\", "\\\\");
  boost::replace_all(escaped, "\"", "\\\"");
  return escaped;
}

// Returns the name of the histogram that the series `name` belongs to, or an empty string.
std::string_view find_histogram_name(std::string_view name) {
  for (const std::string_view suffix : {"_seconds_bucket", "_seconds_sum", "_seconds_count"}) {
    if (name.ends_with(suffix)) return name.substr(0, name.rfind('_'));
  }
  return {};
}

std::string_view find_help_text(std::string_view family) {
  using Entry = std::pair<std::string_view, std::string_view>;
  static constexpr auto kCatalog = std::to_array<Entry>({
#define CIRRUS_METRIC(name, help) {#name, help},
#include "node/metric_catalog.inc"
#undef CIRRUS_METRIC
  });
  const auto* entry = std::ranges::find(kCatalog, family, &Entry::first);
  return entry == kCatalog.end() ? "" : entry->second;
}

// Returns the HELP and TYPE lines of the series `name`.
std::string make_header(std::string_view name) {
  std::string_view family = find_histogram_name(name);
  std::string_view type = "histogram";
  if (family.empty()) {
    family = name;
    type = name.ends_with("_total") ? "counter" : "gauge";
  }
  return fmt::format("# HELP cirruskv_{0} {1}\n# TYPE cirruskv_{0} {2}\n", family,
                     find_help_text(family), type);
}

std::string make_tenant_label(const auto& tenant, bool uses_name) {
  return fmt::format(R"(tenant="{}")",
                     uses_name ? escape_label(tenant.name) : fmt::format("{:016x}", tenant.id));
}

}  // namespace

void PrometheusText::add(std::string_view name, double value, std::string_view labels) {
  const std::string braced_labels = labels.empty() ? "" : fmt::format("{{{}}}", labels);
  lines_by_header_[make_header(name)] +=
      fmt::format("cirruskv_{}{} {}\n", name, braced_labels, value);
}

void PrometheusText::add_node(const DescribeNodeReply& node) {
  const NodeReport& report = node.report;
  add("node_info", 1,
      fmt::format(R"(id="{:016x}",address="{}",zone="{}",availability_zone="{}")", report.node.id,
                  report.node.address.to_string(), escape_label(report.node.zone),
                  escape_label(report.node.availability_zone)));
  add("node_generation", static_cast<double>(report.newest_generation));
  add("node_cpu_seconds_total", to_seconds(report.cpu_time));
  add("node_resident_bytes", static_cast<double>(report.resident_bytes));
  add("node_disk_capacity_bytes", static_cast<double>(report.disk_space.total_bytes));
  add("node_disk_available_bytes", static_cast<double>(report.disk_space.available_bytes));
  add("node_disk_stall_seconds", to_seconds(std::max(report.disk_stall, report.engine_call_stall)));
  add_roles(node.metrics);
}

// A node can run several roles of one kind, such as the logs of two generations.
void PrometheusText::add_roles(const std::vector<RoleMetrics>& roles) {
  std::map<RoleKind, int> counts;
  for (const RoleMetrics& role : roles) {
    const std::string labels = fmt::format(R"(index="{}")", counts[role.kind]++);
    for (const Metric& metric : role.metrics) {
      // A series with a label, such as a histogram's bucket, has the form `name{label}`.
      const std::string name = metric.name.substr(0, metric.name.find('{'));
      std::string own_label = metric.name.substr(name.size());
      if (!own_label.empty()) own_label = "," + own_label.substr(1, own_label.size() - 2);
      add(fmt::format("{}_{}", get_role_name(role.kind), name), metric.value, labels + own_label);
    }
  }
  for (const auto& [kind, count] : counts) {
    add("node_roles", count, fmt::format(R"(role="{}")", get_role_name(kind)));
  }
}

void PrometheusText::add_cluster(const ClusterStatus& status) {
  const auto live_count = std::ranges::count_if(status.nodes, &NodeStatus::is_alive);
  add("cluster_available", status.is_available ? 1 : 0);
  add("cluster_fully_replicated", status.is_fully_replicated ? 1 : 0);
  add("cluster_problems", static_cast<double>(status.problems.size()));
  add("cluster_nodes", static_cast<double>(live_count), R"(state="up")");
  add("cluster_nodes", static_cast<double>(std::ssize(status.nodes) - live_count),
      R"(state="down")");
  const FaultTolerance tolerance = status.fault_tolerance.value_or(FaultTolerance());
  add("cluster_tolerated_zone_failures", static_cast<double>(tolerance.zone_count));
  add("cluster_tolerated_availability_zone_failures",
      static_cast<double>(tolerance.availability_zone_count));
  if (status.controller.has_value()) {
    const auto full_count =
        std::ranges::count_if(status.controller->teams, [](const TeamStatus& entry) {
          return entry.team.refuses_any_growth() || entry.team.is_blocking_trim;
        });
    add("cluster_full_teams", static_cast<double>(full_count));
  }
}

void PrometheusText::add_tenants(const ClusterStatus& status, bool uses_names) {
  add("cluster_work_per_second", status.load.total_work_per_second);
  for (const HeavyTenant& tenant : status.load.heaviest_tenants) {
    const std::string label = make_tenant_label(tenant, uses_names);
    add("tenant_work_per_second", tenant.work_per_second, label);
    add("tenant_reads_per_second", tenant.reads_per_second, label);
    add("tenant_read_bytes_per_second", tenant.read_bytes_per_second, label);
    add("tenant_commits_per_second", tenant.commits_per_second, label);
    add("tenant_commit_bytes_per_second", tenant.commit_bytes_per_second, label);
    add("tenant_refusals_per_second", tenant.refusals_per_second, label);
  }
  for (const TenantSize& tenant : status.largest_tenants) {
    const std::string label = make_tenant_label(tenant, uses_names);
    add("tenant_stored_bytes", static_cast<double>(tenant.stored_bytes), label);
    if (tenant.quota_bytes == 0) continue;
    add("tenant_storage_quota_bytes", static_cast<double>(tenant.quota_bytes), label);
  }
}

std::string PrometheusText::to_string() const {
  std::string text;
  for (const auto& [header, lines] : lines_by_header_) text += header + lines;
  return text;
}

}  // namespace cirrus::node
