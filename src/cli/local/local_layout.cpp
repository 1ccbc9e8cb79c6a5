#include "cli/local/local_layout.h"

#include <algorithm>
#include <fstream>
#include <map>
#include <nlohmann/json.hpp>

#include "runtime/checked_file.h"
#include "runtime/real/posix_file_system.h"

namespace cirrus::cli {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LocalNode, name, roles, port)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE_WITH_DEFAULT(LocalLayout, nodes, server_arguments,
                                                metrics_base_port, availability_zone_count,
                                                uses_tls, is_created)

namespace {

constexpr const char* kLayoutFileName = "local.json";
constexpr uint16_t kDefaultBasePort = 4500;
constexpr uint32_t kSpareCount = 2;

// The commit proxy, resolver, sequencer, read version proxy and controller each get a process.
constexpr uint32_t kDefaultStatelessCount = 5;
constexpr uint32_t kDefaultTeamCount = 2;

}  // namespace

Status LocalLayout::apply_request(const LayoutRequest& request) {
  const uint16_t base_port =
      nodes.empty() ? request.base_port.value_or(kDefaultBasePort) : nodes.front().port;
  if (request.base_port.value_or(base_port) != base_port) {
    return make_error(ErrorCode::invalid_argument,
                      "--base-port {} differs from this cluster's base port {}; omit it",
                      *request.base_port, base_port);
  }
  if (request.uses_tls && !uses_tls && !nodes.empty()) {
    return make_error(ErrorCode::invalid_argument, "--tls applies to a new cluster only");
  }
  if (availability_zone_count != 0 && request.availability_zone_count.value_or(
                                          availability_zone_count) != availability_zone_count) {
    return make_error(ErrorCode::invalid_argument,
                      "--availability-zones {} differs from this cluster's {}; omit it",
                      *request.availability_zone_count, availability_zone_count);
  }
  availability_zone_count = request.availability_zone_count.value_or(availability_zone_count);
  uses_tls |= request.uses_tls;
  metrics_base_port = request.metrics_base_port.value_or(metrics_base_port);
  const bool uses_defaults = nodes.empty() && request.combined_count.value_or(0) == 0;
  // Each availability zone gets as many nodes of a kind as the others.
  const auto get_default = [&](uint32_t count) {
    const uint32_t step = std::max(availability_zone_count, 1U);
    return uses_defaults ? std::optional((count + step - 1) / step * step) : std::nullopt;
  };
  const struct {
    const char* name;
    const char* roles;
    std::optional<uint32_t> requested_count;
    std::optional<uint32_t> default_count;
  } kinds[] = {
      {"stateless", "stateless", request.stateless_count, get_default(kDefaultStatelessCount)},
      {"log", "log", request.log_count, get_default(request.replica_count + kSpareCount)},
      {"combined", "stateless,log,storage", request.combined_count, std::nullopt},
      {"storage", "storage", request.storage_count,
       get_default(kDefaultTeamCount * request.replica_count + kSpareCount)}};
  for (const auto& kind : kinds) {
    const auto count = kind.requested_count.has_value() ? kind.requested_count : kind.default_count;
    if (count.has_value())
      CIRRUS_RETURN_IF_ERROR(add_nodes(kind.name, kind.roles, *count, base_port));
  }
  assign_availability_zones();
  return is_created ? Status() : check_role_counts(request.replica_count);
}

// The nodes of each kind take turns.
void LocalLayout::assign_availability_zones() {
  if (availability_zone_count == 0) return;
  std::map<std::string, uint32_t> counts;
  for (LocalNode& node : nodes) {
    node.availability_zone = fmt::format("az-{}", counts[node.roles]++ % availability_zone_count);
  }
}

Status LocalLayout::check_role_counts(uint32_t replica_count) const {
  for (const std::string_view role : {"stateless", "log", "storage"}) {
    const uint32_t required_count = role == "stateless" ? 1 : replica_count;
    if (count_nodes_with_role(role) >= required_count) continue;
    return make_error(ErrorCode::invalid_argument,
                      "{} nodes have the {} role, but the cluster needs {}; raise --{}-nodes",
                      count_nodes_with_role(role), role, required_count, role);
  }
  return {};
}

Status LocalLayout::add_nodes(const std::string& kind, const std::string& roles, uint32_t count,
                              uint16_t base_port) {
  auto index = static_cast<uint32_t>(std::ranges::count(nodes, roles, &LocalNode::roles));
  if (count < index) {
    return make_error(ErrorCode::invalid_argument,
                      "--{}-nodes {} is below this cluster's {}; a local cluster can only grow",
                      kind, count, index);
  }
  for (; index < count; ++index) {
    const size_t port = base_port + nodes.size();
    if (port > UINT16_MAX) {
      return make_error(ErrorCode::invalid_argument,
                        "the nodes need port {}, which exceeds 65535; lower --base-port", port);
    }
    nodes.push_back({fmt::format("{}-{}", kind, index), roles, static_cast<uint16_t>(port)});
  }
  return {};
}

uint32_t LocalLayout::count_nodes_with_role(std::string_view role) const {
  return std::ranges::count_if(
      nodes, [role](const LocalNode& node) { return node.roles.find(role) != std::string::npos; });
}

uint32_t LocalLayout::get_spare_storage_count(uint32_t replica_count) const {
  return std::min(kSpareCount, count_nodes_with_role("storage") - replica_count);
}

ClusterFile LocalLayout::make_cluster_file(std::string cluster_id, uint32_t replica_count) const {
  ClusterFile cluster_file{.cluster_id = std::move(cluster_id)};
  for (size_t index = 0; index < std::min<size_t>(2 * replica_count - 1, nodes.size()); ++index) {
    cluster_file.coordinators.push_back(nodes[index].get_address());
  }
  return cluster_file;
}

Result<LocalLayout> read_local_layout(const std::filesystem::path& directory) {
  const std::filesystem::path path = directory / kLayoutFileName;
  std::ifstream file(path);
  if (!file.is_open() && errno == ENOENT) return LocalLayout();
  // The library reports a field of the wrong type by an exception only.
  try {
    return nlohmann::json::parse(file).get<LocalLayout>();
  } catch (const std::exception& exception) {
    return make_error(ErrorCode::data_corrupt, "cannot read {}: {}", path.string(),
                      exception.what());
  }
}

Status write_local_layout(const std::filesystem::path& directory, const LocalLayout& layout) {
  PosixFileSystem file_system(directory);
  return replace_file(file_system, kLayoutFileName, nlohmann::json(layout).dump(2) + "\n");
}

}  // namespace cirrus::cli
