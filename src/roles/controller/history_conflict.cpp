#include "roles/controller/history_conflict.h"

#include <utility>

#include "cluster/call_set.h"
#include "protocol/history_fork.h"

namespace cirrus::controller {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kAnswerTimeout = 2s;

}  // namespace

HistoryConflictMonitor::HistoryConflictMonitor(const ControllerContext& context,
                                               const ViewPublisher& publisher)
    : context_(context), publisher_(publisher), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(run_checks());
}

void HistoryConflictMonitor::handle_conflict(HistoryConflictMessage message) {
  suspect_nodes_.insert(std::move(message.controller));
}

Task<> HistoryConflictMonitor::run_checks() {
  while (true) {
    co_await sleep_for(kCheckInterval);
    if (publisher_.get_view() == nullptr) continue;
    if (suspect_nodes_.empty() && !conflicting_controller_.has_value()) continue;
    std::vector<Address> nodes(suspect_nodes_.begin(), suspect_nodes_.end());
    suspect_nodes_.clear();
    std::set<Address> controllers = co_await find_controllers(std::move(nodes));
    if (conflicting_controller_.has_value()) controllers.insert(*conflicting_controller_);
    std::optional<Address> conflicting_controller;
    for (const Address& controller : controllers) {
      const bool is_conflicting = co_await is_controller_conflicting(controller);
      if (!is_conflicting) continue;
      conflicting_controller = controller;
      break;
    }
    conflicting_controller_ = conflicting_controller;
    if (conflicting_controller) co_await notify_conflicting_controller(*conflicting_controller);
  }
}

// Returns the controllers that have published the views of `nodes`.
Task<std::set<Address>> HistoryConflictMonitor::find_controllers(std::vector<Address> nodes) {
  CallSet<Address, DescribeNodeReply> calls(context_.runtime, kAnswerTimeout);
  for (const Address& node : nodes) {
    calls.add(node, context_.transport.call({node, kNodeService}, DescribeNodeRequest{}));
  }
  std::set<Address> controllers;
  while (const auto completion = co_await calls.read_next()) {
    const Result<DescribeNodeReply>& reply = completion->result;
    if (reply.is_ok() && reply->view.has_value()) controllers.insert(reply->view->controller);
  }
  co_return controllers;
}

Task<bool> HistoryConflictMonitor::is_controller_conflicting(Address controller) {
  auto call = context_.transport.call({controller, kControllerService}, ControllerStatusRequest{});
  const Result<ControllerStatus> status = co_await call.get_result(kAnswerTimeout);
  co_return status.is_ok() && status->view.has_value() &&
      has_conflicting_branch(status->view->state.history, publisher_.get_view()->state.history);
}

// Only a restore takes a coordinator of this history to the other one. That one is then the later
// of the two, and may continue.
Task<> HistoryConflictMonitor::notify_conflicting_controller(Address controller) {
  const std::set<Address> controllers =
      co_await find_controllers(publisher_.get_view()->state.get_coordinator_addresses());
  if (controllers.contains(controller)) co_return;
  context_.transport.send({controller, kControllerService},
                          HistoryConflictMessage{context_.node.address});
}

}  // namespace cirrus::controller
