#include "node/controller_session.h"

#include <algorithm>

#include "base/backoff.h"
#include "node/generation_confirmation.h"
#include "protocol/controller_messages.h"
#include "runtime/combinators.h"
#include "runtime/ticks.h"

namespace cirrus::node {
namespace {

bool is_on_commit_path(const RoleHealth& role) {
  return role.kind == RoleKind::sequencer || role.kind == RoleKind::commit_proxy ||
         role.kind == RoleKind::resolver || role.kind == RoleKind::log;
}

}  // namespace

ControllerSession::ControllerSession(RoleContext context, const SessionOptions& options,
                                     Elector& elector, std::function<NodeReport()> make_report)
    : context_(context),
      options_(options),
      elector_(elector),
      make_report_(std::move(make_report)),
      tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(follow_controllers());
  tasks_.spawn(confirm_running_generation(context_));
}

Task<> ControllerSession::follow_controllers() {
  while (true) {
    const std::optional<Candidacy> controller = elector_.get_campaign().get_controller();
    if (!controller.has_value()) {
      co_await elector_.wait_for_change();
      continue;
    }
    context_.runtime.log(Severity::info, "controller_found", "{}", controller->address.to_string());
    co_await race(maintain_registration(controller->address),
                  wait_for_other_controller(controller->id));
    is_registered_ = false;
  }
}

Task<> ControllerSession::wait_for_other_controller(uint64_t term_id) {
  const std::optional<Candidacy>& controller = elector_.get_campaign().get_controller();
  while (controller.has_value() && controller->id == term_id) co_await elector_.wait_for_change();
}

Task<> ControllerSession::maintain_registration(Address controller) {
  for (uint32_t failure_count = 0;; ++failure_count) {
    co_await race(receive_views(controller, failure_count), send_heartbeats(controller));
    is_registered_ = false;
    co_await sleep_for(
        apply_backoff(options_.min_retry_delay, failure_count, options_.max_retry_delay));
  }
}

Task<> ControllerSession::receive_views(Address controller, uint32_t& failure_count) {
  const RegisterNodeRequest request{make_report_()};
  rpc::Stream<ClusterView> views =
      context_.transport.open_stream({controller, kControllerService}, request);
  while (true) {
    Result<ClusterView> view = co_await views.read_next();
    if (view.has_error(ErrorCode::duplicate_node) || view.has_error(ErrorCode::history_diverged)) {
      refusal_.set_value(view.get_error());
      co_await sleep_forever();
    }
    if (!view.is_ok()) {
      context_.runtime.log(Severity::debug, "controller_session_ended", "{}",
                           view.get_error().to_string());
      co_return;
    }
    if (view->state.generations.empty()) co_return;
    failure_count = 0;
    is_registered_ = true;
    context_.views.update(*std::move(view));
  }
}

Task<> ControllerSession::send_heartbeats(Address controller) {
  for (Duration interval = options_.heartbeat_interval / 2;;) {
    // Several changes in one turn share a heartbeat.
    if (co_await context_.health_changed.wait(get_time_until_tick(context_.runtime, interval))) {
      co_await wait_for_phase(TurnPhase::end_of_turn);
    }
    const HeartbeatMessage heartbeat{make_report_()};
    context_.transport.send({controller, kControllerService}, heartbeat);
    interval = std::ranges::any_of(heartbeat.report.roles, is_on_commit_path)
                   ? options_.heartbeat_interval / 2
                   : options_.heartbeat_interval;
  }
}

}  // namespace cirrus::node
