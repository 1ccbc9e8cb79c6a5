#include "cluster/disaster_recovery/recover_procedure.h"

#include <fmt/ranges.h>

#include "cluster/register/controller_call.h"
#include "protocol/controller_messages.h"

namespace cirrus {
namespace {

constexpr Duration kSalvageTimeout = 120s;
constexpr Duration kSalvageStatusTimeout = 5s;
constexpr Duration kRecruitmentTimeout = 5s;

struct Session {
  Runtime& runtime;
  rpc::Transport& transport;
  ControllerDiscovery discovery;
  OutputFunction write_output;
  RecoverOutcome outcome;

  template <typename... Arguments>
  void print(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    write_output(fmt::format(format, std::forward<Arguments>(arguments)...));
  }
};

bool has_team_without_replica(const ControllerStatus& status) {
  return std::ranges::any_of(status.teams, [&](const TeamStatus& team) {
    return std::ranges::none_of(status.nodes, [&](const NodeStatus& node) {
      return node.is_alive && has_complete_copy(team.team.id, node.report);
    });
  });
}

std::string describe_rows(const LostRows& rows) {
  if (!rows.best_copy.has_value())
    return "No running node holds these rows, so they would become empty";
  if (!rows.missing_version_count.has_value()) {
    return fmt::format(
        "The best copy, on {}, is of unknown age or of a history that an earlier recovery has "
        "abandoned",
        rows.best_copy->to_string());
  }
  return fmt::format("The newest copy, on {}, lacks any commits of the last {:.3f} s",
                     rows.best_copy->to_string(),
                     static_cast<double>(*rows.missing_version_count) / kVersionsPerSecond);
}

// Requires: `loss.last_kept_version` is set.
std::string describe_later_versions(const LossReport& loss) {
  if (!loss.last_committed_version.has_value()) return "The absent logs may have acknowledged some";
  const Version count = *loss.last_committed_version - loss.last_kept_version.value_or(0);
  return fmt::format("A node knows that the next {:.3f} s of versions were committed",
                     static_cast<double>(count) / kVersionsPerSecond);
}

// `options` are those that the acceptance needs besides the ids.
void print_losses(Session& session, const std::vector<LossReport>& losses,
                  std::string_view alternative, std::string_view options) {
  session.outcome.losses = losses;
  std::vector<std::string> ids;
  for (const LossReport& loss : losses) {
    ids.push_back(fmt::format("{:08x}", loss.id));
    session.print("Loss {}{}:\n", ids.back(),
                  loss.team == kNoTeam ? "" : fmt::format(", of team {}", loss.team));
    if (loss.last_kept_version.has_value()) {
      session.print(
          "  Any commits after version {}, of any tenant, and any tenant created since then. {}.\n",
          *loss.last_kept_version, describe_later_versions(loss));
      continue;
    }
    for (const LostRows& rows : loss.parts) {
      session.print("  {}. Affected tenants: {}\n", describe_rows(rows), rows.tenants.size());
      for (const Bytes& name : rows.tenants) session.print("    {}\n", escape_bytes(name));
    }
    for (const Bytes& name : loss.added_tenants) {
      session.print(
          "  This adds the tenant {}, which only a copy knows. It may have been deleted.\n",
          escape_bytes(name));
    }
    for (const Bytes& name : loss.removed_tenants) {
      session.print("  This removes the tenant {}, whose creation no running log or copy has.\n",
                    escape_bytes(name));
    }
    for (const Address& address : loss.waiting_copies) {
      session.print(
          "  This ignores the copy on {}, which waits for logs and so keeps the loss from being "
          "accepted. If those logs are lost for good, pass --without-logs.\n",
          address.to_string());
    }
    for (const Address& address : loss.unused_former_copies) {
      session.print(
          "  This ignores a quarantined copy on {}, because no other node can replace the copy "
          "that this node serves. The loss takes no effect while that quarantined copy exists. "
          "To keep its rows, copy each quarantine directory that has a `former-copy` file to the "
          "data directory of a running storage node that is in no team, and repeat the command. "
          "With current logs, you can instead start or add storage nodes until the team of that "
          "node is fully replicated. To give up the rows, move those directories out of the data "
          "directory.\n",
          address.to_string());
    }
    for (const Address& address : loss.unscanned_copies) {
      session.print(
          "  This ignores the damaged copy on {}, whose scan for readable rows has not ended. The "
          "loss takes no effect until then. Repeat the command once that node has logged "
          "`storage_scanned` or `storage_scan_failed`. To give up the copy, stop the node.\n",
          address.to_string());
    }
    for (const Address& address : loss.copies_without_space) {
      session.print(
          "  This ignores the damaged copy on {}, whose disk has no space for a second copy. To "
          "keep its readable rows, do not accept this loss: free twice the size of the node's "
          "`storage` directory, wait 10 seconds, and repeat the command. Do not restart the node: "
          "it may be the last one that knows the tenant names.\n",
          address.to_string());
    }
    if (loss.team == kNoTeam) {
      session.print(
          "  The tenant map was lost with the logs, so this list may be incomplete. Accepting the "
          "loss removes each tenant that no running storage copy knows.\n");
    }
  }
  if (ids.empty()) return;
  session.print(
      "{}. If those are lost for good, run\n"
      "  cirruskv recover {} --accept-loss {}\n"
      "The affected tenants may then have only a part of some transactions, and all clients must "
      "open the database again.\n",
      alternative, options, fmt::join(ids, " "));
}

Error make_decision_error() {
  return make_error(ErrorCode::operation_failed,
                    "ranges are missing or older than the others; start the nodes that hold them, "
                    "or pass the listed ids to --accept-loss");
}

// Clients must reopen the database after any recorded id, even a mistyped or outdated one.
std::vector<LossId> select_listed_ids(std::vector<LossId> ids,
                                      const std::vector<LossReport>& losses) {
  std::erase_if(ids,
                [&](LossId id) { return std::ranges::count(losses, id, &LossReport::id) == 0; });
  return ids;
}

// Fails unless `request` accepts each loss that newer logs could still prevent. To accept those
// losses is to give up these logs.
Task<Result<SalvageForecast>> confirm_loss_of_logs(Session& session,
                                                   RecoverFromFewerLogsRequest& request) {
  const bool may_omit_log_groups = request.may_omit_log_groups || !request.accepted_losses.empty();
  const Result<SalvageForecast> forecast =
      co_await call_controller(session.transport, session.discovery,
                               ForecastSalvageRequest{request.generation, may_omit_log_groups});
  CIRRUS_CO_RETURN_IF_ERROR(forecast);
  if (forecast->find_unaccepted_loss(request.accepted_losses) == nullptr) {
    request.may_omit_log_groups |= !forecast->losses.empty();
    request.must_check_forecast = true;
    co_return forecast;
  }
  print_losses(session, forecast->losses,
               "Nothing has changed. Start the nodes with the current logs, or start those with "
               "newer copies and repeat this command",
               may_omit_log_groups ? "--accept-data-loss --without-logs" : "--accept-data-loss");
  co_return make_decision_error();
}

// Fails if a loss has appeared since confirm_loss_of_logs(). The recovery then waits for a
// decision.
Task<Status> report_new_losses(Session& session, RecoverFromFewerLogsRequest request) {
  if (!request.must_check_forecast) co_return Status();
  const Result<SalvageForecast> forecast = co_await confirm_loss_of_logs(session, request);
  co_return forecast.has_error(ErrorCode::operation_failed) ? forecast.to_status() : Status();
}

// Returns nothing during a recovery, or if the distributor does not answer.
Task<std::optional<SalvageStatus>> fetch_salvage_status(Session& session,
                                                        const ControllerStatus& status) {
  if (status.recovery.phase != RecoveryPhase::complete || !status.view ||
      !status.view->distributor) {
    co_return std::nullopt;
  }
  auto call =
      session.transport.call(status.view->distributor->get_endpoint(), SalvageStatusRequest{});
  const Result<SalvageStatus> reply = co_await call.get_result(kSalvageStatusTimeout);
  co_return reply.is_ok() ? std::optional(*reply) : std::nullopt;
}

// A team whose members are all down is no failure, unless `accepted_losses` were meant to end that.
Status report_salvage(Session& session, const SalvageStatus& salvage,
                      const std::vector<LossId>& accepted_losses) {
  if (!salvage.is_pending) session.print("The salvage is committed.\n");
  print_losses(session, salvage.losses,
               fmt::format("{} unavailable until nodes with newer copies return",
                           salvage.is_pending ? "The cluster stays" : "These ranges stay"),
               "--accept-data-loss");
  const bool needs_decision = salvage.is_pending || !accepted_losses.empty() ||
                              !std::ranges::all_of(salvage.losses, &LossReport::is_team_down);
  if (salvage.losses.empty() || !needs_decision) return {};
  return make_decision_error();
}

Task<Status> request_recovery(Session& session, RecoverFromFewerLogsRequest request,
                              std::vector<LossId> passed_ids);

// Waits for a later generation than that of `request` to commit the salvage, or to need the
// operator. `passed_ids` are those of --accept-loss. If the salvage lists one that `request` has
// omitted as unlisted, a second request records it.
Task<Status> wait_for_salvage(Session& session, RecoverFromFewerLogsRequest request,
                              std::vector<LossId> passed_ids) {
  const Instant deadline = session.runtime.get_time() + kSalvageTimeout;
  std::string waiting_for = "the distributor";
  std::vector<LossReport> losses;
  Instant recruitment_start_time = session.runtime.get_time();
  while (session.runtime.get_time() < deadline) {
    co_await sleep_for(kControllerRetryDelay);
    const Result<ControllerStatus> status =
        co_await call_controller(session.transport, session.discovery, ControllerStatusRequest{});
    if (!status.is_ok() || status->recovery.phase == RecoveryPhase::complete) {
      recruitment_start_time = session.runtime.get_time();
    } else if (status->recovery.phase == RecoveryPhase::recruit &&
               session.runtime.get_time() - recruitment_start_time >= kRecruitmentTimeout) {
      session.print("It is waiting for {}, and then continues by itself; see `cirruskv status`.\n",
                    status->recovery.waiting_for);
      co_return Status();
    } else if (status->recovery.phase == RecoveryPhase::fence &&
               session.runtime.get_time() - recruitment_start_time >= kRecruitmentTimeout) {
      const Status report = co_await report_new_losses(session, request);
      CIRRUS_CO_RETURN_IF_ERROR(report);
    }
    if (!status.is_ok() || status->recovery.phase != RecoveryPhase::complete) {
      waiting_for = status.is_ok() ? status->recovery.waiting_for : "a controller";
      continue;
    }
    const std::optional<SalvageStatus> salvage = co_await fetch_salvage_status(session, *status);
    if (!salvage.has_value() || status->view->get_generation().id <= request.generation) continue;
    const bool has_ended = salvage->is_pending
                               ? salvage->needs_operator
                               : salvage->are_losses_known || !has_team_without_replica(*status);
    if (has_ended) {
      const std::vector<LossId> listed_ids = select_listed_ids(passed_ids, salvage->losses);
      if (listed_ids == select_listed_ids(request.accepted_losses, salvage->losses)) {
        session.outcome.is_applied = !salvage->is_pending;
        co_return report_salvage(session, *salvage, passed_ids);
      }
      co_return co_await request_recovery(session, {status->view->get_generation().id, listed_ids},
                                          listed_ids);
    }
    waiting_for = salvage->is_pending ? salvage->waiting_for : "a replica of each team";
    losses = salvage->losses;
  }
  print_losses(session, losses,
               "These ranges stay unavailable until nodes with newer copies return",
               "--accept-data-loss");
  co_return make_error(ErrorCode::timed_out,
                       "the forced recovery is recorded and continues, but is still waiting for "
                       "{}; run `cirruskv recover` to see its result",
                       waiting_for);
}

Task<Status> request_recovery(Session& session, RecoverFromFewerLogsRequest request,
                              std::vector<LossId> passed_ids) {
  const Result<rpc::Empty> reply =
      co_await call_controller(session.transport, session.discovery, request);
  if (!reply.is_ok()) {
    const Status report = co_await report_new_losses(session, request);
    co_return report.is_ok() ? reply.to_status() : report;
  }
  session.print("The forced recovery of generation {} is recorded.\n", request.generation);
  co_return co_await wait_for_salvage(session, request, std::move(passed_ids));
}

Task<Status> recover_from_fewer_logs(Session& session, const RecoverOptions& options) {
  const Result<ControllerStatus> status =
      co_await call_controller(session.transport, session.discovery, ControllerStatusRequest{});
  CIRRUS_CO_RETURN_IF_ERROR(status);
  const RecoveryStatus& recovery = status->recovery;
  const bool is_recovering = recovery.phase != RecoveryPhase::complete;
  if (is_recovering && recovery.previous_generation == 0) {
    co_return make_error(ErrorCode::unavailable,
                         "the controller knows no generation to recover, and is waiting for {}; "
                         "see `cirruskv status`",
                         recovery.waiting_for);
  }
  const std::optional<SalvageStatus> salvage = co_await fetch_salvage_status(session, *status);
  if (is_recovering) {
    session.print("The recovery is waiting for {}.\n", recovery.waiting_for);
  } else if (salvage.has_value() && salvage->is_pending) {
    session.print("The salvage of a forced recovery is pending.\n");
    if (options.accepted_losses.empty() && !options.may_omit_log_groups) {
      co_return co_await wait_for_salvage(session, {}, {});
    }
  } else if (has_team_without_replica(*status)) {
    session.print("A team has no replica.\n");
  } else if (!options.may_omit_log_groups || !status->view ||
             status->view->state.generations.size() == 1) {
    co_return make_error(ErrorCode::invalid_argument,
                         "the cluster is not recovering, and every team has a replica");
  }
  if (!options.is_data_loss_accepted) {
    co_return make_error(ErrorCode::invalid_argument,
                         "proceeding loses the acknowledged commits that only absent disks hold; "
                         "start their nodes, or pass --accept-data-loss");
  }
  const GenerationId generation = is_recovering || !status->view
                                      ? recovery.previous_generation
                                      : status->view->get_generation().id;
  RecoverFromFewerLogsRequest request{generation, options.accepted_losses,
                                      options.may_omit_log_groups};
  // A controller of release 0.2.0 reports no `time`, and does not answer ForecastSalvageRequest.
  const bool needs_forecast = status->time.has_value() || !options.accepted_losses.empty();
  std::vector<LossReport> listed_losses;
  if (salvage.has_value()) listed_losses = salvage->losses;
  if (options.may_omit_log_groups || (is_recovering && needs_forecast)) {
    const Result<SalvageForecast> forecast = co_await confirm_loss_of_logs(session, request);
    CIRRUS_CO_RETURN_IF_ERROR(forecast);
    if (forecast->unproven_version.has_value()) {
      session.print("This gives up any commits after version {} that only absent disks hold.\n",
                    *forecast->unproven_version);
    }
    listed_losses.insert(listed_losses.end(), forecast->losses.begin(), forecast->losses.end());
  }
  request.accepted_losses = select_listed_ids(options.accepted_losses, listed_losses);
  co_return co_await request_recovery(session, request, options.accepted_losses);
}

}  // namespace

Task<RecoverOutcome> run_recover_procedure(rpc::Transport& transport, ClusterFile cluster_file,
                                           RecoverOptions options, OutputFunction write_output) {
  Session session{transport.get_runtime(),
                  transport,
                  {transport, std::move(cluster_file)},
                  std::move(write_output)};
  session.outcome.status = co_await recover_from_fewer_logs(session, options);
  co_return std::move(session.outcome);
}

}  // namespace cirrus
