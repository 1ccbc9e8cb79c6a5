#include "simulator/faults/recovery_operator.h"

#include "cluster/status/cluster_status.h"
#include "simulator/faults/recovery_commands.h"

namespace cirrus::simulator {
namespace {

constexpr int kMinUnavailablePollCount = 6;
constexpr Duration kMinBlockedDuration = 2s;
constexpr Duration kRestartDuration = 5s;
constexpr double kSlowOpeningProbability = 0.3;

// Whether `status` would show a suspended team, one without a replica, or a plan that has yet to be
// applied.
bool has_unavailable_ranges(const ClusterSnapshot& snapshot) {
  if (!snapshot.metadata.has_value()) return false;
  return snapshot.view->state.find_team_suspension() != nullptr ||
         snapshot.metadata->is_salvage_pending(snapshot.view->state.history) ||
         std::ranges::any_of(snapshot.metadata->get_teams(), [&](const auto& entry) {
           return std::ranges::none_of(snapshot.reports, [&](const auto& report) {
             return has_complete_copy(entry.first, report.second);
           });
         });
}

}  // namespace

void RecoveryOperator::recover_until_replicated(Duration timeout, ProcessList unstable_nodes) {
  unstable_nodes_ = std::move(unstable_nodes);
  remaining_restart_count_ = world_.get_random().draw_between(0, 3);
  const Duration deadline = world_.get_time() + timeout;
  for (int unavailable_poll_count = 0; world_.get_time() < deadline; pass_time()) {
    const ClusterSnapshot snapshot = cluster_.inspect_with_metadata();
    if (snapshot.check_full_replication().is_ok()) return;
    unavailable_poll_count = has_unavailable_ranges(snapshot) ? unavailable_poll_count + 1 : 0;
    if (unavailable_poll_count >= kMinUnavailablePollCount || !options_.accepted_losses.empty() ||
        is_recovery_blocked()) {
      run_command();
      unavailable_poll_count = 0;
    }
  }
}

bool RecoveryOperator::is_recovery_blocked() {
  const ClusterStatus status =
      cluster_.run(fetch_cluster_status(cluster_.get_transport(), cluster_.get_cluster_file()));
  const auto advises_recover = [](const std::string& problem) {
    return problem.find("cirruskv recover") != std::string::npos ||
           problem.find("cirruskv force-coordinators") != std::string::npos;
  };
  if (!status.is_available && std::ranges::any_of(status.problems, advises_recover)) return true;
  return status.controller.has_value() &&
         status.controller->recovery.phase == RecoveryPhase::fence &&
         status.controller->recovery.duration >= kMinBlockedDuration;
}

void RecoveryOperator::run_command() {
  const Duration start_time = world_.get_time();
  oracle_.inspect_disks(cluster_.get_nodes(), ledger_);
  const Future<RecoverOutcome> command =
      world_.start(cluster_.get_client(), run_recover_command(cluster_, options_));
  while (!command.is_ready()) pass_time();
  const RecoverOutcome& outcome = command.get_value();
  world_.log("operator_command",
             fmt::format("recover with {} loss ids: {}", options_.accepted_losses.size(),
                         outcome.status.is_ok() ? "ok" : outcome.status.get_error().to_string()));

  oracle_.record_acceptance(outcome.accepted_losses, ledger_);
  oracle_.record_listing(outcome.losses, ledger_);
  for (const LossReport& loss : outcome.accepted_losses) {
    for (const LostRows& rows : loss.parts) {
      for (const Bytes& name : rows.tenants) ledger_.accept_loss(name);
    }
  }
  options_.accepted_losses.clear();
  if (start_time < restart_end_time_) return;
  oracle_.check_listing(outcome.losses);
  // Without a plan, only the error has that advice.
  if (outcome.status.has_error(ErrorCode::unavailable) &&
      outcome.status.get_error().message.find("--without-logs") != std::string::npos) {
    give_up_lost_logs();
  }
  for (const LossReport& loss : outcome.losses) {
    options_.accepted_losses.push_back(loss.id);
    // No further node will start, so the logs for which a copy waits are lost for good.
    if (!loss.waiting_copies.empty()) give_up_lost_logs();
  }
}

void RecoveryOperator::pass_time() {
  Random& random = world_.get_random();
  world_.run_for(random.draw_duration(200ms, 1500ms));
  if (remaining_restart_count_ == 0 || !random.draw_boolean(0.3)) return;
  --remaining_restart_count_;
  Process& node = *random.draw_element(unstable_nodes_);
  node.lose_power();
  if (random.draw_boolean(kSlowOpeningProbability)) {
    node.get_device().engine_opening_end_time = world_.get_time() + random.draw_duration(1s, 40s);
  }
  node.restart();
  restart_end_time_ = world_.get_time() + kRestartDuration;
}

}  // namespace cirrus::simulator
