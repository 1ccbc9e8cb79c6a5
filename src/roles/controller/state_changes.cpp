#include "roles/controller/state_changes.h"

#include <algorithm>

namespace cirrus::controller {
namespace {

constexpr size_t kMaxDrainedNodeCount = 10'000;
constexpr size_t kMaxRevokedCredentialCount = 10'000;

// The random part of a start version, which makes it identify its timeline: about a second.
constexpr Version kMaxStartJitter = Version{1} << 20;
// The least count of skipped versions: about 13 days, and about 13 months.
constexpr Version kUnprovenJump = Version{1} << 40;
constexpr Version kForcedJump = Version{1} << 45;
// Timelines of retired generations let a returning node tell an old copy from a diverged one.
constexpr size_t kRetiredTimelineCount = 16;

struct CountSetting {
  std::string_view name;
  std::optional<uint32_t> ConfigureRequest::* requested;
  uint32_t ClusterConfiguration::* configured;
  uint32_t maximum;
};

constexpr CountSetting kCountSettings[] = {
    {"commit_proxy_count", &ConfigureRequest::commit_proxy_count,
     &ClusterConfiguration::commit_proxy_count, kMaxProxyCount},
    {"read_version_proxy_count", &ConfigureRequest::read_version_proxy_count,
     &ClusterConfiguration::read_version_proxy_count, kMaxProxyCount},
    {"resolver_count", &ConfigureRequest::resolver_count, &ClusterConfiguration::resolver_count,
     kMaxResolverCount},
    {"log_group_count", &ConfigureRequest::log_group_count, &ClusterConfiguration::log_group_count,
     kMaxLogGroupCount},
    {"spare_storage_count", &ConfigureRequest::spare_storage_count,
     &ClusterConfiguration::spare_storage_count, 1000},
};

void append_missing(const std::vector<uint64_t>& ids, std::vector<uint64_t>& list) {
  for (const uint64_t id : ids) {
    if (std::ranges::find(list, id) == list.end()) list.push_back(id);
  }
}

bool is_empty(const ConfigureRequest& request) {
  return request == ConfigureRequest{.configuration_version = request.configuration_version};
}

void set_requested_fields(const ConfigureRequest& request, ClusterConfiguration& configuration) {
  for (const CountSetting& setting : kCountSettings) {
    if (const auto& count = request.*setting.requested) configuration.*setting.configured = *count;
  }
  if (request.maintenance.has_value()) configuration.maintenance = *request.maintenance;
  std::vector<NodeId>& drained = configuration.drained_nodes;
  for (const NodeId node : request.nodes_to_undrain) std::erase(drained, node);
  append_missing(request.nodes_to_drain, drained);
  append_missing(request.credentials_to_revoke, configuration.revoked_credentials);
  // The oldest entries name nodes that were wiped long ago.
  if (drained.size() > kMaxDrainedNodeCount) {
    drained.erase(drained.begin(), drained.end() - kMaxDrainedNodeCount);
  }
}

void append_timeline(ClusterState& state, const Generation& generation, RecoveryKind kind) {
  History& history = state.history;
  Timeline timeline{generation.start_version, generation.recovery_version};
  if (kind != RecoveryKind::lossless) history.branch_version = generation.start_version;
  if (kind == RecoveryKind::forced) {
    for (const LogGroup& group : state.generations.back().log_groups) {
      timeline.group_fork_versions.push_back(
          group.last_surviving_version.value_or(timeline.fork_version));
    }
    history.forced_timeline = timeline;
  }
  while (history.timelines.size() > state.generations.size() + kRetiredTimelineCount) {
    history.timelines.erase(history.timelines.begin());
  }
  history.timelines.push_back(std::move(timeline));
}

}  // namespace

Version draw_start_version(Version recovery_version, const VersionLimits& limits, RecoveryKind kind,
                           Random& random) {
  const Version minimum =
      recovery_version + limits.max_versions_in_flight + limits.max_commit_expiry + 1;
  if (kind == RecoveryKind::lossless) return minimum + random.draw_between(0, kMaxStartJitter);
  const Version jump = kind == RecoveryKind::forced ? kForcedJump : kUnprovenJump;
  return minimum + random.draw_between(jump, 2 * jump);
}

void append_generation(ClusterState& state, Generation generation, RecoveryKind kind) {
  append_timeline(state, generation, kind);
  std::vector<VersionJump>& jumps = state.recent_jumps;
  if (!jumps.empty() && jumps.back().to_version == generation.recovery_version) {
    jumps.back().to_version = generation.start_version;
  } else {
    jumps.push_back({generation.recovery_version, generation.start_version});
  }
  const Version oldest_version = state.subtract_service_versions(
      generation.start_version, std::max(state.limits.outcome_retention, state.limits.read_window));
  std::erase_if(jumps, [&](const VersionJump& jump) { return jump.to_version < oldest_version; });
  state.generations.push_back(std::move(generation));
}

void update_addresses(ClusterState& state, const NodeRegistry& registry) {
  state.node_moves = registry.list_moves();
  for (Generation& generation : state.generations) {
    for (LogGroup& group : generation.log_groups) {
      for (RoleInstance& log : group.replicas)
        log.node.address = registry.resolve_address(log.node);
    }
  }
}

Status check_configure_request(const ConfigureRequest& request,
                               const ClusterConfiguration& configuration) {
  for (const CountSetting& setting : kCountSettings) {
    const uint32_t count = (request.*setting.requested).value_or(0);
    if (count > setting.maximum) {
      return make_error(ErrorCode::invalid_argument, "{} {} exceeds the maximum of {}",
                        setting.name, count, setting.maximum);
    }
  }
  const size_t node_count = request.nodes_to_drain.size() + request.nodes_to_undrain.size();
  if (node_count > kMaxDrainedNodeCount) {
    return make_error(ErrorCode::invalid_argument, "the request names {} nodes; the maximum is {}",
                      node_count, kMaxDrainedNodeCount);
  }
  const size_t revoked_count =
      configuration.revoked_credentials.size() + request.credentials_to_revoke.size();
  if (!request.credentials_to_revoke.empty() && revoked_count > kMaxRevokedCredentialCount) {
    return make_error(ErrorCode::invalid_argument,
                      "{} credentials would be revoked; the maximum is {}", revoked_count,
                      kMaxRevokedCredentialCount);
  }
  return {};
}

void apply_configure_request(const ConfigureRequest& request, ClusterConfiguration& configuration) {
  if (is_empty(request) || request.configuration_version != configuration.version) return;
  set_requested_fields(request, configuration);
  ++configuration.version;
}

bool is_request_in_effect(const ConfigureRequest& request,
                          const ClusterConfiguration& configuration) {
  if (is_empty(request)) return true;
  ClusterConfiguration expected = configuration;
  set_requested_fields(request, expected);
  return configuration.version > request.configuration_version && configuration == expected;
}

}  // namespace cirrus::controller
