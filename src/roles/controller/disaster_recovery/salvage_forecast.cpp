#include "roles/controller/disaster_recovery/salvage_forecast.h"

#include <algorithm>
#include <iterator>

#include "cluster/disaster_recovery/salvage_former_copies.h"
#include "cluster/disaster_recovery/salvage_losses.h"
#include "cluster/streams/kept_version.h"
#include "cluster/streams/stream_cursor.h"
#include "protocol/metadata_snapshot.h"
#include "roles/controller/disaster_recovery/lost_logs.h"
#include "roles/controller/recovery/log_fence.h"
#include "roles/controller/state_changes.h"
#include "runtime/combinators.h"

namespace cirrus::controller {
namespace {

constexpr Duration kSurveyTimeout = 2s;
constexpr Duration kTrimCheckTimeout = 1s;

// Returns the first version from `position` on after which no log supplies `stream`, if any.
std::optional<Version> find_stream_gap(const std::vector<Generation>& generations, StreamId stream,
                                       Version position) {
  if (position < generations.front().begin_version) return position;
  for (size_t index = 0; index + 1 < generations.size(); ++index) {
    const Generation& generation = generations[index];
    const LogGroup& group = generation.log_groups[generation.get_group_index(stream)];
    if (group.last_readable_version.has_value() &&
        position < generations[index + 1].begin_version) {
      return std::max(position, *group.last_readable_version);
    }
  }
  return std::nullopt;
}

// Applies a forced recovery to a copy of the register's value, and to the storage nodes' answers.
class Forecaster {
 public:
  Forecaster(const ControllerContext& context, ClusterState state)
      : context_(context), state_(std::move(state)) {
    if (const TeamSuspension* suspension = state_.find_team_suspension())
      stored_suspension_ = *suspension;
  }

  Task<Status> record_lost_logs(bool has_generation_ended, bool may_omit_log_groups) {
    Status status = co_await record_lost_earlier_logs(context_, state_, may_omit_log_groups);
    if (status.is_ok()) status = co_await reinstate_retired_generations(context_, state_);
    if (!status.is_ok() || !has_generation_ended) co_return status;
    const Generation& generation = state_.generations.back();
    const LogFence fence(context_, generation);
    co_await sleep_for(context_.options.restarted_log_wait);
    const Result<RecoveryPoint> point =
        fence.choose_point({.known_committed_version = generation.start_version,
                            .has_restart_wait_ended = true,
                            .may_use_minority = true,
                            .may_omit_groups = may_omit_log_groups,
                            .applied_versions = find_applied_versions(context_)});
    if (point.is_ok()) end_generation(fence, *point);
    co_return point.to_status();
  }

  void end_generation(const LogFence& fence, const RecoveryPoint& point) {
    point_ = point;
    Generation& generation = state_.generations.back();
    record_lost_versions(point, generation);
    committed_version_ = std::max(find_committed_version(context_.registry, generation),
                                  fence.find_seen_committed_version());
  }

  Task<Result<SalvageForecast>> forecast_losses() {
    const Version possible_version = find_last_possible_commit();
    if (!gives_up_logs(std::nullopt, /*includes_reinstated=*/true) &&
        (!point_.has_value() || std::ranges::min(point_->group_versions) >= possible_version)) {
      SalvageForecast forecast =
          make_forecast({}, point_.has_value() ? point_->recovery_version : 0);
      // No copy was surveyed, and `recovery_version` is no bound for the copies if an earlier
      // forced recovery awaits its salvage. Otherwise the salvage has it as the `fork_version`.
      forecast.newest_version = 0;
      co_return forecast;
    }
    Status status = co_await survey_copies();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    append_forced_generation(point_.has_value() ? point_->recovery_version
                                                : find_surveyed_version());
    status = co_await avoid_metadata_reset(context_, state_);
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const Result<Metadata> metadata = co_await read_metadata();
    CIRRUS_CO_RETURN_IF_ERROR(metadata);
    const TenantsById former_tenants = co_await fetch_former_tenants(metadata->is_reset());
    co_await advance_copies();
    co_await survey_former_copies(context_.transport, survey_, kSurveyTimeout);
    choose_former_copies(*metadata, state_, survey_);
    SalvageForecast forecast = list_losses(*metadata, former_tenants, possible_version);
    writable_teams_ = find_writable_teams(*metadata, forecast.losses);
    co_return forecast;
  }

  // See ForecastResult. Requires: forecast_losses() has succeeded.
  const std::set<TeamId>& get_writable_teams() const { return writable_teams_; }

 private:
  // The salvage does not know `committed_version_`, so the ids of ranges must not depend on it.
  SalvageForecast list_losses(const Metadata& metadata, const TenantsById& former_tenants,
                              Version possible_version) const {
    const SalvageSources sources(metadata, state_, survey_);
    const SalvageSources committed_sources(metadata, state_, survey_, committed_version_);
    LossesByTeam losses = find_losses(sources);
    // Such a team is only deferred, and its logs remain. An absent team may have passed the gap
    // of a reinstated generation, which the outdated copy of a former member also causes.
    std::erase_if(losses, [&](const auto& entry) {
      return committed_sources.are_logs_current() &&
             !gives_up_logs(entry.first, has_surveyed_member_copy(metadata, entry.first));
    });
    std::vector<LossReport> reports = describe_losses(committed_sources, losses, former_tenants);
    if (committed_version_ > sources.get_newest_version()) {
      std::ranges::move(
          describe_losses(committed_sources, find_newest_ranges(sources), former_tenants),
          std::back_inserter(reports));
    }
    if (possible_version > sources.get_newest_version()) {
      reports.push_back(describe_loss_after(sources.get_newest_version(), committed_version_));
    }
    return make_forecast(std::move(reports), sources.get_newest_version());
  }

  // Only with current logs does an id rely on the suspension of its team; see TeamLoss.
  std::set<TeamId> find_writable_teams(const Metadata& metadata,
                                       const std::vector<LossReport>& losses) const {
    std::set<TeamId> teams;
    if (point_.has_value() || !SalvageSources(metadata, state_, survey_).are_logs_current())
      return teams;
    for (const LossReport& loss : losses) {
      if (!stored_suspension_.includes_team(loss.team)) teams.insert(loss.team);
    }
    return teams;
  }

  SalvageForecast make_forecast(std::vector<LossReport> losses, Version newest_version) const {
    const bool is_unproven =
        point_.has_value() && point_->max_acknowledged_version > newest_version;
    return {std::move(losses), is_unproven ? std::optional(newest_version) : std::nullopt,
            newest_version};
  }

  // Returns the last version that is committed, or that lost or old logs may have acknowledged.
  // Storage nodes trail the logs, so what they have seen is no bound for an omitted group.
  Version find_last_possible_commit() const {
    if (!point_.has_value() || !point_->may_lack_commits) return committed_version_;
    Version version = point_->max_acknowledged_version;
    if (point_->omitted_groups.empty()) {
      Version seen_version = std::ranges::max(point_->group_versions);
      for (const auto& [index, applied_version] : find_applied_versions(context_)) {
        seen_version = std::max(seen_version, applied_version);
      }
      version = std::min(version, seen_version);
    }
    return std::max(version, committed_version_);
  }

  bool has_surveyed_member_copy(const Metadata& metadata, TeamId id) const {
    const Team* team = metadata.find_team(id);
    return team != nullptr && std::ranges::any_of(team->members, [&](const TeamMember& member) {
             const auto copy = survey_.find(member.node.id);
             return member.is_ready && copy != survey_.end() && copy->second.description.team == id;
           });
  }

  // Whether the recovery would give up further logs of `stream`, or of any stream. The gap of a
  // generation that this recovery reinstates counts only with `includes_reinstated`.
  bool gives_up_logs(std::optional<StreamId> stream, bool includes_reinstated) const {
    for (const Generation& generation : state_.generations) {
      const auto stored = std::ranges::find(stored_generations_, generation.id, &Generation::id);
      const bool is_stored = stored != stored_generations_.end();
      if (!is_stored && !includes_reinstated) continue;
      for (size_t index = 0; index < generation.log_groups.size(); ++index) {
        if (stream.has_value() && generation.get_group_index(*stream) != index) continue;
        const std::optional<Version> stored_version =
            is_stored ? stored->log_groups[index].last_readable_version : std::nullopt;
        const std::optional<Version> version = generation.log_groups[index].last_readable_version;
        if (version.has_value() && (!stored_version.has_value() || *version < *stored_version)) {
          return true;
        }
      }
    }
    return false;
  }

  Task<Status> survey_copies() {
    std::vector<std::pair<NodeInfo, rpc::Call<CopyDescription>>> calls;
    for (const auto& [id, record] : context_.registry.get_records()) {
      if (!record.report.storage.has_value()) continue;
      if (!context_.registry.is_alive(record) && !context_.registry.is_relayed(record)) continue;
      const NodeInfo& node = record.report.node;
      calls.emplace_back(
          node, context_.transport.call(node.get_storage_endpoint(), DescribeCopyRequest{}));
    }
    for (auto& [node, call] : calls) {
      Result<CopyDescription> reply = co_await call.get_result(kSurveyTimeout);
      if (!reply.is_ok()) {
        co_return make_error(ErrorCode::unavailable,
                             "storage node {} has not described its copy; stop it if it hangs: {}",
                             node.address.to_string(), reply.get_error().to_string());
      }
      survey_[node.id] = {{.node = node}, *std::move(reply)};
    }
    co_return Status();
  }

  Version find_surveyed_version() const {
    const Version start_version = state_.generations.back().start_version;
    Version version = start_version;
    for (const auto& [node, copy] : survey_) {
      const HistoryPoint& point = copy.description.point;
      if (point.timeline == start_version) version = std::max(version, point.version);
    }
    return std::max(version, context_.metadata.get_position());
  }

  void append_forced_generation(Version version) {
    const Version start_version = draw_start_version(version, state_.limits, RecoveryKind::forced,
                                                     context_.runtime.get_random());
    const Generation& last = state_.generations.back();
    Generation next{last.id + 1, version, version, start_version, {}};
    // The other fields of a group describe the end of its generation.
    for (const LogGroup& group : last.log_groups) next.log_groups.push_back({group.replicas});
    append_generation(state_, std::move(next), RecoveryKind::forced);
    update_addresses(state_, context_.registry);
  }

  Task<Result<Metadata>> read_metadata() {
    const Generation& generation = state_.generations.back();
    if (generation.resets_metadata) {
      co_return make_reset_snapshot(generation.recovery_version, generation.start_version).metadata;
    }
    ViewHolder views;
    views.update({.state = state_});
    MetadataFollower follower(context_.transport, views);
    const bool has_metadata = co_await follower.wait_for_position(generation.begin_version,
                                                                  context_.options.phase_timeout);
    if (has_metadata) co_return follower.get_metadata();
    co_return make_error(ErrorCode::unavailable, "no log supplies the metadata after version {}",
                         follower.get_position());
  }

  // Returns the running node that has followed the metadata furthest, if it is ahead of this one.
  std::optional<Address> find_node_with_newer_metadata() const {
    std::optional<Address> address;
    Version version = context_.metadata.get_position();
    for (const auto& [id, record] : context_.registry.get_records()) {
      const HistoryPoint& position = record.report.metadata_position;
      if (context_.registry.is_alive(record) && position.version > version &&
          position.timeline == stored_generations_.back().start_version) {
        version = position.version;
        address = record.report.node.address;
      }
    }
    return address;
  }

  // Only nodes that have not restarted since the loss of the logs know them. After a reset, a
  // storage node may also remember metadata that it has discarded.
  Task<TenantsById> fetch_former_tenants(bool is_metadata_reset) {
    std::vector<TenantInfo> tenants = context_.metadata.get_last_known_metadata().tenants;
    if (const std::optional<Address> address = find_node_with_newer_metadata()) {
      auto call = context_.transport.call({*address, kNodeService}, ListKnownTenantsRequest{});
      Result<KnownTenants> reply = co_await call.get_result(kSurveyTimeout);
      if (reply.is_ok() && !reply->tenants.empty()) tenants = std::move(reply->tenants);
    }
    for (auto entry = survey_.begin();
         is_metadata_reset && tenants.empty() && entry != survey_.end(); ++entry) {
      auto call = context_.transport.call(entry->second.holder.node.get_storage_endpoint(),
                                          DescribeCopyRequest{.should_list_former_tenants = true});
      Result<CopyDescription> reply = co_await call.get_result(kSurveyTimeout);
      if (reply.is_ok()) tenants = std::move(reply->former_tenants);
    }
    TenantsById tenants_by_id;
    for (const TenantInfo& tenant : tenants) tenants_by_id.emplace(tenant.id, tenant);
    co_return tenants_by_id;
  }

  // Omits the failed replicas of groups that have a running one, so that no cursor waits for them.
  ClusterState make_state_with_running_logs() const {
    const auto has_failed = [this](const RoleInstance& log) {
      const NodeRecord* record = context_.registry.find_node(log.node.id);
      return record == nullptr ||
             (!context_.registry.is_alive(*record) && !context_.registry.is_relayed(*record));
    };
    ClusterState state = state_;
    for (Generation& generation : state.generations) {
      for (LogGroup& group : generation.log_groups) {
        if (!std::ranges::all_of(group.replicas, has_failed))
          std::erase_if(group.replicas, has_failed);
      }
    }
    return state;
  }

  Task<> advance_copies() {
    ViewHolder views;
    views.update({.state = make_state_with_running_logs()});
    TaskGroup tasks(co_await GetScheduler{});
    for (auto& [node, copy] : survey_) tasks.spawn(advance_copy(views, node, copy.description));
    co_await tasks.join();
  }

  // A copy on a node without a view has not asked the logs for its position yet.
  Task<bool> is_position_trimmed(ViewHolder& views, const CopyDescription& copy) const {
    const HistoryPoint point = copy.point;
    if (point.version >= state_.history.timelines.back().get_fork_version(copy.team))
      co_return false;
    StreamCursor cursor(context_.transport, views, copy.team, point.version,
                        {.timeline = point.timeline});
    const Instant deadline = context_.runtime.get_time() + kTrimCheckTimeout;
    while (context_.runtime.get_time() < deadline) {
      const std::optional<Result<CursorBatch>> next =
          co_await run_with_timeout(cursor.read_next(), deadline - context_.runtime.get_time());
      if (!next.has_value()) break;
      if (!next->is_ok()) co_return next->has_error(ErrorCode::stream_trimmed);
      if ((*next)->batch.end_version > point.version) break;
    }
    co_return false;
  }

  // Moves an open copy to the last version that its memory and the remaining logs supply.
  Task<> advance_copy(ViewHolder& views, NodeId node, CopyDescription& copy) const {
    using enum CopyDescription::State;
    if (copy.state == absent || copy.state == stranded) co_return;
    copy.state = stranded;
    HistoryPoint& point = copy.point;
    const NodeRecord* record = context_.registry.find_node(node);
    if (record != nullptr && record->report.storage.has_value() &&
        record->report.storage->applied_version > point.version) {
      point.version =
          find_kept_version(state_, copy.team, point, record->report.storage->applied_version);
    }
    if (!state_.history.contains(point, copy.team)) co_return;
    const bool is_trimmed = co_await is_position_trimmed(views, copy);
    const std::optional<Version> gap =
        is_trimmed ? point.version : find_stream_gap(state_.generations, copy.team, point.version);
    if (!gap.has_value()) copy.state = following;
    point = state_.history.locate_version(gap.value_or(state_.generations.back().start_version),
                                          copy.team);
  }

  ControllerContext context_;
  ClusterState state_;
  std::vector<Generation> stored_generations_ = context_.store.get_state().generations;
  TeamSuspension stored_suspension_;
  std::set<TeamId> writable_teams_;
  std::optional<RecoveryPoint> point_;  // Unset while the generation runs.
  CopySurvey survey_;
  Version committed_version_ =
      0;  // The highest that any node reports; 0 while the generation runs.
};

}  // namespace

Task<Result<ForecastResult>> forecast_salvage(ControllerContext context, bool has_generation_ended,
                                              bool may_omit_log_groups) {
  Forecaster forecaster(context, context.store.get_state());
  const Status status =
      co_await forecaster.record_lost_logs(has_generation_ended, may_omit_log_groups);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  Result<SalvageForecast> forecast = co_await forecaster.forecast_losses();
  CIRRUS_CO_RETURN_IF_ERROR(forecast);
  co_return ForecastResult{*std::move(forecast), forecaster.get_writable_teams()};
}

Task<Result<SalvageForecast>> forecast_salvage_at(ControllerContext context, ClusterState state,
                                                  const LogFence& fence, RecoveryPoint point) {
  Forecaster forecaster(context, std::move(state));
  forecaster.end_generation(fence, point);
  co_return co_await forecaster.forecast_losses();
}

}  // namespace cirrus::controller
