#include "roles/distributor/distributor.h"

#include "base/probe.h"
#include "protocol/traffic_messages.h"
#include "roles/distributor/backup_service.h"
#include "roles/distributor/disaster_recovery/salvager.h"
#include "roles/distributor/feed_trimmer.h"
#include "roles/distributor/id_allocation.h"
#include "roles/distributor/retention_planner.h"
#include "roles/distributor/shard_mover.h"
#include "roles/distributor/shard_planner.h"
#include "roles/distributor/storage_queries.h"
#include "roles/distributor/team_planner.h"
#include "roles/distributor/tenant_manager.h"
#include "roles/distributor/tenant_size_monitor.h"

namespace cirrus {
namespace distributor {
namespace {

// Bounds the share of CPU that measuring and planning take on a large shard map.
constexpr Duration kMeasurementIntervalPerShard = 250us;
constexpr Duration kPlanningIntervalPerShard = 10us;

constexpr Duration kListNodesTimeout = 2s;

// Starts the next round of a periodic task early.
class RoundRequest {
 public:
  void set_pending() {
    is_pending_ = true;
    requested_.notify_all();
  }
  bool take_pending() { return std::exchange(is_pending_, false); }

  // Returns after `interval`, or once a request is pending and kMinPause has passed.
  Task<> wait_for_round(Runtime& runtime, Duration interval) {
    const Instant earliest_time = runtime.get_time() + std::min(kMinPause, interval);
    if (!is_pending_) co_await requested_.wait(interval);
    if (runtime.get_time() < earliest_time) co_await sleep_for(earliest_time - runtime.get_time());
  }

 private:
  static constexpr Duration kMinPause = 200ms;

  bool is_pending_ = false;
  Condition requested_;
};

class Distributor final : public Role {
 public:
  Distributor(RoleContext context, const DistributorOptions& options, rpc::ServiceId service)
      : context_(context),
        options_(options),
        service_id_(service),
        editor_(context),
        health_table_(options_),
        shard_planner_(options_, loads_),
        mover_(context, editor_, health_table_),
        salvager_(context, editor_, health_table_, options.salvage_timeout),
        tenant_manager_(context, editor_, options.measurement_interval),
        size_monitor_(context, editor_, health_table_, options.measurement_interval),
        backup_service_(context, editor_, tenant_manager_),
        feed_trimmer_(context, editor_),
        service_(context.transport, service),
        tasks_(context.runtime.get_scheduler()) {
    service_.add_handler(this, &Distributor::handle_traffic_surge);
    salvager_.add_handlers(service_);
    tenant_manager_.add_handlers(service_);
    size_monitor_.add_handlers(service_);
    backup_service_.add_handlers(service_);
    tasks_.spawn(plan_periodically());
    tasks_.spawn(measure_periodically());
  }

  RoleHealth get_health() const override { return {RoleKind::distributor, service_id_}; }

  std::vector<Metric> get_metrics() const override {
    return {{"tenants", static_cast<double>(get_metadata().count_visible_tenants())},
            make_metric("expiry_suspended_tenants", get_metadata().get_suspended_tenants().size()),
            {"teams", static_cast<double>(get_metadata().get_teams().size())},
            {"shards", static_cast<double>(get_metadata().get_shards().size())},
            {"moving_shards", static_cast<double>(mover_.get_running_move_count())},
            {"shard_moves_total", static_cast<double>(mover_.get_completed_move_count())}};
  }

 private:
  const Metadata& get_metadata() const { return context_.metadata.get_metadata(); }

  const History& get_history() const { return context_.views.get()->state.history; }

  Task<> plan_periodically() {
    co_await editor_.synchronize();
    while (true) {
      planning_request_.take_pending();
      const rpc::Endpoint controller{context_.views.get()->controller, kControllerService};
      const Result<ListNodesReply> reply =
          co_await context_.transport.call(controller, ListNodesRequest{})
              .get_result(kListNodesTimeout);
      if (reply.is_ok()) {
        health_table_.update(reply->nodes, context_.views.get()->state.configuration,
                             context_.runtime.get_time());
        health_table_.set_awaited_availability_zones(reply->awaited_availability_zones);
        const bool is_salvage_pending = get_metadata().is_salvage_pending(get_history());
        Task<> step = is_salvage_pending ? salvager_.run_step(reply->nodes) : commit_plans();
        co_await std::move(step);
      }
      const Duration interval =
          std::max<Duration>(options_.planning_interval,
                             kPlanningIntervalPerShard * get_metadata().get_shards().size());
      co_await planning_request_.wait_for_round(context_.runtime, interval);
    }
  }

  Task<> commit_plans() {
    co_await commit_plan([this](const Metadata& metadata) {
      // The sequencer refuses a drained node, and a retry with this node health table could choose
      // it again.
      if (health_table_.get_configuration().drained_nodes !=
          context_.views.get()->state.configuration.drained_nodes) {
        return Changes();
      }
      Random& random = context_.runtime.get_random();
      const NextIds next_ids{choose_next_team_id(metadata, get_history(), random),
                             choose_next_tenant_number(metadata, context_.views.get()->state)};
      return plan_team_changes(metadata, health_table_, next_ids, random);
    });
    co_await commit_plan([this](const Metadata& metadata) {
      const ClusterView& view = *context_.views.get();
      return plan_retention_changes(
          metadata, health_table_, view.is_log_space_low,
          view.state.get_service_seconds(context_.metadata.get_position()));
    });
    co_await commit_plan([this](const Metadata& metadata) {
      return shard_planner_.plan(metadata, health_table_, mover_.list_held_ranges(metadata));
    });
    if (shard_planner_.take_busy_split()) measurement_request_.set_pending();
    mover_.supervise_moves();
  }

  Task<> commit_plan(std::function<Changes(const Metadata&)> plan) {
    static_cast<void>(co_await editor_.commit([&](const Metadata& metadata) {
      Changes changes = plan(metadata);
      for (const MetadataChange& change : changes) log_change(change);
      return changes;
    }));
  }

  void log_change(const MetadataChange& change) {
    Runtime& runtime = context_.runtime;
    if (const auto* put = std::get_if<PutTeam>(&change)) {
      std::string members;
      for (const TeamMember& member : put->team.members) {
        members += " " + member.node.address.to_string() + (member.is_ready ? "" : " (copying)");
        if (member.is_released()) members += " (released)";
      }
      runtime.log(Severity::info, "team_changed", "team {}{}:{}", put->team.id,
                  put->team.is_full ? " (full)" : "", members);
    } else if (const auto* removal = std::get_if<RemoveTeam>(&change)) {
      runtime.log(Severity::info, "team_removed", "team {}", removal->team);
    } else if (const auto* assign = std::get_if<AssignShard>(&change)) {
      const bool is_move = assign->shard.destination != kNoTeam;
      runtime.log(is_move ? Severity::info : Severity::debug,
                  is_move ? "shard_move_started" : "shard_assigned",
                  "{} has owner {} and destination {}", assign->range.to_string(),
                  assign->shard.owner, assign->shard.destination);
    }
  }

  void handle_traffic_surge(const TrafficSurgeMessage& message) {
    CIRRUS_PROBE("a storage node reports a surge of traffic");
    for (const Bytes& key : message.keys) loads_.mark_outdated(key);
    measurement_request_.set_pending();
  }

  // A requested round leads to a plan at once, so a hot range takes one short cycle for each split.
  Task<> measure_periodically() {
    co_await editor_.synchronize();
    const Duration interval = options_.measurement_interval;
    for (Duration pause = interval;;) {
      const bool is_requested = measurement_request_.take_pending();
      const ShardLoadTable::Selection selection =
          loads_.select_shards(get_metadata(), pause / kMeasurementIntervalPerShard + 1);
      std::vector<ShardLoad> loads = co_await measure_ranges(context_, selection.ranges);
      loads_.replace_loads(selection.ranges, std::move(loads),
                           std::min(to_seconds(pause) / to_seconds(interval), 1.0));
      if (selection.completes_pass) size_monitor_.record_shard_loads(loads_.get_loads());
      if (is_requested) planning_request_.set_pending();
      const Instant end_time = context_.runtime.get_time();
      co_await measurement_request_.wait_for_round(context_.runtime, interval);
      pause = context_.runtime.get_time() - end_time;
    }
  }

  RoleContext context_;
  DistributorOptions options_;
  rpc::ServiceId service_id_;
  MetadataEditor editor_;
  NodeHealthTable health_table_;
  ShardLoadTable loads_;
  RoundRequest measurement_request_;
  RoundRequest planning_request_;
  ShardPlanner shard_planner_;
  ShardMover mover_;
  Salvager salvager_;
  TenantManager tenant_manager_;
  TenantSizeMonitor size_monitor_;
  BackupService backup_service_;
  FeedTrimmer feed_trimmer_;
  rpc::Service service_;
  TaskGroup tasks_;
};

}  // namespace
}  // namespace distributor

std::unique_ptr<Role> start_distributor(RoleContext context, const DistributorOptions& options,
                                        rpc::ServiceId service) {
  return std::make_unique<distributor::Distributor>(context, options, service);
}

}  // namespace cirrus
