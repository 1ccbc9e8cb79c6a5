#include "roles/controller/recovery/recovery.h"

#include <algorithm>

#include "base/backoff.h"
#include "base/probe.h"
#include "roles/controller/disaster_recovery/inventory_collector.h"
#include "roles/controller/disaster_recovery/lost_logs.h"
#include "roles/controller/placement/drain_reconciler.h"

namespace cirrus::controller {
namespace {

constexpr Duration kFirstRetryDelay = 10ms;
constexpr size_t kMaxRaisedTimelineCount = 32;

// Covers every version of `generation` that a registered node holds, so that the incarnation fences
// none of the nodes that its first recovery has taken into account.
Version find_fork_version(const ControllerContext& context, const Generation& generation) {
  Version version = find_committed_version(context.registry, generation);
  for (const auto& [group_index, applied_version] : find_applied_versions(context)) {
    version = std::max(version, applied_version);
  }
  return version;
}

bool raises_version(const ClusterState& state, Version recovery_version) {
  return state.configuration.min_version > recovery_version;
}

void record_raise(History& history) {
  std::vector<Timeline>& raises = history.raised_timelines;
  raises.push_back(history.timelines.back());
  if (raises.size() > kMaxRaisedTimelineCount) raises.erase(raises.begin());
}

// Unless `point` is continuous and not forced, the register records more of it than the version.
bool is_still_valid(const RecoveryPoint& point, const RecoveryPoint& later_point, bool is_forced) {
  if (point.is_continuous && !is_forced)
    return later_point.recovery_version <= point.recovery_version;
  return std::ranges::equal(later_point.group_versions, point.group_versions, std::less_equal());
}

bool has_registered_coordinators(const ControllerContext& context) {
  const VoterSet& members = context.store.get_membership().coordinators;
  const size_t count = std::ranges::count_if(members, [&](const NodeInfo& member) {
    return context.registry.find_node(member.id) != nullptr;
  });
  return count >= get_majority_size(members.size());
}

}  // namespace

Recovery::Recovery(const ControllerContext& context, RecoveryStatus& status,
                   PlanAcceptances& acceptances, HistoryGuard& history_guard)
    : context_(context),
      status_(status),
      acceptances_(acceptances),
      history_guard_(history_guard),
      recruiter_(context,
                 [this](std::string waiting_for) {
                   report_progress(RecoveryPhase::recruit, std::move(waiting_for));
                 }),
      last_progress_time_(context.registry.get_clock()) {}

Task<RecoveredGeneration> Recovery::run() {
  for (uint32_t failure_count = 0;; ++failure_count) {
    status_.attempt_count = failure_count + 1;
    Result<RecoveredGeneration> recovered = co_await run_attempt();
    if (recovered.is_ok()) {
      status_.phase = RecoveryPhase::complete;
      status_.waiting_for.clear();
      co_return *std::move(recovered);
    }
    status_.last_error = recovered.get_error().to_string();
    failed_phase_ = status_.phase;
    context_.runtime.log(Severity::warning, "recovery_attempt_failed", "phase {}: {}",
                         get_phase_name(status_.phase), status_.last_error);
    // The jitter separates two controllers that supersede each other's ballots.
    co_await sleep_for(draw_backoff(context_.runtime.get_random(), failure_count, kFirstRetryDelay,
                                    context_.options.max_retry_delay));
  }
}

Task<Result<RecoveredGeneration>> Recovery::run_attempt() {
  Status status = co_await claim_register();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  status = co_await write_waiting_requests();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  std::optional<LogFence> fence;
  Result<RecoveryPoint> point = RecoveryPoint{};
  if (status_.previous_generation != 0) {
    fence.emplace(context_, context_.store.get_state().generations.back(), source_failures_);
    point = co_await wait_for_fence(*fence);
  }
  CIRRUS_CO_RETURN_IF_ERROR(point);
  if (fence.has_value() && is_force_requested()) {
    status = co_await write_accepted_plan(*fence, *point);
  } else if (fence.has_value() && is_forced()) {
    status = co_await check_accepted_plan(*fence, *point);
  }
  CIRRUS_CO_RETURN_IF_ERROR(status);

  ClusterState state = context_.store.get_state();
  // A forced recovery has done this for its plan.
  if (!point->is_continuous && !is_forced()) {
    status = co_await reinstate_retired_generations(context_, state);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  const Result<GenerationRoles> roles = co_await recruiter_.select_roles(state.configuration);
  CIRRUS_CO_RETURN_IF_ERROR(roles);
  if (fence.has_value()) point = include_late_replies(*fence, *point);
  CIRRUS_CO_RETURN_IF_ERROR(point);
  const RecoveryKind kind = classify_recovery(*point);
  // The abandoned history may have been raised to the same version.
  const bool needs_jump = kind == RecoveryKind::lossless && state.history.branch_version != 0 &&
                          raises_version(state, point->recovery_version);
  const Version start_version = draw_start_version(
      std::max(point->recovery_version, state.configuration.min_version), state.limits,
      needs_jump ? RecoveryKind::unproven : kind, context_.runtime.get_random());
  const GenerationLayout layout{.generation = {.id = context_.store.get_ballot(),
                                               .begin_version = point->begin_version,
                                               .recovery_version = point->recovery_version,
                                               .start_version = start_version,
                                               .log_groups = roles->log_groups,
                                               .is_metadata_in_one_group = true},
                                .roles = roles->transaction_roles,
                                .limits = state.limits};
  RecoveredGeneration recovered{.transaction_roles = layout.roles};
  for (const PlacedRole& role : list_roles(roles->log_groups, layout.roles)) {
    const NodeId node = role.instance.node.id;
    recovered.boot_ids[node] = context_.registry.find_node(node)->report.boot_id;
  }
  status = co_await start_roles(layout, *point);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  if (fence.has_value()) status = co_await check_late_replies(*fence, *point);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  if (fence.has_value()) record_lost_versions(*point, state.generations.back());
  if (is_forced()) record_forced_versions(*point, state.generations.back());
  log_lost_versions(*point);
  status =
      co_await write_generation(std::move(state), layout.generation, kind, point->unproven_logs);
  CIRRUS_CO_RETURN_IF_ERROR(status);
  co_return recovered;
}

Task<Status> Recovery::claim_register() {
  report_progress(RecoveryPhase::claim, "a majority of the coordinators");
  const Status status = co_await context_.store.claim();
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const ClusterState& state = context_.store.get_state();
  context_.registry.learn_moves(state.node_moves);
  status_.previous_generation = state.generations.empty() ? 0 : state.generations.back().id;
  history_guard_.reconcile_nodes();
  const Status checked = history_guard_.check_register();
  if (checked.is_ok()) co_return checked;
  co_await history_guard_.store_evidence();
  report_progress(RecoveryPhase::claim, "an operator's choice of the history");
  // A successor could only wait too, and `status` would lack the advice during each election.
  last_progress_time_ = context_.registry.get_clock();
  co_await stop_generation();
  co_return checked;
}

// A change of the configuration may be what a blocked recovery needs. The nodes first get the time
// to register, because the write would give a stale register the newest stamp.
Task<Status> Recovery::write_waiting_requests() {
  StateStore& store = context_.store;
  const Duration elapsed = context_.registry.get_clock() - start_time_;
  if (!store.has_request_for_recovery() || elapsed < context_.options.max_registration_wait) {
    co_return Status();
  }
  CIRRUS_CO_RETURN_IF_ERROR(history_guard_.check_register());
  co_return co_await store.write(store.begin_change());
}

// The witness may have that version only in its memory, so the wait for the current logs must not
// depend on it, or on this controller. The nodes store it at once. The register follows once they
// have registered, and outlasts their replacement. A marked restore waits for an operator anyway.
Task<Status> Recovery::write_witnessed_version(const LogFence& fence) {
  const ClusterState& stored = context_.store.get_state();
  const Version version = get_known_committed_version(false);
  const Generation& generation = stored.generations.back();
  if (version <= generation.witnessed_version.value_or(generation.start_version) ||
      !fence.has_group_without(version) || is_forced() ||
      stored.history.lineage.has_pending_restore()) {
    co_return Status();
  }
  if (context_.registry.get_clock() - start_time_ < context_.options.max_registration_wait) {
    co_await history_guard_.store_evidence({generation.start_version, version});
    co_return Status();
  }
  CIRRUS_PROBE("a recovery records a committed version that the logs lack");
  ClusterState state = stored;
  state.generations.back().witnessed_version = version;
  co_return co_await context_.store.write(std::move(state));
}

// Ends the commits of the register's last generation, and of the one in this node's view, which
// differs if the claim has read the other history. A fork goes to the register, so that the cluster
// waits for an operator even if the node that has shown it stops.
Task<> Recovery::stop_generation() {
  std::optional<LogFence> fence;
  ClusterState state = context_.store.get_state();
  if (!state.generations.empty())
    fence.emplace(context_, state.generations.back(), source_failures_);
  std::optional<LogFence> view_fence;
  const std::shared_ptr<const ClusterView> view = context_.views.get();
  if (view != nullptr) view_fence.emplace(context_, view->get_generation(), source_failures_);
  const NodeReport* node = history_guard_.find_later_node();
  if (state.conflicting_coordinators.empty() && node != nullptr &&
      history_guard_.has_history_forked(*node)) {
    state.conflicting_coordinators = {node->node.address};
    // The next attempt repeats a write that fails.
    static_cast<void>(co_await context_.store.write(std::move(state)));
  }
  co_await sleep_for(context_.options.live_log_wait);
}

const PlanAcceptances::value_type* Recovery::find_acceptance() const {
  const auto acceptance = std::ranges::find_if(acceptances_, [this](const auto& entry) {
    return entry.second.request.generation == status_.previous_generation &&
           !entry.second.outcome.has_value();
  });
  return acceptance == acceptances_.end() ? nullptr : &*acceptance;
}

std::map<size_t, Version> Recovery::get_forced_versions() const {
  const std::vector<Generation>& generations = context_.store.get_state().generations;
  std::map<size_t, Version> versions;
  if (generations.empty()) return versions;
  const std::vector<LogGroup>& groups = generations.back().log_groups;
  for (size_t index = 0; index < groups.size(); ++index) {
    if (groups[index].forced_version.has_value()) versions[index] = *groups[index].forced_version;
  }
  return versions;
}

bool Recovery::is_forced() const { return !get_forced_versions().empty(); }

// The recovery may outlast this controller, for example while it lacks nodes to recruit.
Task<Status> Recovery::write_accepted_plan(const LogFence& fence, const RecoveryPoint& point) {
  const uint64_t number = find_acceptance()->first;
  const AcceptRecoveryPlanRequest request = find_acceptance()->second.request;
  Result<EarlierLogs> collected =
      co_await collect_earlier_logs(context_, request.may_omit_log_groups);
  CIRRUS_CO_RETURN_IF_ERROR(collected);
  ClusterState& state = collected->state;
  use_tail_of_predecessor(point, collected->tail_version, state.generations.back());
  const RecoveryPlan plan = co_await plan_recovery_at(context_, state, fence, point);
  if (!acceptances_.contains(number)) {
    co_return make_error(ErrorCode::timed_out, "the acceptance of plan {:08x} has expired",
                         request.plan_id);
  }
  Result<StoredRecoveryPlan> accepted = accept_recovery_plan(plan, request.accepted_losses, state);
  if (accepted.is_ok() && plan.id != request.plan_id) {
    accepted = make_error(ErrorCode::not_committed, "a source of plan {:08x} has changed",
                          request.plan_id);
  }
  if (!accepted.is_ok()) {
    acceptances_.at(number).outcome = accepted.to_status();
    co_return accepted.to_status();
  }
  state.recovery_plan = *accepted;
  record_forced_versions(point, state.generations.back());
  state.history.lineage.begin_incarnation(draw_identifier(context_.runtime.get_random()),
                                          IncarnationCause::lossy_recovery);
  const Status status = co_await context_.store.write(std::move(state));
  CIRRUS_CO_RETURN_IF_ERROR(status);
  context_.runtime.log(Severity::warning, "recovery_forced", "generation {}, plan {:08x}",
                       status_.previous_generation, plan.id);
  status_.is_plan_void = false;
  if (acceptances_.contains(number)) acceptances_.at(number).outcome = Status();
  context_.nodes_changed.notify_all();
  co_return Status();
}

// Precedes the write that gives up the logs of the last generation. Since the acceptance, a storage
// node may have failed, or a node that knows of later commits may have returned.
Task<Status> Recovery::check_accepted_plan(const LogFence& fence, const RecoveryPoint& point) {
  const ClusterState& state = context_.store.get_state();
  const StoredRecoveryPlan* accepted_plan = state.find_accepted_plan();
  const Version newest_version = accepted_plan == nullptr ? 0 : accepted_plan->newest_version;
  if (std::max(get_known_committed_version(false), newest_version) >
      std::ranges::min(point.group_versions)) {
    const Status status = co_await persist_copies(context_, newest_version);
    if (!status.is_ok()) report_progress(RecoveryPhase::fence, status.get_error().message);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
  const RecoveryPlan plan = co_await plan_recovery_at(context_, state, fence, point);
  status_.is_plan_void = plan.state == PlanState::planned;
  if (plan.state == PlanState::accepted) {
    // It omits the losses that returning nodes have prevented, so no client needs to fail for them.
    checked_plan_ = *accept_recovery_plan(plan, state.find_accepted_plan()->accepted_losses, state);
    checked_plan_.id = state.find_accepted_plan()->id;
    co_return Status();
  }
  report_progress(
      RecoveryPhase::fence,
      !status_.is_plan_void
          ? plan.waiting_for
          : fmt::format("the sources of the accepted plan; start the nodes with current logs or "
                        "copies, or get a new plan with `cirruskv recover --accept-data-loss{}`",
                        point.omitted_groups.empty() ? "" : " --without-logs"));
  co_return make_error(ErrorCode::unavailable, "waiting for {}", status_.waiting_for);
}

RecoveryKind Recovery::classify_recovery(const RecoveryPoint& point) const {
  if (is_forced()) return RecoveryKind::forced;
  CIRRUS_ASSERT(point.last_surviving_versions.empty(), "no operator has accepted the loss of data");
  const bool is_pending = context_.store.get_state().history.lineage.is_pending();
  return point.is_continuous && !is_pending ? RecoveryKind::lossless : RecoveryKind::unproven;
}

// A forced recovery ends where the logs end. The salvage then restores what storage nodes hold.
Version Recovery::get_known_committed_version(bool is_forced) const {
  const std::vector<Generation>& generations = context_.store.get_state().generations;
  if (generations.empty()) return 0;
  const Generation& generation = generations.back();
  if (is_forced) return generation.start_version;
  return std::max(
      find_committed_version(context_.registry, generation),
      witnessed_point_.timeline == generation.start_version ? witnessed_point_.version : 0);
}

Result<RecoveryPoint> Recovery::choose_point(const LogFence& fence, Duration elapsed) {
  const bool is_loss_accepted = is_forced() || is_force_requested();
  const Lineage& lineage = context_.store.get_state().history.lineage;
  RecoveryConditions conditions{
      .known_committed_version = get_known_committed_version(is_loss_accepted),
      .has_restart_wait_ended = elapsed >= context_.options.restarted_log_wait,
      .may_use_minority = is_loss_accepted,
      .applied_versions = find_applied_versions(context_)};
  if (is_force_requested()) {
    conditions.may_omit_groups = find_acceptance()->second.request.may_omit_log_groups;
  } else {
    conditions.forced_versions = get_forced_versions();
  }
  if (!is_loss_accepted) {
    conditions.known_committed_version =
        std::max(conditions.known_committed_version, fence.get_witnesses().get_committed_version());
    witnessed_point_ = {context_.store.get_state().generations.back().start_version,
                        conditions.known_committed_version};
  }
  Result<RecoveryPoint> point = fence.choose_point(conditions);
  // No state names every restored disk, so only an operator knows that all their nodes run.
  if (point.is_ok() && lineage.has_pending_restore() && !is_loss_accepted) {
    return make_error(ErrorCode::unavailable,
                      "an operator to accept the plan of restore {:x}; start every restored node, "
                      "and then run `cirruskv recover`",
                      lineage.get_restore_id());
  }
  if (!point.is_ok() || is_loss_accepted) return point;
  if (!point->is_continuous) CIRRUS_RETURN_IF_ERROR(check_team_members(point->recovery_version));

  // The marks come last, because the other waits name the nodes that may have the missing commits.
  const Version marked_version =
      find_marked_version(context_.registry, context_.store.get_state().generations.back());
  if (marked_version <= point->recovery_version) return point;
  CIRRUS_PROBE("only a commit mark shows that the logs are old");
  witnessed_point_.version = conditions.known_committed_version = marked_version;
  return fence.choose_point(conditions);
}

Status Recovery::check_team_members(Version recovery_version) {
  if (!team_wait_.has_value() || team_wait_->get_recovery_version() != recovery_version) {
    team_wait_.emplace(context_, recovery_version);
  }
  Status status = team_wait_->check_registrations(history_guard_);
  if (!status.is_ok() && team_wait_->poll_progress())
    last_progress_time_ = context_.registry.get_clock();
  return status;
}

// Each further reply is another source of the tail, for recruits that cannot reach the first ones.
// It may also show that the log which decided `point` is old.
Result<RecoveryPoint> Recovery::include_late_replies(const LogFence& fence,
                                                     const RecoveryPoint& point) {
  if (is_forced() || is_force_requested()) return point;
  return choose_point(fence, context_.options.restarted_log_wait);
}

Task<Result<RecoveryPoint>> Recovery::wait_for_fence(const LogFence& fence) {
  const ControllerOptions& options = context_.options;
  const Instant start_time = context_.runtime.get_time();
  for (;;) {
    const Duration elapsed = context_.runtime.get_time() - start_time;
    Result<RecoveryPoint> point = choose_point(fence, elapsed);
    if (point.is_ok()) {
      // The recruits may have been cut off from the logs that answered first.
      const Duration source_wait =
          has_recruitment_failed_ ? options.link_check_timeout : options.live_log_wait;
      if (elapsed >= source_wait || !fence.is_live_log_pending()) co_return point;
      co_await context_.nodes_changed.wait(source_wait - elapsed);
      continue;
    }
    // The error may advise giving up logs. That is wrong if the coordinators have another history,
    // which only their registrations show.
    report_progress(RecoveryPhase::fence, has_registered_coordinators(context_)
                                              ? point.get_error().message
                                              : "the coordinators to register");
    if (elapsed >= options.phase_timeout) {
      co_return make_error(ErrorCode::timed_out, "waiting for {}", status_.waiting_for);
    }
    co_await context_.nodes_changed.wait();
    CIRRUS_CO_RETURN_IF_ERROR(history_guard_.check_register());
    Status status = co_await write_waiting_requests();
    if (status.is_ok()) status = co_await write_witnessed_version(fence);
    CIRRUS_CO_RETURN_IF_ERROR(status);
  }
}

Task<Status> Recovery::start_roles(const GenerationLayout& layout, const RecoveryPoint& point) {
  is_starting_roles_ = true;
  const Status status = co_await recruiter_.start_roles(layout, point.tail_sources);
  is_starting_roles_ = false;
  last_progress_time_ = context_.registry.get_clock();
  if (!status.is_ok()) {
    has_recruitment_failed_ = true;
    source_failures_.record_failed_attempt(point.tail_sources);
    recruiter_.abandon_generation(layout.generation.id);
  }
  co_return status;
}

// The return of a node with a newer log may be what has made the recruitment possible.
Task<Status> Recovery::check_late_replies(const LogFence& fence, const RecoveryPoint& point) {
  const ControllerOptions& options = context_.options;
  if (is_forced()) co_await sleep_for(options.fence_retry_interval + options.live_log_wait);
  Status status;
  if (is_forced()) status = co_await check_accepted_plan(fence, point);
  if (!status.is_ok()) {
    recruiter_.abandon_generation(context_.store.get_ballot());
    co_return status;
  }
  while (fence.get_witnesses().is_reply_awaited()) co_await context_.nodes_changed.wait();
  const Result<RecoveryPoint> later_point = choose_point(fence, options.restarted_log_wait);
  if (later_point.is_ok() && is_still_valid(point, *later_point, is_forced())) co_return Status();
  recruiter_.abandon_generation(context_.store.get_ballot());
  CIRRUS_CO_RETURN_IF_ERROR(later_point);
  // The next attempt waits longer for the late log. If it is late again, it counts as failed.
  if (std::exchange(has_recruitment_failed_, true)) {
    source_failures_.record_failed_attempt(later_point->tail_sources);
  }
  co_return make_error(ErrorCode::unavailable, "a log has answered with versions after {}",
                       std::ranges::min(point.group_versions));
}

void Recovery::log_lost_versions(const RecoveryPoint& point) {
  for (const size_t index : point.omitted_groups) {
    context_.runtime.log(Severity::error, "log_versions_lost", "group {} has no log", index);
  }
  for (const auto& [index, version] : point.last_surviving_versions) {
    context_.runtime.log(Severity::error, "log_versions_lost",
                         "group {} lacks the committed versions in ({}, {}]", index, version,
                         point.begin_version);
  }
}

Task<Status> Recovery::write_generation(ClusterState state, Generation generation,
                                        RecoveryKind kind,
                                        std::vector<rpc::ServiceId> unproven_logs) {
  if (!state.generations.empty()) {
    const Generation& previous = state.generations.back();
    CIRRUS_ASSERT(previous.id < generation.id && previous.start_version <= generation.begin_version,
                  "generation {} does not follow generation {}", generation.id, previous.id);
    state.history.lineage.record_fork(
        std::max(generation.recovery_version, find_fork_version(context_, previous)));
  } else {
    state.history.lineage.record_fork(0);
  }
  CIRRUS_ASSERT(generation.begin_version <= generation.recovery_version &&
                generation.recovery_version < generation.start_version);
  const Version recovery_version = generation.recovery_version;
  append_generation(state, std::move(generation), kind);
  // Even without a branch, another cluster that restored the same backup may have those versions.
  if (kind == RecoveryKind::lossless && raises_version(state, recovery_version))
    record_raise(state.history);
  state.history.timelines.back().unproven_logs = std::move(unproven_logs);
  if (kind == RecoveryKind::forced) {
    state.history.timelines.back().forecast_version = checked_plan_.newest_version;
    state.history.forced_timeline.forecast_version = checked_plan_.newest_version;
    state.recovery_plan = checked_plan_;
  }
  update_addresses(state, context_.registry);
  record_zones(context_.registry, state);
  Status status = co_await avoid_metadata_reset(context_, state);
  if (!status.is_ok()) {
    recruiter_.abandon_generation(state.generations.back().id);
    co_return status;
  }
  // Nodes that have registered since the fence may know more.
  CIRRUS_CO_RETURN_IF_ERROR(history_guard_.check_register());
  const Version committed_version = get_known_committed_version(is_forced());
  if (committed_version > recovery_version) {
    co_return make_error(ErrorCode::unavailable,
                         "a node has the committed version {}, above the recovery version {}",
                         committed_version, recovery_version);
  }
  report_progress(RecoveryPhase::publish, "a majority of the coordinators");
  context_.store.apply_clock_setback(state);
  co_return co_await context_.store.write(std::move(state));
}

Duration Recovery::get_blocked_duration() const {
  if (is_starting_roles_) return {};
  return context_.registry.get_clock() - last_progress_time_;
}

bool Recovery::has_wait_state() const { return team_wait_.has_value(); }

void Recovery::report_progress(RecoveryPhase phase, std::string waiting_for) {
  if (phase == status_.phase && waiting_for == status_.waiting_for) return;
  const Severity severity = phase == status_.phase ? Severity::debug : Severity::info;
  // The error may advise a command that is no longer needed.
  if (phase > failed_phase_) status_.last_error.clear();
  status_.phase = phase;
  status_.waiting_for = std::move(waiting_for);
  context_.runtime.log(severity, "recovery_progress", "phase {}: waiting for {}",
                       get_phase_name(phase), status_.waiting_for);
}

}  // namespace cirrus::controller
