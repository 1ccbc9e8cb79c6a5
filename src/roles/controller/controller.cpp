#include "roles/controller/controller.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/backoff.h"
#include "base/probe.h"
#include "cluster/audit/cluster_changes.h"
#include "cluster/link_service.h"
#include "cluster/placement_policy.h"
#include "protocol/backup_protection.h"
#include "protocol/zone_label.h"
#include "roles/controller/clock_reconciler.h"
#include "roles/controller/disaster_recovery/inventory_collector.h"
#include "roles/controller/failure_detection/coordinator_monitor.h"
#include "roles/controller/failure_detection/heartbeat_delays.h"
#include "roles/controller/failure_detection/log_reachability.h"
#include "roles/controller/failure_detection/outage_monitor.h"
#include "roles/controller/failure_detection/recruit_monitor.h"
#include "roles/controller/generation_supervisor.h"
#include "roles/controller/node_sessions.h"
#include "roles/controller/placement/coordinator_plan.h"
#include "roles/controller/recovery/recovery_duration.h"
#include "roles/controller/stop_advisor.h"
#include "roles/controller/suspension_reconciler.h"
#include "rpc/service.h"
#include "runtime/combinators.h"
#include "runtime/ticks.h"

namespace cirrus {
namespace controller {
namespace {

constexpr Duration kRepeatedStallDelay = 20ms;
constexpr Duration kAcceptanceTimeout = 9s;
constexpr Duration kRecoveryPingInterval = 200ms;
constexpr int kPartitionSpeedup = 15;
constexpr size_t kMaxListedTenantCount = 5;

std::vector<TeamStatus> summarize_teams(const Metadata& metadata) {
  std::map<TeamId, TeamStatus> teams;
  for (const auto& [id, team] : metadata.get_teams()) teams[id].team = team;
  for (const auto& shard : metadata.get_shards()) {
    if (shard.value.owner != kNoTeam) ++teams[shard.value.owner].shard_count;
    if (shard.value.destination != kNoTeam) ++teams[shard.value.destination].incoming_shard_count;
  }
  std::vector<TeamStatus> statuses;
  statuses.reserve(teams.size());
  for (auto& [id, status] : teams) statuses.push_back(std::move(status));
  return statuses;
}

// Alternates between a Recovery and a GenerationSupervisor, and answers nodes, clients and tools.
class Controller final : public ControllerRole {
 public:
  Controller(RoleContext context, const ControllerOptions& options,
             std::vector<Address> coordinators, std::function<bool()> is_port_blocked)
      : options_(options),
        is_port_blocked_(std::move(is_port_blocked)),
        registry_(options_),
        store_(context.transport, std::move(coordinators),
               [this] { return *handle_get_status({}); }),
        context_{context, options_, registry_, store_, nodes_changed_},
        service_(context.transport, kControllerService),
        tasks_(context.runtime.get_scheduler()) {
    if (context.views.get() != nullptr)
      registry_.get_role_demand().adopt_counts(*context.views.get());
    sessions_.add_handlers(service_);
    history_guard_.add_handlers(service_);
    service_.add_handler(this, &Controller::handle_list_nodes);
    service_.add_handler(this, &Controller::handle_list_shards);
    service_.add_handler(this, &Controller::handle_get_status);
    service_.add_handler(&stop_advisor_, &StopAdvisor::handle_check_stop);
    audited_handlers_.add_handler(service_, this, &Controller::handle_configure,
                                  describe_configuration);
    service_.add_handler(this, &Controller::handle_plan_recovery);
    audited_handlers_.add_handler(service_, this, &Controller::handle_accept_recovery_plan,
                                  describe_plan_acceptance);
    tasks_.spawn(run_clock());
    tasks_.spawn(monitor_coordinators(context_));
    tasks_.spawn(monitor_recruits(context_));
    tasks_.spawn(run_generations());
  }

  RoleHealth get_health() const override {
    return {.kind = RoleKind::controller, .service = kControllerService, .failure = resignation_};
  }

  std::vector<Metric> get_metrics() const override {
    return {{"recoveries_total", static_cast<double>(recovery_count_)},
            {"last_recovery_seconds", to_seconds(recovery_status_.duration)},
            {"failure_timeout_seconds", to_seconds(stalls_.get_timeout())},
            make_metric("brief_failures_total", stalls_.get_false_alarm_count()),
            {"clock_disagreement_seconds", to_seconds(clocks_.get_disagreement().value_or(0s))},
            {"registered_node_count", static_cast<double>(registry_.get_records().size())}};
  }

  std::optional<UnfinishedRecovery> find_unfinished_recovery() const override {
    if (recovery_status_.phase == RecoveryPhase::complete) return std::nullopt;
    return describe_running_recovery();
  }

 private:
  UnfinishedRecovery describe_running_recovery() const {
    return include_earlier_terms(registry_, context_.runtime.get_time() - recovery_start_time_,
                                 recovery_status_.reason);
  }

  void update_recovery_start(RecoveryStatus& status) const {
    UnfinishedRecovery recovery = describe_running_recovery();
    status.duration = recovery.duration;
    status.reason = std::move(recovery.reason);
  }

  Task<> run_clock() {
    for (;;) {
      const Instant start_time = context_.runtime.get_time();
      co_await sleep_until_tick(context_.runtime, options_.tick_interval);
      registry_.advance_clock(context_.runtime.get_time() - start_time);
      suspect_late_availability_zone(context_);
      nodes_changed_.notify_all();
      if (!registry_.is_coordinator_majority_cut_off())
        last_reachable_time_ = registry_.get_clock();
      if (resignation_) continue;
      resignation_ = find_resignation_reason();
      if (resignation_) context_.health_changed.notify_all();
    }
  }

  std::optional<Error> find_resignation_reason() const {
    // The planning for an acceptance takes seconds, and a successor would have to repeat it.
    if (!acceptances_.empty()) return std::nullopt;
    Duration timeout =
        recovery_count_ > 0 ? options_.resignation_timeout : options_.successor_resignation_timeout;
    // The election needs only the controller's own connections, so it would keep its term.
    if (registry_.get_clock() - last_reachable_time_ >= timeout / kPartitionSpeedup &&
        !(recovery_ && recovery_->has_wait_state())) {
      CIRRUS_PROBE("a majority of the coordinators cannot connect to the controller");
      return make_error(ErrorCode::unavailable,
                        "most coordinators answer, but other zones cannot connect to this node");
    }
    if (!recovery_) return std::nullopt;
    if (has_term_committed_ && !recovery_->has_wait_state() &&
        is_own_link_suspect(registry_, context_.node)) {
      CIRRUS_PROBE("late heartbeats make a controller suspect its own link");
      return make_error(ErrorCode::unavailable, "the heartbeats of most other zones are late");
    }
    // Each proves that another candidate may have a link that this controller lacks.
    const bool is_unreachable = is_unreachable_from_other_zones();
    const bool lacks_link =
        (registry_.has_relayed_node() || registry_.is_controller_cut_off()) &&
        !is_fault_in_other_availability_zone(registry_, store_.get_state(), context_.node);
    if (lacks_link || is_unreachable) {
      timeout /= kPartitionSpeedup;
    }
    if (recovery_->get_blocked_duration() < timeout) return std::nullopt;
    return make_error(ErrorCode::unavailable, "the recovery is waiting for {}{}",
                      recovery_status_.waiting_for,
                      is_unreachable ? "; other zones cannot connect to this node" : "");
  }

  // A successor would repeat a wait of the recovery, so a block that began after other zones had
  // registered does not count during one.
  bool is_unreachable_from_other_zones() const {
    const auto is_reached_by = [this](const auto& entry) {
      return !is_same_zone_label(entry.second.report.node.zone, context_.node.zone) &&
             (registry_.is_alive(entry.second) || recovery_->has_wait_state());
    };
    return is_port_blocked_() && std::ranges::none_of(registry_.get_records(), is_reached_by);
  }

  // Applies the supervisor's rule during a recovery: if nodes in two zones do not answer, the
  // controller's own link is the likelier fault. A ping shares its connection with the recovery's
  // requests, so it stalls behind a lost one, but waits for no disk and no tail.
  Task<> resign_if_zones_are_unreachable() {
    for (;;) {
      co_await sleep_for(kRecoveryPingInterval);
      std::vector<NodeInfo> nodes;
      for (const auto& [id, record] : registry_.get_records()) {
        const NodeInfo& node = record.report.node;
        const bool is_connected = context_.transport.count_transferred_bytes(node.address) > 0;
        if (is_connected && registry_.is_alive(record)) nodes.push_back(node);
      }
      const PingPeersReply pings =
          co_await ping_peers(context_.transport, nodes, options_.link_check_timeout);
      if (recovery_->has_wait_state()) continue;
      if (!pings.is_link_busy && count_reporting_zones(pings.unreachable_peers) > 1) break;
    }
    CIRRUS_PROBE("a recovering controller suspects its own link");
    resignation_ = make_error(ErrorCode::unavailable,
                              "nodes in several zones send heartbeats, but answer no ping");
    context_.health_changed.notify_all();
  }

  // The recruiter's link checks come only after the claim and the fence.
  Task<> check_links_to_old_logs() {
    for (;;) {
      co_await sleep_for(kRecoveryPingInterval);
      const RecoveryPhase phase = recovery_status_.phase;
      if (phase > RecoveryPhase::fence) continue;
      const auto check =
          phase == RecoveryPhase::claim ? is_cut_off_from_coordinators : is_cut_off_from_logs;
      const bool is_cut_off = co_await check(context_);
      if (recovery_status_.phase != phase) continue;
      registry_.set_is_controller_cut_off(is_cut_off);
    }
  }

  // Omits the nodes without a heartbeat in the second half of the ping timeout, which may have
  // failed, and those whose own link explains it.
  size_t count_reporting_zones(const std::vector<NodeId>& nodes) const {
    ZoneViewSet zones;
    for (const NodeId node : nodes) {
      const NodeRecord* record = registry_.find_node(node);
      if (record != nullptr && registry_.is_alive(*record) &&
          !registry_.is_in_late_availability_zone(node) &&
          registry_.get_clock() - record->last_report_time < options_.link_check_timeout / 2) {
        zones.insert(record->report.node.zone);
      }
    }
    return zones.size();
  }

  Task<> run_generations() {
    Fault fault{"a new controller was elected"};
    while (!fault.is_controller_suspect) {
      RecoveredGeneration recovered = co_await run_recovery(fault);
      supervisor_.emplace(
          context_, publisher_, stalls_, improvements_, std::move(recovered),
          apply_backoff(options_.commit_stall_timeout, stalled_generation_count_ / 2));
      co_await race(wait_for_fault(fault), wait_for_forced_recovery(fault),
                    wait_for_history_conflict(fault));
      has_last_generation_committed_ = supervisor_->get_detector().has_committed();
      has_term_committed_ |= has_last_generation_committed_;
      const bool has_stalled = !fault.is_cause_certain && !has_last_generation_committed_;
      stalled_generation_count_ = has_stalled ? stalled_generation_count_ + 1 : 0;
      for (const NodeId node : fault.blamed_nodes) registry_.record_fault(node);
      registry_.get_role_demand().adopt_excess_load();
      supervisor_.reset();
      publisher_.end_generation();
    }
    CIRRUS_PROBE("a controller suspects its own link");
    resignation_ = Error{ErrorCode::unavailable, std::move(fault.reason)};
    context_.health_changed.notify_all();
  }

  Task<> wait_for_fault(Fault& fault) { fault = co_await supervisor_->run(); }

  Task<> wait_for_forced_recovery(Fault& fault) {
    co_await recovery_forced_.wait();
    fault = {"an operator forced a recovery"};
  }

  Task<> wait_for_history_conflict(Fault& fault) {
    while (history_guard_.find_later_node() == nullptr && !history_guard_.is_claim_superseded()) {
      co_await sleep_for(options_.maintenance_interval);
    }
    fault = {"a node has a cluster state that the controller lacks"};
  }

  Task<RecoveredGeneration> run_recovery(Fault fault) {
    context_.runtime.log(Severity::info, "recovery_started", "{}", fault.reason);
    recovery_status_ = {.reason = std::move(fault.reason)};
    recovery_start_time_ = context_.runtime.get_time();
    if (stalled_generation_count_ > 1) {
      CIRRUS_PROBE("consecutive generations commit nothing");
      co_await sleep_for(apply_backoff(kRepeatedStallDelay, stalled_generation_count_ - 2));
    }
    recovery_.emplace(context_, recovery_status_, acceptances_, history_guard_);
    // A commit precedes each such resignation, or a slow network would end every term in turn.
    TaskGroup pings(context_.runtime.get_scheduler());
    if (has_last_generation_committed_) pings.spawn(resign_if_zones_are_unreachable());
    pings.spawn(check_links_to_old_logs());
    RecoveredGeneration recovered = co_await recovery_->run();
    recovery_.reset();
    update_recovery_start(recovery_status_);
    ++recovery_count_;
    const Generation& generation = store_.get_state().generations.back();
    context_.runtime.log(Severity::info, "recovery_completed",
                         "generation {} after {:.1f} ms: begin_version {}, recovery_version {}, "
                         "start_version {}",
                         generation.id, 1000 * to_seconds(recovery_status_.duration),
                         generation.begin_version, generation.recovery_version,
                         generation.start_version);
    co_return recovered;
  }

  std::vector<NodeStatus> list_nodes() const {
    std::vector<NodeStatus> nodes = registry_.list_nodes();
    const Metadata& metadata = context_.metadata.get_metadata();
    const std::shared_ptr<const ClusterView>& view = context_.views.get();
    // Storage nodes join no team before a salvage.
    if (view != nullptr && !metadata.is_salvage_pending(view->state.history)) {
      mark_stalled_joins(metadata, context_.metadata.get_position(), options_, nodes);
    }
    return nodes;
  }

  std::vector<std::string> update_outages() {
    return outages_.update_outages(registry_, context_.metadata.get_metadata(),
                                   store_.get_state().configuration);
  }

  // Without its absent members, each new distributor would start their failure timeout again.
  Result<ListNodesReply> handle_list_nodes(ListNodesRequest /*request*/) {
    ListNodesReply reply{list_nodes(), update_outages()};
    for (const auto& [id, team] : context_.metadata.get_metadata().get_teams()) {
      for (const TeamMember& member : team.members) {
        if (registry_.find_node(member.node.id) != nullptr) continue;
        reply.nodes.push_back({.report = {.node = member.node},
                               .silence = registry_.get_clock(),
                               .unhealthy_duration = registry_.get_clock()});
      }
    }
    return reply;
  }

  Result<ListShardsReply> handle_list_shards(const ListShardsRequest& request) {
    const Metadata& metadata = context_.metadata.get_metadata();
    ListShardsReply reply;
    for (const auto& shard :
         metadata.get_shards().find_intersecting(request.begin_key, kAbsoluteKeyEnd)) {
      const Team* team = metadata.find_team(shard.value.owner);
      if (team == nullptr) return make_error(ErrorCode::unavailable, "no storage team exists yet");
      ShardReplicas& entry = reply.shards.emplace_back(shard.get_range(), team->id);
      for (const TeamMember& member : team->members) {
        if (member.is_ready) entry.replicas.push_back(member.node);
      }
      if (reply.shards.size() >= options_.max_listed_shard_count) break;
    }
    return reply;
  }

  Result<ControllerStatus> handle_get_status(ControllerStatusRequest /*request*/) {
    const Metadata& metadata = context_.metadata.get_metadata();
    ControllerStatus status{.address = context_.node.address,
                            .recovery = recovery_status_,
                            .nodes = list_nodes(),
                            .awaited_availability_zones = update_outages(),
                            .metadata_position = context_.metadata.get_position(),
                            .teams = summarize_teams(metadata),
                            .tenant_count = metadata.count_visible_tenants(),
                            .time = store_.get_time(),
                            .clock_disagreement = clocks_.get_disagreement(),
                            .suspended_tenant_count = metadata.get_suspended_tenants().size()};
    for (const auto& [name, id] : metadata.get_suspended_tenants()) {
      if (status.suspended_tenant_names.size() == kMaxListedTenantCount) break;
      status.suspended_tenant_names.push_back(name);
    }
    if (publisher_.get_view() != nullptr) {
      status.view = *publisher_.get_view();
      redact_secrets(status.view->state.configuration);
      status.planned_coordinator_count =
          plan_coordinators(status.view->state, registry_, options_).size();
      std::vector<NodeInfo> storage_nodes;
      for (const NodeStatus& node : status.nodes) {
        if (node.is_alive && node.report.storage) storage_nodes.push_back(node.report.node);
      }
      status.spare_storage_count =
          choose_spare_count(status.view->state.configuration, metadata, storage_nodes);
    }
    if (supervisor_) {
      status.committed_version = supervisor_->get_detector().get_committed_version();
    } else {
      update_recovery_start(status.recovery);
    }
    return status;
  }

  Task<Result<ClusterConfiguration>> handle_configure(ConfigureRequest request) {
    if (request.backup_change.has_value() && request.backup_change->configuration.has_value() &&
        context_.transport.get_options().tls != nullptr) {
      const BackupDestination& destination = request.backup_change->configuration->destination;
      CIRRUS_CO_RETURN_IF_ERROR(
          check_store_confidentiality(destination.location, !destination.backup_key.empty(),
                                      store_.get_state().configuration.backup));
    }
    co_return co_await store_.configure(std::move(request));
  }

  Task<Status> wait_until_proxies_have_view() {
    const std::shared_ptr<const ClusterView> view = publisher_.get_view();
    const Instant deadline = context_.runtime.get_time() + context_.options.phase_timeout;
    while (supervisor_.has_value()) {
      const std::optional<Address> proxy = find_proxy_without_view(*view, registry_);
      if (!proxy.has_value()) break;
      if (context_.runtime.get_time() >= deadline) {
        co_return make_error(ErrorCode::unavailable,
                             "the commit proxy on {} lacks the current view; repeat the command",
                             proxy->to_string());
      }
      co_await sleep_for(context_.options.maintenance_interval);
    }
    co_return Status();
  }

  // Suspends each team before it lists its loss, so that the id accepts no later commit.
  Task<Result<RecoveryPlan>> handle_plan_recovery(PlanRecoveryRequest request) {
    const ClusterState& state = store_.get_state();
    if (state.generations.empty()) co_return make_missing_generation_error();
    for (bool is_repeated = false;; is_repeated = true) {
      const TeamSuspension suspension = state.find_team_suspension() != nullptr
                                            ? *state.find_team_suspension()
                                            : TeamSuspension();
      const Status delivery = co_await wait_until_proxies_have_view();
      CIRRUS_CO_RETURN_IF_ERROR(delivery);
      const bool has_generation_ended = !supervisor_.has_value();
      Result<RecoveryPlan> plan =
          co_await plan_recovery(context_, has_generation_ended, request.may_omit_log_groups);
      CIRRUS_CO_RETURN_IF_ERROR(plan);
      std::set<TeamId> writable_teams;
      for (const LossReport& loss : plan->losses) {
        if (!has_generation_ended && plan->are_logs_current && !suspension.includes_team(loss.team))
          writable_teams.insert(loss.team);
      }
      if (writable_teams.empty() && plan->generation == state.generations.back().id) co_return plan;
      if (is_repeated || !supervisor_.has_value()) break;
      supervisor_->request_suspension(writable_teams);
      const Result<ClusterConfiguration> empty_change = co_await store_.configure({});
      CIRRUS_CO_RETURN_IF_ERROR(empty_change);
    }
    co_return make_error(
        ErrorCode::unavailable,
        "the generation or a team has changed during the planning; repeat the command");
  }

  // After an error, only a write in flight can store the plan.
  Task<Result<rpc::Empty>> handle_accept_recovery_plan(AcceptRecoveryPlanRequest request) {
    const ClusterState& state = store_.get_state();
    if (state.generations.empty()) co_return make_missing_generation_error();
    if (request.generation == state.generations.back().id) {
      const uint64_t number = ++acceptance_count_;
      const PlanAcceptance& acceptance = acceptances_[number] = {request};
      const absl::Cleanup withdraw_request = [&] { acceptances_.erase(number); };
      recovery_forced_.notify_all();
      // The running attempt may have passed its fence.
      const Duration deadline = registry_.get_clock() + options_.phase_timeout + kAcceptanceTimeout;
      while (!acceptance.outcome.has_value() && request.generation == state.generations.back().id) {
        if (registry_.get_clock() >= deadline) {
          co_return make_error(ErrorCode::timed_out, "even a forced recovery is waiting for {}",
                               recovery_status_.waiting_for);
        }
        co_await nodes_changed_.wait();
      }
      CIRRUS_CO_RETURN_IF_ERROR(acceptance.outcome.value_or(Status()));
    }
    const auto generation =
        std::ranges::find(state.generations, request.generation, &Generation::id);
    if (generation != state.generations.end() && generation->log_groups.front().forced_version &&
        state.recovery_plan.has_value() && state.recovery_plan->id == request.plan_id) {
      co_return rpc::Empty{};
    }
    co_return make_error(ErrorCode::not_committed, "generation {} is not the last generation",
                         request.generation);
  }

  Error make_missing_generation_error() const {
    return make_error(ErrorCode::unavailable,
                      "the controller knows no generation to recover, and is waiting for {}; see "
                      "`cirruskv status`",
                      recovery_status_.waiting_for);
  }

  ControllerOptions options_;
  std::function<bool()> is_port_blocked_;
  NodeRegistry registry_;
  StateStore store_;
  Condition nodes_changed_;
  ControllerContext context_;
  ViewPublisher publisher_;
  HistoryGuard history_guard_{context_, publisher_};
  RecoveryStatus recovery_status_;
  NodeSessions sessions_{context_, publisher_, history_guard_, recovery_status_};
  StallMonitor stalls_{context_};
  ImprovementBudget improvements_{options_, context_.views.get() == nullptr};
  OutageMonitor outages_;
  StopAdvisor stop_advisor_{context_};
  ClockReconciler clocks_{context_};

  PlanAcceptances acceptances_;
  uint64_t acceptance_count_ = 0;
  Condition recovery_forced_;
  std::optional<Recovery> recovery_;
  std::optional<GenerationSupervisor> supervisor_;
  Instant recovery_start_time_;
  std::optional<Error> resignation_;
  Duration last_reachable_time_{};  // The last tick without is_coordinator_majority_cut_off().
  uint64_t recovery_count_ = 0;
  uint32_t stalled_generation_count_ = 0;       // Consecutive ones that committed nothing.
  bool has_last_generation_committed_ = false;  // Of this term.
  bool has_term_committed_ = false;

  AuditedHandlers audited_handlers_{context_.runtime};
  rpc::Service service_;
  TaskGroup tasks_;
};

}  // namespace
}  // namespace controller

std::unique_ptr<ControllerRole> start_controller(RoleContext context,
                                                 const ControllerOptions& options,
                                                 std::vector<Address> coordinators,
                                                 std::function<bool()> is_port_blocked) {
  return std::make_unique<controller::Controller>(context, options, std::move(coordinators),
                                                  std::move(is_port_blocked));
}

}  // namespace cirrus
