#include <fmt/format.h>

#include <algorithm>

#include "cli/status_format.h"
#include "cluster/status/spread_assessment.h"

namespace cirrus::cli {
namespace {

constexpr size_t kListedLoadCount = 5;

std::string format_bytes(uint64_t byte_count) {
  constexpr std::string_view kUnits[] = {"B", "kB", "MB", "GB", "TB"};
  auto value = static_cast<double>(byte_count);
  size_t unit = 0;
  for (; value >= 1000 && unit + 1 < std::size(kUnits); ++unit) value /= 1000;
  return fmt::format("{:.{}f} {}", value, unit == 0 ? 0 : 1, kUnits[unit]);
}

std::string format_count(uint32_t count) {
  return count == 0 ? "automatic" : std::to_string(count);
}

// With too few zones, the coordinators tolerate fewer failures than the replicas do.
std::string format_replication(const ClusterStatus& status) {
  if (!status.is_fully_replicated) return "NOT fully replicated";
  const size_t count = status.view->state.coordinators.size();
  const size_t full_count = 2 * status.view->state.configuration.replica_count - 1;
  if (count >= full_count) return "fully replicated";
  return fmt::format("fully replicated, but with only {} of {} coordinators", count, full_count);
}

std::string format_quantity(size_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

bool has_availability_zones(const ClusterStatus& status) {
  return std::ranges::any_of(status.nodes, [](const ObservedNode& node) {
    return !node.report.node.availability_zone.empty();
  });
}

// Such a node is up and may hold complete replicas, but does not count for the next recovery.
std::string format_cut_off_nodes(const ClusterStatus& status) {
  std::vector<std::string> addresses;
  for (const ObservedNode& node : status.nodes) {
    if (node.is_alive && node.is_cut_off) addresses.push_back(node.report.node.address.to_string());
  }
  if (addresses.empty()) return {};
  return fmt::format("; a ping of {} has recently failed", fmt::join(addresses, ", "));
}

std::string format_tolerance(const ClusterStatus& status, const FaultTolerance& tolerance) {
  if (tolerance.zone_count == 0)
    return "no zone; a failure may stop transactions" + format_cut_off_nodes(status);
  std::string text = format_quantity(tolerance.zone_count, "zone");
  if (tolerance.availability_zone_count == 0) {
    return has_availability_zones(status) ? text + ", but no availability zone" : text;
  }
  if (tolerance.availability_zone_count > 1 || tolerance.further_zone_count == 0) {
    text += ", or " + format_quantity(tolerance.availability_zone_count, "availability zone");
  }
  if (tolerance.further_zone_count == 0) return text;
  return text + ", or 1 availability zone and " +
         format_quantity(tolerance.further_zone_count, "further zone");
}

std::string format_quorum(const ClusterStatus& status) {
  const auto votes = std::ranges::find(status.requirements, ServiceRequirement::Kind::votes,
                                       &ServiceRequirement::kind);
  if (votes == status.requirements.end()) return "";
  const size_t voter_count = votes->usable_nodes.size();
  const size_t spare_count = voter_count - std::min(voter_count, votes->required_zone_count);
  const std::string voters =
      votes->unusable_members.empty() ? "" : fmt::format("{} can vote and ", voter_count);
  return fmt::format("Quorum      coordinators {}, of which {}{} may fail\n",
                     votes->full_zone_count, voters, spare_count);
}

std::string format_shortage(const TeamShortage& shortage) {
  std::string text = format_quantity(shortage.machine_count, "more storage machine");
  if (shortage.availability_zones.empty()) return text;
  return fmt::format("{}; it lacks a member in {}", text,
                     fmt::join(shortage.availability_zones, ", "));
}

std::string format_conversions(const ClusterStatus& status) {
  size_t node_count = 0;
  size_t running_count = 0;
  uint64_t byte_count = 0;
  for (const ObservedNode& node : status.nodes) {
    const std::optional<StorageProgress>& storage = node.report.storage;
    if (!node.is_alive || !storage.has_value() || !storage->unconverted_bytes.has_value()) continue;
    ++node_count;
    running_count += storage->is_converting ? 1 : 0;
    byte_count += *storage->unconverted_bytes;
  }
  if (node_count == 0) return "";
  return fmt::format("Conversion  {} on {} left in RocksDB; {} converting, {} waiting\n",
                     format_bytes(byte_count), format_quantity(node_count, "node"), running_count,
                     node_count - running_count);
}

std::string format_summary(const ClusterStatus& status) {
  const size_t live_count = std::ranges::count_if(status.nodes, &NodeStatus::is_alive);
  std::string text =
      fmt::format("Cluster     {}, {}\n", status.is_available ? "available" : "UNAVAILABLE",
                  format_replication(status));
  text += fmt::format("Nodes       {} up, {} down\n", live_count, status.nodes.size() - live_count);
  if (status.view) {
    const ClusterView& view = *status.view;
    text += fmt::format(
        "Generation  {} ({} earlier retained); log groups {}, commit proxies {}, resolvers {}, "
        "read version proxies {}\n",
        view.get_generation().id, view.state.generations.size() - 1,
        view.get_generation().log_groups.size(), view.transaction_roles.commit_proxies.size(),
        view.transaction_roles.resolvers.size(), view.read_version_proxies.size());
    text += format_quorum(status);
    const std::vector<Incarnation>& incarnations = view.state.history.lineage.incarnations;
    if (!incarnations.empty() && incarnations.back().cause != IncarnationCause::creation) {
      const Incarnation& last = incarnations.back();
      text += fmt::format("Incarnation {:016x} ({}), forked at version {}\n", last.id,
                          get_cause_name(last.cause), last.fork_version.value_or(0));
    }
  }
  if (status.fault_tolerance) {
    text += fmt::format("May fail    {}\n", format_tolerance(status, *status.fault_tolerance));
  }
  text += format_conversions(status);
  if (!status.controller) return text;
  uint64_t shard_count = 0;
  uint64_t moving_count = 0;
  for (const TeamStatus& team : status.controller->teams) {
    shard_count += team.shard_count;
    moving_count += team.incoming_shard_count;
  }
  text += fmt::format("Data        tenants {}, teams {}, shards {} ({} moving)\n",
                      status.controller->tenant_count, status.controller->teams.size(), shard_count,
                      moving_count);
  if (status.view) {
    text += fmt::format("Next team   needs {}\n", format_shortage(compute_team_shortage(status)));
  }
  const RecoveryStatus& recovery = status.controller->recovery;
  if (recovery.phase == RecoveryPhase::complete) {
    text += fmt::format("Recovery    the last one took {:.0f} ms, because {}\n",
                        1000 * to_seconds(recovery.duration), recovery.reason);
  }
  return text;
}

std::string format_section(std::string_view title, const std::vector<std::string>& lines) {
  return lines.empty() ? "" : fmt::format("\n{}\n  {}\n", title, fmt::join(lines, "\n  "));
}

std::string format_load(const DescribeLoadReply& load) {
  std::vector<std::string> tenants;
  for (const HeavyTenant& tenant : load.heaviest_tenants) {
    if (tenants.size() == kListedLoadCount) break;
    tenants.push_back(fmt::format(
        "{}: {:.0f}% of the work; {:.0f} reads/s, {}/s read; {:.0f} commits/s, {}/s written",
        escape_bytes(tenant.name),
        100 * tenant.work_per_second / std::max(load.total_work_per_second, 1.0),
        tenant.reads_per_second, format_bytes(static_cast<uint64_t>(tenant.read_bytes_per_second)),
        tenant.commits_per_second,
        format_bytes(static_cast<uint64_t>(tenant.commit_bytes_per_second))));
  }
  std::vector<std::string> ranges;
  for (const HotRange& range : load.hottest_ranges) {
    if (ranges.size() == kListedLoadCount) break;
    ranges.push_back(fmt::format("{} {}: {:.0f} conflicts/s", escape_bytes(range.tenant_name),
                                 range.range.to_string(), range.conflicts_per_second));
  }
  return format_section("Throttling", load.throttling_reasons) +
         format_section("Heaviest tenants", tenants) + format_section("Hottest ranges", ranges);
}

std::string format_sizes(const std::vector<TenantSize>& tenants) {
  std::vector<std::string> lines;
  for (const TenantSize& tenant : tenants) {
    if (lines.size() == kListedLoadCount || tenant.stored_bytes == 0) break;
    lines.push_back(
        fmt::format("{}: {}", escape_bytes(tenant.name), format_bytes(tenant.stored_bytes)));
    if (tenant.quota_bytes != 0) lines.back() += " of " + format_bytes(tenant.quota_bytes);
  }
  return format_section("Largest tenants", lines);
}

std::string_view get_node_state(const ClusterStatus& status, const ObservedNode& node) {
  if (!node.is_alive) return "DOWN";
  if (node.is_suspect) return "SLOW";
  return status.view && status.view->state.configuration.is_drained(node.report.node.id) ? "drain"
                                                                                         : "up";
}

std::string format_roles(const ClusterStatus& status, const ObservedNode& node) {
  std::vector<std::string> names;
  for (const RoleKind kind : get_active_roles(status, node)) {
    names.emplace_back(get_role_name(kind));
    if (kind != RoleKind::storage) continue;
    const StorageProgress& storage = *node.report.storage;
    names.back() += fmt::format(" (team {}, {})", storage.team, format_bytes(storage.stored_bytes));
  }
  return names.empty() ? "-" : fmt::to_string(fmt::join(names, ", "));
}

std::string format_location(const NodeInfo& node) {
  return node.availability_zone.empty() ? node.zone : node.availability_zone + "/" + node.zone;
}

std::string format_nodes(const ClusterStatus& status) {
  size_t address_width = std::string_view("ADDRESS").size();
  size_t zone_width = std::string_view("ZONE").size();
  for (const ObservedNode& node : status.nodes) {
    address_width = std::max(address_width, node.report.node.address.to_string().size());
    zone_width = std::max(zone_width, format_location(node.report.node).size());
  }
  const auto format_row = [&](const auto& address, const auto& zone, const auto&... columns) {
    return fmt::format("{:{}}  {:{}}  {:5}  {:7}  {:>9}  {:>9}  {}\n", address, address_width, zone,
                       zone_width, columns...);
  };
  std::string text =
      format_row("ADDRESS", "ZONE", "STATE", "VERSION", "MEMORY", "FREE DISK", "ROLES");
  for (const ObservedNode& node : status.nodes) {
    const NodeReport& report = node.report;
    text += format_row(report.node.address.to_string(), format_location(report.node),
                       get_node_state(status, node),
                       report.software_version.empty() ? "-" : report.software_version,
                       node.is_alive ? format_bytes(report.resident_bytes) : "-",
                       node.is_alive ? format_bytes(report.disk_space.available_bytes) : "-",
                       format_roles(status, node));
  }
  return text;
}

}  // namespace

std::string format_status_text(const ClusterStatus& status) {
  const std::string text = format_summary(status) + format_section("Problems", status.problems) +
                           format_load(status.load) + format_sizes(status.largest_tenants);
  return status.nodes.empty() ? text : text + "\n" + format_nodes(status);
}

std::string format_configuration(const ClusterConfiguration& configuration) {
  return fmt::format(
      "replicas: {}\ncommit proxies: {}\nread version proxies: {}\nresolvers: {}\nlog groups: {}\n"
      "spare storage nodes: {}\n",
      configuration.replica_count, format_count(configuration.commit_proxy_count),
      format_count(configuration.read_version_proxy_count),
      format_count(configuration.resolver_count), format_count(configuration.log_group_count),
      format_count(configuration.spare_storage_count));
}

}  // namespace cirrus::cli
