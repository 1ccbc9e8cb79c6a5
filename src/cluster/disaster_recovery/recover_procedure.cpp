#include "cluster/disaster_recovery/recover_procedure.h"

#include "base/probe.h"
#include "cluster/disaster_recovery/log_verification.h"
#include "cluster/disaster_recovery/lost_coordinators.h"
#include "cluster/disaster_recovery/plan_text.h"
#include "cluster/register/controller_call.h"
#include "protocol/controller_messages.h"
#include "protocol/coordinator_messages.h"

namespace cirrus {
namespace {

constexpr Duration kCollectionTimeout = 30s;
constexpr Duration kApplicationTimeout = 120s;
constexpr Duration kProgressTimeout = 5s;
constexpr Duration kBlockedRecoveryTimeout = 5s;
constexpr int kMaxPlanCount = 5;

bool has_team_without_replica(const ControllerStatus& status) {
  return std::ranges::any_of(status.teams, [&](const TeamStatus& team) {
    return std::ranges::none_of(status.nodes, [&](const NodeStatus& node) {
      return node.is_alive && has_complete_copy(team.team.id, node.report);
    });
  });
}

// Returns null during a recovery.
const ClusterView* find_current_view(const ControllerStatus& status) {
  return status.recovery.phase == RecoveryPhase::complete && status.view ? &*status.view : nullptr;
}

// Returns the teams from before the last plan that have not resumed. Those that the plan has
// created are still opening their copies.
std::set<TeamId> find_blocked_teams(const ControllerStatus& status) {
  const ClusterView* view = find_current_view(status);
  const TeamSuspension* suspension = view == nullptr ? nullptr : view->state.find_team_suspension();
  std::set<TeamId> teams;
  for (const TeamStatus& entry : status.teams) {
    if (suspension != nullptr && suspension->includes_team(entry.team.id) &&
        entry.team.created_version < view->state.history.forced_timeline.start_version) {
      teams.insert(entry.team.id);
    }
  }
  return teams;
}

Error make_decision_error() {
  return make_error(ErrorCode::operation_failed,
                    "ranges are missing or older than the others; start the nodes that hold them, "
                    "or pass the listed ids to --accept-loss");
}

Error make_void_plan_error(PlanId id) {
  return make_error(
      ErrorCode::operation_failed,
      "plan {:08x} is void, because one of its sources has changed; start the nodes that have "
      "stopped, and it continues, or run `cirruskv recover` again for a new plan",
      id);
}

class RecoverProcedure {
 public:
  RecoverProcedure(rpc::Transport& transport, ClusterFile cluster_file, RecoverOptions options,
                   OutputFunction write_output, RecoverOutcome& outcome)
      : transport_(transport),
        discovery_(transport, std::move(cluster_file)),
        options_(std::move(options)),
        write_output_(std::move(write_output)),
        outcome_(outcome) {}

  Task<Status> run() {
    Status status = co_await replace_lost_coordinators();
    CIRRUS_CO_RETURN_IF_ERROR(status);
    for (int count = 0; count < kMaxPlanCount; ++count) {
      const Result<bool> is_needed = co_await check_need_for_plan();
      if (!is_needed.is_ok() || !*is_needed) co_return is_needed.to_status();
      status = co_await run_plan();
      if (!status.has_error(ErrorCode::not_committed)) break;
      CIRRUS_PROBE("recover plans again after a change");
      write_output_(fmt::format("Planning again: {}.\n", status.get_error().message));
    }
    co_return status;
  }

 private:
  Instant get_time() const { return transport_.get_runtime().get_time(); }

  template <typename Request>
  Task<Result<typename Request::Reply>> send_request(Request request) {
    return call_controller(transport_, discovery_, std::move(request));
  }

  Task<Status> replace_lost_coordinators() {
    const std::optional<CoordinatorReplacement> replacement =
        co_await query_lost_coordinators(transport_, discovery_.get_cluster_file().coordinators);
    if (!replacement.has_value()) co_return Status();
    write_output_(
        fmt::format("The restarted coordinators cannot vote without the disk of {}. The first step "
                    "continues from the newest cluster state of the others.\n",
                    replacement->lost_coordinator.to_string()));
    if (!options_.is_data_loss_accepted) co_return make_missing_flag_error();
    const ForceCoordinatorsRequest request{discovery_.get_cluster_file().coordinators,
                                           replacement->coordinators};
    const Result<ClusterIncarnation> reply =
        co_await transport_.call({replacement->coordinators.front(), kCoordinatorService}, request);
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    CIRRUS_PROBE("recover replaces a lost coordinator");
    discovery_.update_coordinators(replacement->coordinators);
    discovery_.update_incarnation(*reply);
    outcome_.new_cluster_file = discovery_.get_cluster_file();
    write_output_(
        fmt::format("The cluster file is now: {}\n", discovery_.get_cluster_file().to_string()));
    // If no log is lost, the recovery now completes without a plan.
    for (const Instant deadline = get_time() + kCollectionTimeout; get_time() < deadline;) {
      const Result<ControllerStatus> status = co_await send_request(ControllerStatusRequest{});
      if (status.is_ok() && status->recovery.phase != RecoveryPhase::claim) break;
      co_await sleep_for(kControllerRetryDelay);
    }
    co_await sleep_for(kBlockedRecoveryTimeout);
    co_return Status();
  }

  bool has_changed_state() const {
    return options_.has_applied_revocations || outcome_.new_cluster_file.has_value() ||
           outcome_.is_applied;
  }

  // Returns the subject of "has changed" for a command that ends without an accepted plan.
  std::string_view describe_unchanged_state() const {
    return has_changed_state() ? "nothing else" : "nothing";
  }

  Error make_missing_flag_error() const {
    return make_error(ErrorCode::invalid_argument,
                      "{} has changed; proceeding loses the acknowledged commits that only "
                      "absent disks hold, so start their nodes, or pass --accept-data-loss",
                      describe_unchanged_state());
  }

  Task<Result<bool>> check_need_for_plan() {
    const Result<ControllerStatus> status = co_await send_request(ControllerStatusRequest{});
    CIRRUS_CO_RETURN_IF_ERROR(status);
    const ClusterView* view = find_current_view(*status);
    if (view == nullptr) {
      write_output_(fmt::format("The recovery is waiting for {}.\n", status->recovery.waiting_for));
    } else if (view->state.find_accepted_plan() != nullptr) {
      write_output_("An accepted plan has yet to be applied.\n");
    } else if (has_team_without_replica(*status) || outcome_.is_applied) {
      write_output_("A team has no replica.\n");
    } else if (outcome_.new_cluster_file.has_value()) {
      write_output_("The recovery has completed with all logs.\n");
      co_return false;
    } else if (!find_blocked_teams(*status).empty()) {
      write_output_("A team has not resumed since the last plan.\n");
    } else if (!options_.may_omit_log_groups || view->state.generations.size() == 1) {
      co_return make_error(ErrorCode::invalid_argument,
                           "the cluster is not recovering, and every team has a replica");
    }
    co_return true;
  }

  // Fails with not_committed if another plan must follow.
  Task<Status> run_plan() {
    const Result<RecoveryPlan> plan = co_await collect_plan();
    CIRRUS_CO_RETURN_IF_ERROR(plan);
    write_output_(format_plan(*plan));
    const Result<std::vector<LossId>> ids = select_accepted_losses(*plan);
    if (!ids.is_ok()) {
      outcome_.losses = plan->losses;
      co_return ids.get_error();
    }
    if (plan->has_only_losses && !has_passed_id(*plan)) co_return report_unaccepted_losses(*plan);
    const Result<rpc::Empty> reply = co_await send_request(
        AcceptRecoveryPlanRequest{plan->generation, plan->id, *ids, may_omit_log_groups_});
    CIRRUS_CO_RETURN_IF_ERROR(reply);
    for (const LossReport& loss : plan->losses) {
      if (loss.acceptance == LossAcceptance::implied || loss.is_accepted_by(*ids))
        outcome_.accepted_losses.push_back(loss);
    }
    write_output_(fmt::format("Plan {:08x} is accepted.\n", plan->id));
    co_return co_await wait_until_applied(*plan);
  }

  Task<Result<RecoveryPlan>> collect_plan() {
    Instant deadline = get_time() + kCollectionTimeout;
    for (std::string last_reason;; co_await sleep_for(kControllerRetryDelay)) {
      Result<RecoveryPlan> plan = co_await fetch_plan();
      // That wait ends by itself, but grows with the retained logs.
      if (!plan.is_ok() && is_log_verification_wait(plan.get_error())) {
        write_output_(fmt::format("The plan is waiting for {}.\n", plan.get_error().message));
        deadline = get_time() + kCollectionTimeout;
        continue;
      }
      CIRRUS_CO_RETURN_IF_ERROR(plan);
      const std::string reason = describe_wait(*plan);
      if (reason.empty()) co_return plan;
      if (get_time() >= deadline) {
        if (plan->state != PlanState::collecting) co_return plan;
        co_return make_error(ErrorCode::unavailable,
                             "{} has changed, because the plan is waiting for {}",
                             describe_unchanged_state(), reason);
      }
      if (std::exchange(last_reason, reason) != reason)
        write_output_(fmt::format("The plan is waiting for {}.\n", reason));
    }
  }

  // A plan from old logs that needs no id waits for restarting members, whose copies may be newer.
  std::string describe_wait(const RecoveryPlan& plan) const {
    for (const LossReport& loss : plan.losses) {
      if (loss.unscanned_copies.empty() || plan.state == PlanState::collecting) continue;
      return fmt::format("node {} to scan its damaged copy",
                         loss.unscanned_copies.front().to_string());
    }
    if (plan.state == PlanState::collecting) return plan.waiting_for;
    const bool is_accepted_unseen = options_.is_data_loss_accepted && !has_passed_ids() &&
                                    plan.find_unaccepted_loss({}) == nullptr;
    if (plan.are_logs_current || plan.absent_members.empty() || !is_accepted_unseen) return {};
    return fmt::format("storage node {}, which may be restarting",
                       plan.absent_members.front().to_string());
  }

  bool has_passed_ids() const {
    return options_.accepted_plan.has_value() || !options_.accepted_losses.empty();
  }

  bool has_passed_id(const RecoveryPlan& plan) const {
    return options_.accepted_plan == plan.id ||
           std::ranges::any_of(plan.losses, [this](const LossReport& loss) {
             return loss.is_accepted_by(options_.accepted_losses);
           });
  }

  // An id from a listing with --without-logs needs no repetition of that option.
  Task<Result<RecoveryPlan>> fetch_plan() {
    may_omit_log_groups_ = options_.may_omit_log_groups;
    Result<RecoveryPlan> plan = co_await send_request(PlanRecoveryRequest{may_omit_log_groups_});
    if (may_omit_log_groups_ || !has_passed_ids() || !plan.is_ok() || has_passed_id(*plan))
      co_return plan;
    Result<RecoveryPlan> other_plan = co_await send_request(PlanRecoveryRequest{true});
    may_omit_log_groups_ = other_plan.is_ok() && has_passed_id(*other_plan);
    co_return std::move(may_omit_log_groups_ ? other_plan : plan);
  }

  // Fails unless the options accept `plan`.
  Result<std::vector<LossId>> select_accepted_losses(const RecoveryPlan& plan) {
    std::vector<LossId> ids = options_.accepted_losses;
    if (options_.accepted_plan == plan.id) {
      for (const LossReport& loss : plan.losses) ids.push_back(loss.id);
    } else if (options_.accepted_plan.has_value()) {
      return make_error(
          ErrorCode::operation_failed,
          "{} has changed, because the disks now give plan {:08x} and not plan {:08x}",
          describe_unchanged_state(), plan.id, *options_.accepted_plan);
    } else if (!options_.is_data_loss_accepted) {
      write_output_(
          fmt::format("To apply this plan with all its losses, run\n  cirruskv recover{} "
                      "--accept-plan {:08x}\n",
                      may_omit_log_groups_ ? " --without-logs" : "", plan.id));
      return make_missing_flag_error();
    }
    if (plan.find_unaccepted_loss(ids) == nullptr) return ids;
    write_output_(fmt::format(
        "{} has changed. Start the nodes with the current logs, or start those with newer "
        "copies and repeat this command. {}",
        has_changed_state() ? "Nothing else" : "Nothing",
        format_acceptance_advice(plan, may_omit_log_groups_)));
    return make_decision_error();
  }

  Task<Status> wait_until_applied(const RecoveryPlan& plan) {
    outcome_.is_applied = false;
    std::string waiting_for = "a controller";
    Instant progress_time = get_time();
    for (const Instant deadline = get_time() + kApplicationTimeout; get_time() < deadline;) {
      co_await sleep_for(kControllerRetryDelay);
      const Result<ControllerStatus> status = co_await send_request(ControllerStatusRequest{});
      if (!status.is_ok()) continue;
      if (const ClusterView* view = find_current_view(*status)) {
        progress_time = get_time();
        if (view->get_generation().id <= plan.generation) continue;
        if (view->state.find_accepted_plan() == nullptr)
          co_return co_await report_result(plan, *status);
        const PlanProgress progress = co_await fetch_progress(*view);
        if (progress.is_void) co_return make_void_plan_error(plan.id);
        waiting_for = progress.waiting_for;
        continue;
      }
      waiting_for = status->recovery.waiting_for;
      if (status->recovery.is_plan_void) co_return make_void_plan_error(plan.id);
      if (status->recovery.phase != RecoveryPhase::recruit) progress_time = get_time();
      if (get_time() - progress_time < kBlockedRecoveryTimeout) continue;
      write_output_(fmt::format(
          "It is waiting for {}, and then continues by itself; see `cirruskv status`.\n",
          waiting_for));
      co_return Status();
    }
    co_return make_error(
        ErrorCode::timed_out,
        "plan {:08x} is accepted and continues, but is still waiting for {}; see `cirruskv status`",
        plan.id, waiting_for);
  }

  Task<PlanProgress> fetch_progress(const ClusterView& view) {
    if (view.distributor.has_value()) {
      auto call = transport_.call(view.distributor->get_endpoint(), PlanProgressRequest{});
      const Result<PlanProgress> reply = co_await call.get_result(kProgressTimeout);
      if (reply.is_ok()) co_return *reply;
    }
    co_return PlanProgress{"the distributor"};
  }

  // Lists the losses of the teams that `applied_plan` has left unchanged.
  Task<Status> report_result(const RecoveryPlan& applied_plan, const ControllerStatus& status) {
    outcome_.is_applied = true;
    write_output_(fmt::format("Plan {:08x} is applied.\n", applied_plan.id));
    const std::set<TeamId> blocked_teams = find_blocked_teams(status);
    if (blocked_teams.empty()) co_return Status();
    Result<RecoveryPlan> plan = co_await send_request(PlanRecoveryRequest{});
    CIRRUS_CO_RETURN_IF_ERROR(plan);
    if (plan->state == PlanState::collecting) {
      co_return make_error(ErrorCode::unavailable,
                           "team {} has not resumed, and its plan is waiting for {}",
                           *blocked_teams.begin(), plan->waiting_for);
    }
    std::erase_if(plan->losses,
                  [&](const LossReport& loss) { return !blocked_teams.contains(loss.team); });
    if (plan->losses.empty()) co_return Status();
    if (!options_.accepted_plan.has_value() && has_passed_id(*plan)) {
      co_return make_error(ErrorCode::not_committed,
                           "an accepted loss has appeared after the replay of the logs");
    }
    for (const LossReport& loss : plan->losses) {
      if (std::ranges::count(applied_plan.losses, loss.id, &LossReport::id) == 0)
        write_output_(format_loss(loss));
    }
    may_omit_log_groups_ = false;
    co_return report_unaccepted_losses(*plan);
  }

  // A team whose members are all down is no failure, unless an id was meant to end that.
  Status report_unaccepted_losses(const RecoveryPlan& plan) {
    outcome_.losses = plan.losses;
    write_output_(
        "The ranges of the unaccepted losses stay unavailable until nodes with newer copies "
        "return. " +
        format_acceptance_advice(plan, may_omit_log_groups_));
    if (!has_passed_ids() && std::ranges::all_of(plan.losses, &LossReport::is_team_down)) return {};
    return make_decision_error();
  }

  rpc::Transport& transport_;
  ControllerDiscovery discovery_;
  RecoverOptions options_;
  OutputFunction write_output_;
  RecoverOutcome& outcome_;
  bool may_omit_log_groups_ = false;  // Of the last fetched plan.
};

}  // namespace

Task<RecoverOutcome> run_recover_procedure(rpc::Transport& transport, ClusterFile cluster_file,
                                           RecoverOptions options, OutputFunction write_output) {
  RecoverOutcome outcome;
  RecoverProcedure procedure(transport, std::move(cluster_file), std::move(options),
                             std::move(write_output), outcome);
  outcome.status = co_await procedure.run();
  co_return outcome;
}

}  // namespace cirrus
