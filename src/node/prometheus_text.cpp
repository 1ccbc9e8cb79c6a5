#include "node/prometheus_text.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>

namespace cirrus::node {
namespace {

std::string escape_label(std::string_view value) {
  std::string escaped = escape_bytes(value);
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

std::string make_type_line(std::string_view name) {
  const std::string_view histogram = find_histogram_name(name);
  if (!histogram.empty()) return fmt::format("# TYPE cirruskv_{} histogram\n", histogram);
  return fmt::format("# TYPE cirruskv_{} {}\n", name,
                     name.ends_with("_total") ? "counter" : "gauge");
}

}  // namespace

void PrometheusText::add(std::string_view name, double value, std::string_view labels) {
  const std::string braced_labels = labels.empty() ? "" : fmt::format("{{{}}}", labels);
  lines_by_type_line_[make_type_line(name)] +=
      fmt::format("cirruskv_{}{} {}\n", name, braced_labels, value);
}

void PrometheusText::add_node(const DescribeNodeReply& node) {
  const NodeReport& report = node.report;
  add("node_info", 1,
      fmt::format(R"(id="{:016x}",address="{}",zone="{}")", report.node.id,
                  report.node.address.to_string(), escape_label(report.node.zone)));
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
      // A histogram's bucket has the form `name{label}`.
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
}

std::string PrometheusText::to_string() const {
  std::string text;
  for (const auto& [type_line, lines] : lines_by_type_line_) text += type_line + lines;
  return text;
}

}  // namespace cirrus::node
