#include "roles/controller/state_changes.h"

#include <algorithm>
#include <limits>

#include "cluster/status/stop_conditions.h"

namespace cirrus::controller {
namespace {

constexpr size_t kMaxDrainedNodeCount = 10'000;
constexpr size_t kMaxRevokedCredentialCount = 10'000;  // In one request.
// Nodes store every revocation and exchange their lists, so the register keeps only the newest.
constexpr size_t kPublishedRevocationCount = 2 * kMaxRevokedCredentialCount;
constexpr size_t kMaxDrainTargetCount = 10'000;
constexpr size_t kRecordedChangeCount = 64;

// The random part of a start version, which makes it identify its timeline: about a second.
constexpr Version kMaxStartJitter = Version{1} << 20;
// The least count of skipped versions: about 13 days, and about 13 months.
constexpr Version kForcedJump = Version{1} << 45;
// Timelines of retired generations let a returning node tell an old copy from a diverged one.
constexpr size_t kRetiredTimelineCount = 16;
constexpr size_t kRetiredBranchCount = 32;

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

template <typename Value>
void append_missing(const std::vector<Value>& values, std::vector<Value>& list) {
  for (const Value& value : values) {
    if (std::ranges::find(list, value) == list.end()) list.push_back(value);
  }
}

bool is_empty(const ConfigureRequest& request) {
  return request == ConfigureRequest{.configuration_version = request.configuration_version};
}

void apply_backup_change(const BackupChange& change, ClusterConfiguration& configuration) {
  constexpr size_t kMaxStoppedBackupCount = 8;
  std::vector<StoppedBackup>& stopped = configuration.stopped_backups;
  if (const auto previous = std::exchange(configuration.backup, change.configuration)) {
    stopped.push_back({previous->destination.store_id, previous->retention});
  }
  if (change.configuration.has_value()) {
    std::erase_if(stopped, [&](const StoppedBackup& backup) {
      return backup.store_id == change.configuration->destination.store_id;
    });
  }
  if (stopped.size() > kMaxStoppedBackupCount) stopped.erase(stopped.begin());
}

void set_requested_fields(const ConfigureRequest& request, ClusterConfiguration& configuration) {
  for (const CountSetting& setting : kCountSettings) {
    if (const auto& count = request.*setting.requested) configuration.*setting.configured = *count;
  }
  if (request.maintenance.has_value()) configuration.maintenance = *request.maintenance;
  configuration.min_version = std::max(configuration.min_version, request.min_version);
  if (request.backup_change.has_value()) apply_backup_change(*request.backup_change, configuration);
  for (const NodeId node : request.nodes_to_undrain) std::erase(configuration.drained_nodes, node);
  mark_nodes_drained(request.nodes_to_drain, configuration);
  for (const DrainTarget& target : request.targets_to_undrain) {
    std::erase(configuration.drain_targets, target);
  }
  append_missing(request.targets_to_drain, configuration.drain_targets);
  std::vector<uint64_t>& revoked_ids = configuration.revoked_credentials;
  append_missing(request.credentials_to_revoke, revoked_ids);
  if (revoked_ids.size() > kPublishedRevocationCount) {
    revoked_ids.erase(revoked_ids.begin(), revoked_ids.end() - kPublishedRevocationCount);
  }
}

Status check_backup_change(const BackupChange& change) {
  constexpr size_t kMaxBackupConfigurationBytes = 32 * kKibibyte;
  const std::optional<BackupConfiguration>& backup = change.configuration;
  if (!backup ||
      (backup->retention > 0s && serialize(*backup).size() <= kMaxBackupConfigurationBytes))
    return {};
  return make_error(
      ErrorCode::invalid_argument,
      "the retention must be positive, and the URL and the credentials may have {} bytes",
      kMaxBackupConfigurationBytes);
}

// Adds the nodes of the request's targets. An undrained node ends each drain that covers it, which
// would otherwise drain it again.
void resolve_drain_targets(const ClusterStatus& status, const ClusterConfiguration& configuration,
                           ConfigureRequest& request) {
  for (const NodeInfo& node : select_nodes(status, request.targets_to_drain)) {
    request.nodes_to_drain.push_back(node.id);
  }
  for (const NodeInfo& node : select_nodes_to_undrain(status, request.targets_to_undrain)) {
    request.nodes_to_undrain.push_back(node.id);
  }
  const auto is_undrained = [&](const NodeInfo& node) {
    return std::ranges::count(request.nodes_to_undrain, node.id) > 0;
  };
  for (const DrainTarget& target : configuration.drain_targets) {
    if (std::ranges::any_of(select_nodes_to_undrain(status, {target}), is_undrained)) {
      request.targets_to_undrain.push_back(target);
    }
  }
}

// Checks the preconditions of `request`, and sets the fields that depend on the cluster's state.
Status resolve_request(const ClusterStatus& status, const ClusterConfiguration& configuration,
                       ConfigureRequest& request) {
  if (is_request_expired(request, *status.controller->time)) {
    return make_error(ErrorCode::not_committed, "the request has expired");
  }
  CIRRUS_RETURN_IF_ERROR(check_configure_request(request, configuration));
  resolve_drain_targets(status, configuration, request);
  if (!begins_maintenance(request)) return {};

  Maintenance& maintenance = *request.maintenance;
  CIRRUS_RETURN_IF_ERROR(check_zone_may_stop(status, configuration.maintenance, maintenance));
  const Version version = status.get_committed_version();
  if (request.maintenance_span != 0) maintenance.end_version = version + request.maintenance_span;
  if (maintenance.end_version > version) return {};
  return make_error(ErrorCode::invalid_argument,
                    "end_version {} of the maintenance is not above the committed version {}; "
                    "repeat the command",
                    maintenance.end_version, version);
}

// Keeps the timelines that may have lost commits.
void remove_oldest_timelines(History& history, size_t max_count) {
  std::vector<Timeline>& branches = history.retired_branches;
  while (history.timelines.size() > max_count) {
    const Timeline& oldest = history.timelines.front();
    if (!oldest.is_lossless()) branches.push_back(oldest);
    history.timelines.erase(history.timelines.begin());
  }
  while (branches.size() > kRetiredBranchCount) {
    history.unlisted_branch_version =
        std::max(history.unlisted_branch_version, branches.front().start_version);
    branches.erase(branches.begin());
  }
  // Release 0.2.0 has removed timelines without a record.
  if (!history.is_lost(history.branch_version - 1)) {
    history.unlisted_branch_version = history.branch_version;
  }
}

// Whether metadata entries after the last reset are unreadable.
bool has_metadata_gap(const std::vector<Generation>& generations) {
  bool has_gap = false;
  for (const Generation& generation : generations) {
    const LogGroup& group = generation.log_groups[generation.get_group_index(kMetadataDeltaStream)];
    has_gap = group.last_readable_version.has_value() || (has_gap && !generation.resets_metadata);
  }
  return has_gap;
}

void append_timeline(ClusterState& state, const Generation& generation, RecoveryKind kind) {
  History& history = state.history;
  Timeline timeline{.start_version = generation.start_version,
                    .fork_version = generation.recovery_version,
                    .recovery_kind = kind};
  remove_oldest_timelines(history, state.generations.size() + kRetiredTimelineCount);
  if (kind != RecoveryKind::lossless) history.branch_version = generation.start_version;
  if (kind == RecoveryKind::forced) {
    for (const LogGroup& group : state.generations.back().log_groups) {
      timeline.group_fork_versions.push_back(
          group.last_surviving_version.value_or(timeline.fork_version));
    }
    history.forced_timeline = timeline;
    if (state.recovery_plan.has_value() && state.recovery_plan->has_range_loss)
      state.accepted_loss_version = generation.start_version;
  }
  history.timelines.push_back(std::move(timeline));
}

// Teams that are already suspended keep their last writable generation.
void suspend_all_teams(ClusterState& state, Version version) {
  TeamSuspension next{.version = version, .includes_all_teams = true};
  if (!state.generations.empty()) {
    next.default_last_writable_generation = state.generations.back().id;
    if (const TeamSuspension* previous = state.find_team_suspension()) {
      next.last_writable_generations = previous->last_writable_generations;
      if (previous->includes_all_teams)
        next.default_last_writable_generation = previous->default_last_writable_generation;
    }
  }
  state.team_suspension = std::move(next);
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
  generation.resets_metadata = kind == RecoveryKind::forced && has_metadata_gap(state.generations);
  if (kind != RecoveryKind::lossless) suspend_all_teams(state, generation.start_version);
  if (state.team_suspension.has_value()) state.team_suspension->generation = generation.id;
  // The skipped versions are no elapsed time.
  Version& maintenance_end = state.configuration.maintenance.end_version;
  if (maintenance_end > generation.recovery_version) {
    maintenance_end += std::min(generation.start_version - generation.recovery_version,
                                std::numeric_limits<Version>::max() - maintenance_end);
  }
  state.skipped_version_count += generation.start_version - generation.recovery_version;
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
  const size_t target_count = configuration.drain_targets.size() + request.targets_to_drain.size();
  if (std::max(target_count, request.targets_to_undrain.size()) > kMaxDrainTargetCount) {
    return make_error(ErrorCode::invalid_argument,
                      "the unfinished drains would name more than {} addresses and zones",
                      kMaxDrainTargetCount);
  }
  if (request.maintenance_span < 0 ||
      request.maintenance_span > kMaxMaintenanceSeconds * kVersionsPerSecond) {
    return make_error(ErrorCode::invalid_argument, "maintenance_span {} is not from 0 to {} s",
                      request.maintenance_span, kMaxMaintenanceSeconds);
  }
  const size_t revoked_count = request.credentials_to_revoke.size();
  if (revoked_count > kMaxRevokedCredentialCount) {
    return make_error(ErrorCode::invalid_argument,
                      "the request names {} credentials; the maximum is {}", revoked_count,
                      kMaxRevokedCredentialCount);
  }
  if (request.min_version < 0 || request.min_version > kMaxRestoredVersion) {
    return make_error(ErrorCode::invalid_argument, "version {} is not from 0 to {}",
                      request.min_version, kMaxRestoredVersion);
  }
  return check_backup_change(request.backup_change.value_or(BackupChange()));
}

void apply_configure_request(const ConfigureRequest& request, ClusterConfiguration& configuration) {
  if (is_empty(request) || request.configuration_version != configuration.version) return;
  set_requested_fields(request, configuration);
  ++configuration.version;
}

Status decide_configure_request(ConfigureRequest request, const ClusterStatus& status,
                                ClusterConfiguration& configuration) {
  if (is_empty(request) || request.configuration_version != configuration.version) return {};
  Status outcome = resolve_request(status, configuration, request);
  std::vector<ConfigurationChange>& changes = configuration.recent_changes;
  if (changes.size() >= kRecordedChangeCount) changes.erase(changes.begin());
  changes.push_back({configuration.version, outcome.is_ok() ? request.request_id : 0});
  if (outcome.is_ok()) {
    apply_configure_request(request, configuration);
  } else {
    ++configuration.version;
  }
  return outcome;
}

bool is_request_expired(const ConfigureRequest& request, const ControllerTime& now) {
  return request.expiry.has_value() &&
         (request.expiry->term_id != now.term_id || request.expiry->elapsed <= now.elapsed);
}

bool begins_maintenance(const ConfigureRequest& request) {
  return request.maintenance.has_value() && get_target(*request.maintenance) != DrainTarget();
}

// Nodes learn of a revocation only from a view.
bool needs_running_generation(const ConfigureRequest& request) {
  return begins_maintenance(request) || !request.credentials_to_revoke.empty();
}

void mark_nodes_drained(const std::vector<NodeId>& nodes, ClusterConfiguration& configuration) {
  std::vector<NodeId>& drained = configuration.drained_nodes;
  const HashSet<NodeId> previous_nodes(drained.begin(), drained.end());
  std::erase_if(configuration.retired_nodes,
                [&](NodeId node) { return !previous_nodes.contains(node); });
  append_missing(nodes, drained);
  // The oldest entries name nodes that were wiped long ago.
  if (drained.size() > kMaxDrainedNodeCount) {
    drained.erase(drained.begin(), drained.end() - kMaxDrainedNodeCount);
  }
}

bool is_request_in_effect(const ConfigureRequest& request,
                          const ClusterConfiguration& configuration) {
  if (is_empty(request)) return true;
  if (request.request_id != 0) {
    const ConfigurationChange* change = configuration.find_change(request.configuration_version);
    return change != nullptr && change->request_id == request.request_id;
  }
  ClusterConfiguration expected = configuration;
  set_requested_fields(request, expected);
  return configuration.version > request.configuration_version && configuration == expected;
}

}  // namespace cirrus::controller
