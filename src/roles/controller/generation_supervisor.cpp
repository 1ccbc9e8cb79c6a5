#include "roles/controller/generation_supervisor.h"

#include <algorithm>
#include <limits>
#include <utility>

#include "base/probe.h"
#include "cluster/disaster_recovery/recovery_planner.h"
#include "cluster/link_service.h"
#include "protocol/sequencer_messages.h"
#include "protocol/zone_label.h"
#include "roles/controller/failure_detection/link_check.h"
#include "roles/controller/placement/coordinator_plan.h"
#include "roles/controller/placement/drain_reconciler.h"
#include "roles/controller/placement/reachability_reconciler.h"
#include "roles/controller/placement/spread_guard.h"
#include "roles/controller/state_changes.h"
#include "roles/controller/suspension_reconciler.h"
#include "runtime/combinators.h"
#include "runtime/ticks.h"

namespace cirrus::controller {
namespace {

// Far above any failure timeout, because commits continue meanwhile.
constexpr Duration kMaxLogDisconnection = 60s;

std::optional<NodeInfo> find_colocated_node(const ClusterView& view, const NodeInfo& controller) {
  std::optional<NodeInfo> colocated_node;
  for (const auto& [node, peers] : list_needed_links(
           {view.get_generation().log_groups, view.transaction_roles}, view.read_version_proxies)) {
    if (node.id == controller.id) return node;
    if (is_same_zone_label(node.zone, controller.zone)) colocated_node = node;
  }
  return colocated_node;
}

// Whether a role that does not share the controller's link has also failed to reach a silent node.
// If the silent nodes are in several availability zones, that may be the link of its own one.
bool is_silence_confirmed(const LinkCheck& check, const NodeInfo& controller) {
  const bool may_be_isolated =
      check.silent_availability_zones.size() > 1 &&
      !check.silent_availability_zones.contains(controller.availability_zone);
  return std::ranges::any_of(check.broken_links, [&](const auto& link) {
    const bool shares_link =
        is_same_zone_label(link.first.zone, controller.zone) ||
        (may_be_isolated && count_colocated_members({&link.first, 1}, controller) > 0);
    return !shares_link && check.silent_nodes.contains(link.second.id);
  });
}

size_t count_log_zones(const NodeRegistry& registry, const ClusterConfiguration& configuration,
                       const std::set<NodeId>& excluded_nodes) {
  ZoneViewSet zones;
  for (const auto& [id, record] : registry.get_records()) {
    if (!registry.is_alive(record) || excluded_nodes.contains(id)) continue;
    if (record.report.capabilities.log && !configuration.is_retired(id))
      zones.insert(record.report.node.zone);
  }
  return zones.size();
}

}  // namespace

GenerationSupervisor::GenerationSupervisor(const ControllerContext& context,
                                           ViewPublisher& publisher, StallMonitor& stalls,
                                           ImprovementBudget& improvements,
                                           RecoveredGeneration recovered,
                                           Duration commit_stall_timeout)
    : context_(context),
      publisher_(publisher),
      stalls_(stalls),
      improvements_(improvements),
      reconciler_(context.registry, context.options, context.node.id, context.runtime.get_random()),
      detector_(context.registry, publish_first_view(std::move(recovered.transaction_roles)),
                std::move(recovered.boot_ids), commit_stall_timeout) {}

const ClusterView& GenerationSupervisor::publish_first_view(TransactionRoles roles) {
  adopt_written_value();
  view_.controller = context_.node.address;
  view_.transaction_roles = std::move(roles);
  view_.is_log_space_low = is_log_space_low();
  context_.registry.set_log_groups(view_.get_generation().log_groups);
  reconciler_.record_failed_nodes(context_.views.get().get());
  reconciler_.record_restricted_nodes(view_);
  reconciler_.update_replaceable_roles(view_);
  publish_view();
  return *publisher_.get_view();
}

void GenerationSupervisor::adopt_written_value() {
  const RegisterValue& value = context_.store.get_value();
  CIRRUS_ASSERT(!value.is_joint() && value.stamp.ballot == context_.store.get_ballot());
  view_.state = value.state;
  view_.register_stamp = value.stamp;
  view_.membership_number = value.membership.number;
}

void GenerationSupervisor::publish_view() {
  view_.failure_timeout = stalls_.get_timeout();
  view_.colocated_node = find_colocated_node(view_, context_.node);
  publisher_.publish(view_, view_.register_stamp.ballot);
  view_published_.notify_all();
}

Task<Fault> GenerationSupervisor::run() {
  co_await race(watch_roles(), probe_commits(), wait_for_broken_link(), wait_for_better_placement(),
                maintain_view(), maintain_register(),
                move_unreachable_roles(context_, reconciler_, view_, [this] { publish_view(); }));
  co_return *std::move(fault_);
}

Task<> GenerationSupervisor::watch_roles() {
  for (;;) {
    if (std::optional<Fault> fault = detector_.find_fault()) {
      fault_ = std::move(fault);
      co_return;
    }
    if (reconciler_.has_lost_replaceable_role(view_) &&
        reconciler_.update_replaceable_roles(view_)) {
      CIRRUS_PROBE("a role is replaced without a recovery");
      context_.runtime.log(Severity::info, "role_replaced", "generation {} continues",
                           view_.get_generation().id);
      publish_view();
      // Bounds the rate of views if the replacement fails at once.
      co_await sleep_for(context_.options.tick_interval);
      continue;
    }
    co_await context_.nodes_changed.wait();
  }
}

Task<> GenerationSupervisor::probe_commits() {
  for (;;) {
    co_await sleep_until_tick(context_.runtime, context_.options.commit_probe_interval);
    const NodeRecord* sequencer_node =
        context_.registry.find_node(view_.transaction_roles.sequencer.node.id);
    const ViewId known_view_id =
        sequencer_node == nullptr ? ViewId() : sequencer_node->report.view_id;
    const Result<CommittedVersionReply> reply = co_await context_.transport.call(
        view_.transaction_roles.sequencer.get_endpoint(), CommittedVersionRequest{});
    detector_.discount_disk_wait();
    if (reply.is_ok() && known_view_id > fenced_view_id_) {
      fenced_view_id_ = known_view_id;
      fenced_delta_version_ = reply->last_delta_version;
    }
    if (!reply.is_ok() || reply->committed_version <= detector_.get_committed_version()) continue;
    detector_.record_committed_version(reply->committed_version);
    context_.witness.record_commit(view_.get_generation(), reply->committed_version);
    context_.registry.record_commit_progress();
  }
}

Task<> GenerationSupervisor::wait_for_broken_link() {
  const GenerationRoles roles{view_.get_generation().log_groups, view_.transaction_roles};
  const auto needs_recovery = [this](const BrokenLinks& links) {
    return reconciler_.list_cut_off_proxies(links, view_).empty();
  };
  for (;;) {
    std::optional<LinkCheck> check;
    const std::vector<RoleInstance>& proxies = view_.read_version_proxies;
    const NeededLinks links = list_needed_links(roles, proxies);
    co_await race(store_result(stalls_.wait_for_failure(links, needs_recovery), check),
                  wait_for_other_proxies(proxies));
    if (!check.has_value()) continue;
    excuse_reached_nodes(roles, links, *check);
    if (std::optional<Fault> fault = record_broken_links(*check)) {
      fault_ = std::move(fault);
      co_return;
    }
  }
}

Task<> GenerationSupervisor::wait_for_other_proxies(
    std::vector<RoleInstance> read_version_proxies) {
  while (view_.read_version_proxies == read_version_proxies) co_await view_published_.wait();
}

// watch_roles() responds to a silent node, which need not end the generation.
std::optional<Fault> GenerationSupervisor::record_broken_links(const LinkCheck& check) {
  if (check.is_caller_suspect && !is_silence_confirmed(check, context_.node)) {
    return Fault{.reason = "roles in several zones are silent", .is_controller_suspect = true};
  }
  NodeRegistry& registry = context_.registry;
  // Without a spare log node, a recovery would have to wait for the silent nodes too.
  const size_t zone_count =
      count_log_zones(registry, view_.state.configuration, check.silent_nodes);
  if (zone_count < view_.state.configuration.replica_count) {
    if (!check.is_caller_cut_off) return std::nullopt;
    return Fault{.reason = "a needed node answers its peers but not the controller",
                 .is_controller_suspect = true};
  }
  if (check.silent_nodes.empty() &&
      reconciler_.replace_cut_off_proxies(check.broken_links, view_)) {
    context_.runtime.log(Severity::warning, "role_replaced",
                         "a read version proxy has a broken link; generation {} continues",
                         view_.get_generation().id);
    publish_view();
    return std::nullopt;
  }
  registry.record_link_faults(check.blamed_nodes);
  for (const NodeId node : check.silent_nodes) registry.record_silence(node);
  context_.nodes_changed.notify_all();
  if (!check.silent_nodes.empty()) return std::nullopt;
  return Fault{.reason = fmt::format("node {} is cut off from other roles",
                                     registry.describe_node(*check.blamed_nodes.begin())),
               .is_cause_certain = false};
}

Task<> GenerationSupervisor::wait_for_better_placement() {
  for (;;) {
    co_await sleep_until_tick(context_.runtime, context_.options.maintenance_interval);
    std::optional<Fault> fault = find_disconnected_log();
    if (!fault) fault = reconciler_.find_recovery_reason(view_);
    if (!fault && context_.store.has_clock_setback()) fault = {"the cluster's time is set back"};
    if (!fault) continue;
    if (fault->is_improvement && !improvements_.is_available(context_.registry.get_clock())) {
      CIRRUS_PROBE("an improvement waits for the next recovery");
      continue;
    }
    const bool is_possible = co_await check_recovery_is_possible();
    if (!is_possible) continue;
    if (fault->is_improvement) improvements_.record_improvement(context_.registry.get_clock());
    fault_ = std::move(fault);
    co_return;
  }
}

// A log serves the proxies even if the controller cannot connect to it, but then gets no trim.
std::optional<Fault> GenerationSupervisor::find_disconnected_log() {
  const Duration now = context_.registry.get_clock();
  std::optional<Fault> fault;
  for (const LogGroup& group : view_.get_generation().log_groups) {
    for (const NodeInfo& node : list_nodes(group.replicas)) {
      Duration& time = log_connection_times_.try_emplace(node.id, now).first->second;
      const rpc::ConnectionState state = context_.transport.get_connection_state(node.address);
      if (state == rpc::ConnectionState::established) time = now;
      if (now - time < kMaxLogDisconnection) continue;
      CIRRUS_PROBE("the controller cannot connect to a serving log");
      time = now;
      context_.registry.record_link_fault(node.id);
      fault =
          Fault{fmt::format("the controller cannot connect to the log on {}, and so not trim it",
                            node.address.to_string())};
    }
  }
  return fault;
}

// A generation that works is not given up for one that cannot be recruited or published.
Task<bool> GenerationSupervisor::check_recovery_is_possible() {
  const Result<GenerationRoles> roles = reconciler_.propose_roles(view_);
  if (!roles.is_ok()) co_return false;
  const LinkCheck check = co_await check_links(context_.transport, list_needed_links(*roles),
                                               context_.options.link_check_timeout);
  for (const NodeId node : check.blamed_nodes) context_.registry.record_fault(node);
  if (!check.blamed_nodes.empty()) co_return false;
  const Status spread = co_await check_log_spread(context_, roles->log_groups);
  if (!spread.is_ok()) co_return false;
  const Result<ClusterConfiguration> empty_change = co_await context_.store.configure({});
  co_return empty_change.is_ok();
}

Task<> GenerationSupervisor::maintain_view() {
  for (;;) {
    co_await sleep_until_tick(context_.runtime, context_.options.maintenance_interval);
    const bool has_space_changed = view_.is_log_space_low != is_log_space_low();
    if (has_space_changed) {
      view_.is_log_space_low = !view_.is_log_space_low;
      context_.runtime.log(Severity::warning, "log_space_changed", "is_log_space_low is {}",
                           view_.is_log_space_low);
    }
    const bool has_timeout_changed =
        abs(stalls_.get_timeout() - view_.failure_timeout) > view_.failure_timeout / 4;
    if (reconciler_.update_replaceable_roles(view_) || has_space_changed || has_timeout_changed) {
      publish_view();
    }
    trim_logs();
    context_.registry.remove_expired_nodes();
  }
}

// The generation keeps serving while the coordinators are unavailable.
Task<> GenerationSupervisor::maintain_register() {
  for (;;) {
    co_await context_.store.wait_for_request(
        get_time_until_tick(context_.runtime, context_.options.maintenance_interval));
    const Status status = co_await update_register();
    if (status.is_ok()) continue;
    if (status.has_error(ErrorCode::generation_ended)) {
      fault_ = Fault{status.get_error().message};
      co_return;
    }
    context_.runtime.log(Severity::warning, "register_update_failed", "{}",
                         status.get_error().to_string());
    co_await sleep_for(context_.options.maintenance_interval);
  }
}

Task<Status> GenerationSupervisor::update_register() {
  StateStore& store = context_.store;
  if (!store.is_claimed()) {
    CIRRUS_PROBE("the controller claims the register again within a generation");
    const Status status = co_await store.claim();
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  const bool is_growth_confirmed = co_await confirm_coordinator_growth();
  ClusterState state = store.begin_change();
  if (state.generations.empty() || state.generations.back().id != view_.get_generation().id) {
    co_return make_error(ErrorCode::generation_ended, "the register has another generation");
  }
  make_trim_plan().retire_generations(state);
  update_addresses(state, context_.registry);
  record_unseen_members(context_.metadata.get_metadata(), context_.metadata.get_position(),
                        context_.registry, state);
  update_plan_state(context_.metadata.get_metadata(), context_.metadata.get_position(), state);
  reconcile_team_suspension(context_.metadata.get_metadata(), context_.metadata.get_position(),
                            context_.registry, context_.runtime.get_random(), state);
  suspend_teams(std::exchange(teams_to_suspend_, {}), detector_.get_committed_version(),
                context_.runtime.get_random(), state);
  record_absent_teams(context_.metadata.get_metadata(), context_.registry, state);
  record_orphaned_data(context_.registry, state);
  if (has_unfinished_drain(state.configuration)) {
    const ClusterStatus cluster = store.assess_cluster();
    extend_drains(cluster, state.configuration);
    record_drained_nodes(cluster.nodes, state);
    if (are_memberships_final()) finish_drains(cluster, state.configuration);
  }
  record_zones(context_.registry, state);
  update_coordinators(state, is_growth_confirmed);
  if (!store.is_write_needed(state)) co_return Status();

  const Status status = co_await store.write(state);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  context_.runtime.log(Severity::info, "register_updated",
                       "{} generations, {} coordinators{}, {} drained nodes",
                       state.generations.size(), state.coordinators.size(),
                       state.coordinators == view_.state.coordinators ? "" : " (changed)",
                       state.configuration.drained_nodes.size());
  adopt_written_value();
  publish_view();
  co_return Status();
}

// A new node may be the only replacement of a member that has just failed, and whose last report
// was delayed. Only an answer to a ping shows that the member has outlived that registration.
Task<bool> GenerationSupervisor::confirm_coordinator_growth() {
  const NodeRegistry& registry = context_.registry;
  const Duration registration_time = registry.get_last_registration_time();
  // The nodes with which a cluster is created replace none.
  if (view_.get_generation().begin_version == 0 &&
      registration_time < context_.options.max_registration_wait) {
    co_return true;
  }
  const ClusterState& state = context_.store.get_state();
  const std::vector<NodeInfo> members = plan_coordinators(state, registry, context_.options);
  if (members.size() <= state.coordinators.size()) co_return false;
  const PingPeersReply pings =
      co_await ping_peers(context_.transport, members, context_.options.link_check_timeout);
  co_return std::ranges::none_of(pings.unreachable_peers,
                                 [&](NodeId node) { return registry.is_alive(node); }) &&
      registry.get_last_registration_time() == registration_time;
}

void GenerationSupervisor::update_coordinators(ClusterState& state, bool is_growth_confirmed) {
  const NodeRegistry& registry = context_.registry;
  std::vector<NodeInfo> coordinators = plan_coordinators(state, registry, context_.options);
  if (std::exchange(planned_coordinator_count_, coordinators.size()) != coordinators.size()) {
    coordinator_plan_time_ = registry.get_clock();
  }
  if (coordinators.size() > state.coordinators.size() && !is_growth_confirmed) return;
  if (can_resize_coordinators(state, registry, coordinators, coordinator_plan_time_)) {
    state.replace_coordinators(std::move(coordinators));
  }
}

// Whether the view and the metadata show every role assignment and team of the view's drained
// nodes. The sequencer lets no node join a team once it knows that the node is drained.
bool GenerationSupervisor::are_memberships_final() const {
  const StateStore& store = context_.store;
  return fenced_view_id_ == publisher_.get_view()->id &&
         context_.metadata.get_position() >= fenced_delta_version_ &&
         !context_.metadata.get_metadata().is_salvage_pending(view_.state.history) &&
         store.get_value().stamp == view_.register_stamp;
}

TrimPlan GenerationSupervisor::make_trim_plan() const {
  const MetadataFollower& follower = context_.metadata;
  // The follower may still hold metadata that the recovery has lost. Before a salvage, the metadata
  // may lack teams whose copies are reading the logs.
  if (follower.get_position() < view_.state.history.branch_version ||
      follower.get_metadata().is_salvage_pending(view_.state.history)) {
    return {{Metadata()}, context_.registry};
  }
  return {{follower.get_metadata(), follower.get_position(), follower.get_snapshot_version()},
          context_.registry,
          view_.state.configuration.backup.has_value()};
}

void GenerationSupervisor::trim_logs() {
  const TrimPlan plan = make_trim_plan();
  // An ended generation's later versions may be lost commits, which its logs must quarantine.
  Version next_begin_version = std::numeric_limits<Version>::max();
  const std::vector<Generation>& generations = view_.state.generations;
  for (size_t count = generations.size(); count > 0; --count) {
    const Generation& generation = generations[count - 1];
    const Version end_version = std::exchange(next_begin_version, generation.begin_version);
    // A salvage may not have used these logs, so they retire whole, into quarantine.
    if (generation.start_version < view_.state.history.forced_timeline.start_version) continue;
    // Copies end at the gap of a reinstated generation, so a salvage is yet to come.
    const auto has_gap = [](const LogGroup& group) {
      return group.last_readable_version.has_value();
    };
    if (std::ranges::any_of(generation.log_groups, has_gap)) continue;
    std::vector<TrimMessage> messages = plan.make_messages(generation);
    for (size_t index = 0; index < messages.size(); ++index) {
      TrimMessage& message = messages[index];
      message.version = std::min(message.version, end_version);
      message.spill_version = std::min(message.spill_version, end_version);
      if (message.spill_version <= generation.begin_version) continue;
      for (const RoleInstance& log : generation.log_groups[index].replicas) {
        if (!context_.registry.is_alive(log.node.id)) continue;
        context_.transport.send(log.get_endpoint(), message);
      }
    }
  }
}

bool GenerationSupervisor::is_log_space_low() const {
  return std::ranges::any_of(view_.get_generation().log_groups, [&](const LogGroup& group) {
    return std::ranges::any_of(group.replicas, [&](const RoleInstance& log) {
      const NodeRecord* record = context_.registry.find_node(log.node.id);
      return record != nullptr && record->is_space_low;
    });
  });
}

}  // namespace cirrus::controller
