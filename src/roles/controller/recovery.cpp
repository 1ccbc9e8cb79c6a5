#include "roles/controller/recovery.h"

#include <algorithm>

#include "base/probe.h"
#include "roles/controller/backoff.h"
#include "roles/controller/link_check.h"
#include "roles/controller/state_changes.h"

namespace cirrus::controller {
namespace {

constexpr Duration kFirstRetryDelay = 10ms;

}  // namespace

Task<RecoveredGeneration> Recovery::run() {
  for (uint32_t failure_count = 0;; ++failure_count) {
    status_.attempt_count = failure_count + 1;
    Result<RecoveredGeneration> recovered = co_await run_attempt();
    if (recovered.is_ok()) {
      report_progress(RecoveryPhase::complete, {});
      co_return *std::move(recovered);
    }
    status_.last_error = recovered.get_error().to_string();
    context_.runtime.log(Severity::warning, "recovery_attempt_failed", "phase {}: {}",
                         get_phase_name(status_.phase), status_.last_error);
    // The jitter separates two controllers that supersede each other's ballots.
    const Duration max_delay =
        std::min(apply_backoff(kFirstRetryDelay, failure_count), context_.options.max_retry_delay);
    co_await sleep_for(context_.runtime.get_random().draw_duration(max_delay / 2, max_delay));
  }
}

Task<Result<RecoveredGeneration>> Recovery::run_attempt() {
  Status status = co_await claim_register();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const Result<RecoveryPoint> point = co_await fence_logs();
  CIRRUS_CO_RETURN_IF_ERROR(point);

  ClusterState state = context_.store.begin_change();
  const Result<GenerationRoles> roles = co_await place_roles(state.configuration);
  CIRRUS_CO_RETURN_IF_ERROR(roles);
  const GenerationLayout layout{
      .generation = {.id = context_.store.get_ballot(),
                     .begin_version = point->begin_version,
                     .recovery_version = point->recovery_version,
                     .start_version = compute_start_version(point->recovery_version, state.limits),
                     .log_groups = roles->log_groups},
      .roles = roles->transaction_roles,
      .limits = state.limits};
  RecoveredGeneration recovered{.transaction_roles = layout.roles};
  for (const PlacedRole& role : list_roles(roles->log_groups, layout.roles)) {
    const NodeId node = role.instance.node.id;
    recovered.boot_ids[node] = context_.registry.find_node(node)->report.boot_id;
  }
  std::vector<Recruit> recruits = send_recruitments(layout, point->tail_sources);
  status = co_await verify_links(*roles);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  status = co_await wait_for_recruits(std::move(recruits));
  has_recruitment_failed_ |= !status.is_ok();
  CIRRUS_CO_RETURN_IF_ERROR(status);

  // Nodes that have registered since the fence may know more.
  CIRRUS_CO_RETURN_IF_ERROR(check_node_knowledge());
  if (get_known_committed_version() > point->recovery_version) {
    co_return make_error(ErrorCode::unavailable,
                         "a node has the committed version {}, above the recovery version {}",
                         get_known_committed_version(), point->recovery_version);
  }
  report_progress(RecoveryPhase::publish, "a majority of the coordinators");
  append_generation(state, layout.generation);
  update_log_addresses(state, context_.registry);
  status = co_await context_.store.write(std::move(state));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return recovered;
}

Task<Status> Recovery::claim_register() {
  report_progress(RecoveryPhase::claim, "a majority of the coordinators");
  const Status status = co_await context_.store.claim();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const ClusterState& state = context_.store.get_state();
  context_.registry.set_instance_id(state.instance_id);
  status_.previous_generation = state.generations.empty() ? 0 : state.generations.back().id;
  co_return check_node_knowledge();
}

// Another controller may have published since the claim. The next claim then reads its generation,
// so only a register that has really lost a write fails this check in every attempt.
Status Recovery::check_node_knowledge() const {
  for (const auto& [id, record] : context_.registry.get_records()) {
    const NodeReport& report = record.report;
    if (context_.registry.is_foreign(record)) continue;
    if (report.newest_generation > status_.previous_generation) {
      CIRRUS_PROBE("a node knows a newer generation than the claimed register");
      return make_error(ErrorCode::unavailable,
                        "node {} knows generation {}, but the register ends at generation {}; "
                        "start the coordinators that have current disks",
                        report.node.address.to_string(), report.newest_generation,
                        status_.previous_generation);
    }
  }
  return {};
}

Version Recovery::get_known_committed_version() const {
  const std::vector<Generation>& generations = context_.store.get_state().generations;
  Version version = generations.empty() ? 0 : generations.back().start_version;
  for (const auto& [id, record] : context_.registry.get_records()) {
    if (context_.registry.is_foreign(record) || !record.report.storage) continue;
    version = std::max(version, record.report.storage->durable_version);
  }
  return version;
}

Task<Result<RecoveryPoint>> Recovery::fence_logs() {
  if (status_.previous_generation == 0) co_return RecoveryPoint{};
  std::vector<FencedGroup> groups;
  for (const LogGroup& group : context_.store.get_state().generations.back().log_groups) {
    groups.emplace_back();
    for (const RoleInstance& log : group.replicas) groups.back().push_back({.instance = log});
  }
  TaskGroup requests(context_.runtime.get_scheduler());
  for (FencedGroup& group : groups) {
    for (FencedReplica& replica : group) requests.spawn(fence_replica(replica));
  }

  const ControllerOptions& options = context_.options;
  const Instant start_time = context_.runtime.get_time();
  for (;;) {
    const Duration elapsed = context_.runtime.get_time() - start_time;
    Result<RecoveryPoint> point = choose_point(groups, elapsed >= options.restarted_log_wait);
    if (point.is_ok()) {
      if (elapsed >= options.live_log_wait || !is_live_log_pending(groups)) co_return point;
      co_await context_.nodes_changed.wait(options.live_log_wait - elapsed);
      continue;
    }
    report_progress(RecoveryPhase::fence, point.get_error().message);
    if (elapsed >= options.phase_timeout) {
      co_return make_error(ErrorCode::timed_out, "waiting for {}", status_.waiting_for);
    }
    co_await context_.nodes_changed.wait();
    CIRRUS_CO_RETURN_IF_ERROR(check_node_knowledge());
  }
}

// An idle log on a hung disk can answer the fence, but cannot supply the tail.
Result<RecoveryPoint> Recovery::choose_point(const std::vector<FencedGroup>& groups, bool has_wait_ended) const {
  const RecoveryConditions conditions{
      .known_committed_version = get_known_committed_version(),
      .has_restart_wait_ended = has_wait_ended,
      .may_use_minority = generation_with_fewer_logs_ == status_.previous_generation,
      .should_maximize_sources = has_recruitment_failed_};
  std::vector<FencedGroup> responsive_groups = groups;
  for (FencedGroup& group : responsive_groups) {
    for (FencedReplica& replica : group) {
      if (context_.registry.has_hung_disk(replica.instance.node.id)) replica.reply.reset();
    }
  }
  Result<RecoveryPoint> point = choose_recovery_point(responsive_groups, conditions);
  return point.is_ok() || !has_wait_ended ? point : choose_recovery_point(groups, conditions);
}

Task<> Recovery::fence_replica(FencedReplica& replica) {
  for (;;) {
    replica.instance.node.address = context_.registry.resolve_address(replica.instance.node);
    const Result<FenceReply> reply =
        co_await context_.transport.call(replica.instance.get_endpoint(), FenceRequest{});
    context_.nodes_changed.notify_all();
    if (reply.is_ok()) {
      replica.reply = *reply;
      co_return;
    }
    replica.error = reply.get_error();
    co_await sleep_for(context_.options.fence_retry_interval);
  }
}

bool Recovery::is_live_log_pending(const std::vector<FencedGroup>& groups) const {
  return std::ranges::any_of(groups, [&](const FencedGroup& group) {
    return std::ranges::any_of(group, [&](const FencedReplica& replica) {
      return !replica.reply && !replica.error &&
             context_.registry.is_alive(replica.instance.node.id);
    });
  });
}

Status Recovery::allow_fewer_logs(GenerationId generation) {
  if (generation == 0 || generation != status_.previous_generation) {
    return make_error(ErrorCode::invalid_argument,
                      "the recovery is replacing generation {}, not generation {}",
                      status_.previous_generation, generation);
  }
  context_.runtime.log(Severity::warning, "recovery_from_fewer_logs_allowed", "generation {}",
                       generation);
  generation_with_fewer_logs_ = generation;
  return {};
}

// A new controller would otherwise crowd every role onto the first nodes to register.
Task<> Recovery::wait_for_registrations() {
  const NodeRegistry& registry = context_.registry;
  while (registry.get_clock() < context_.options.max_registration_wait &&
         registry.get_clock() - registry.get_last_registration_time() <
             context_.options.registration_quiet_period) {
    report_progress(RecoveryPhase::recruit, "nodes to register");
    co_await context_.nodes_changed.wait();
  }
}

Task<Result<GenerationRoles>> Recovery::place_roles(ClusterConfiguration configuration) {
  const Instant deadline = context_.runtime.get_time() + context_.options.phase_timeout;
  for (;;) {
    co_await wait_for_registrations();
    Result<GenerationRoles> roles = Placement(context_.registry, configuration, context_.node.id)
                                        .place_generation(context_.runtime.get_random());
    if (roles.is_ok()) co_return roles;
    report_progress(RecoveryPhase::recruit, roles.get_error().message);
    if (context_.runtime.get_time() >= deadline) {
      co_return make_error(ErrorCode::timed_out, "waiting for {}", status_.waiting_for);
    }
    co_await context_.nodes_changed.wait();
  }
}

std::vector<Recovery::Recruit> Recovery::send_recruitments(
    const GenerationLayout& layout, const std::vector<TailSource>& tail_sources) {
  std::vector<Recruit> recruits;
  const auto send_request = [&](const PlacedRole& role, const auto& request) {
    recruits.push_back(
        {role, context_.transport.call({role.instance.node.address, kNodeService}, request)});
    recruits.back().call.set_listener(context_.nodes_changed);
  };
  for (const PlacedRole& role : list_roles({}, layout.roles)) {
    send_request(role, RecruitRoleRequest{role.kind, role.instance, layout});
  }
  for (uint32_t index = 0; index < layout.generation.log_groups.size(); ++index) {
    for (const RoleInstance& log : layout.generation.log_groups[index].replicas) {
      send_request({RoleKind::log, log},
                   RecruitLogRequest{.instance = log,
                                     .generation = layout.generation,
                                     .group_index = index,
                                     .sequencer = layout.roles.sequencer.get_endpoint(),
                                     .tail_sources = tail_sources});
    }
  }
  return recruits;
}

Task<Status> Recovery::verify_links(GenerationRoles roles) {
  report_progress(RecoveryPhase::recruit, "the recruits to reach each other");
  const Duration timeout =
      apply_backoff(context_.options.link_check_timeout, link_failure_count_ / 3);
  const std::set<NodeId> blamed_nodes =
      co_await check_links(context_.transport, std::move(roles), timeout);
  if (blamed_nodes.empty()) co_return Status();
  CIRRUS_PROBE("recruits cannot reach each other");
  ++link_failure_count_;
  for (const NodeId node : blamed_nodes) context_.registry.record_fault(node);
  co_return make_error(
      ErrorCode::unavailable, "node {} is cut off from other recruits",
      context_.registry.find_node(*blamed_nodes.begin())->report.node.address.to_string());
}

Task<Status> Recovery::wait_for_recruits(std::vector<Recruit> recruits) {
  const NodeRegistry& registry = context_.registry;
  const Duration timeout = apply_backoff(context_.options.recruit_timeout, recruit_timeout_count_ / 2);
  const Duration start_time = registry.get_clock();
  const auto has_hung_disk = [&](const Recruit& recruit) {
    return recruit.role.kind == RoleKind::log && registry.has_hung_disk(recruit.role.instance.node.id);
  };
  for (;;) {
    last_progress_time_ = registry.get_clock();
    CIRRUS_CO_RETURN_IF_ERROR(remove_finished_recruits(recruits));
    if (recruits.empty()) co_return Status();
    const Duration elapsed = registry.get_clock() - start_time;
    const bool is_cause_known = elapsed >= timeout / 2 && std::ranges::any_of(recruits, has_hung_disk);
    if (is_cause_known) std::erase_if(recruits, std::not_fn(has_hung_disk));
    report_progress(RecoveryPhase::recruit, fmt::format("{} recruits, such as {}", recruits.size(),
                                                        describe_role(recruits.front().role)));
    if (is_cause_known || elapsed >= timeout) break;
    co_await context_.nodes_changed.wait();
  }
  CIRRUS_PROBE("a recruit does not answer before recruit_timeout");
  ++recruit_timeout_count_;
  for (const Recruit& recruit : recruits) {
    context_.registry.record_fault(recruit.role.instance.node.id);
  }
  co_return make_error(ErrorCode::timed_out, "waiting for {}", status_.waiting_for);
}

Status Recovery::remove_finished_recruits(std::vector<Recruit>& recruits) {
  for (auto recruit = recruits.begin(); recruit != recruits.end();) {
    const NodeId node = recruit->role.instance.node.id;
    if (!recruit->call.is_ready() && context_.registry.is_alive(node)) {
      ++recruit;
      continue;
    }
    const Status status = recruit->call.is_ready()
                              ? recruit->call.take_result().to_status()
                              : make_error(ErrorCode::unavailable, "the node is not alive");
    if (!status.is_ok()) {
      CIRRUS_PROBE("a recruit fails");
      context_.registry.record_fault(node);
      return make_error(status.get_error().code, "cannot recruit {}: {}",
                        describe_role(recruit->role), status.get_error().message);
    }
    recruit = recruits.erase(recruit);
  }
  return {};
}

void Recovery::report_progress(RecoveryPhase phase, std::string waiting_for) {
  if (phase == status_.phase && waiting_for == status_.waiting_for) return;
  const Severity severity = phase == status_.phase ? Severity::debug : Severity::info;
  status_.phase = phase;
  status_.waiting_for = std::move(waiting_for);
  context_.runtime.log(severity, "recovery_progress", "phase {}: waiting for {}",
                       get_phase_name(phase), status_.waiting_for);
}

}  // namespace cirrus::controller
