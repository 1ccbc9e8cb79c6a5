#include "roles/controller/disaster_recovery/history_conflict.h"

#include <algorithm>
#include <utility>

#include "cluster/call_set.h"
#include "cluster/register/register_quorum.h"
#include "protocol/history_fork.h"

namespace cirrus::controller {
namespace {

constexpr Duration kCheckInterval = 500ms;
constexpr Duration kAnswerTimeout = 2s;
constexpr Duration kStragglerTimeout = 100ms;

}  // namespace

HistoryConflictMonitor::HistoryConflictMonitor(const ControllerContext& context,
                                               const ViewPublisher& publisher)
    : context_(context), publisher_(publisher), tasks_(context.runtime.get_scheduler()) {
  tasks_.spawn(run_checks());
}

void HistoryConflictMonitor::handle_conflict(HistoryConflictMessage message) {
  suspect_nodes_.insert(std::move(message.controller));
  suspect_coordinators_.insert(message.coordinators.begin(), message.coordinators.end());
}

std::optional<Address> HistoryConflictMonitor::get_conflicting_node() const {
  if (conflict_.has_value()) return conflict_->node;
  const std::vector<Address>& recorded = context_.store.get_state().conflicting_coordinators;
  if (recorded.empty() || recorded == stopped_coordinators_) return std::nullopt;
  return recorded.front();
}

Task<> HistoryConflictMonitor::run_checks() {
  // The start of the first of the consecutive checks that have not confirmed a known conflict.
  std::optional<Duration> silence_start_time;
  while (true) {
    co_await sleep_for(kCheckInterval);
    const std::vector<Address> recorded = context_.store.get_state().conflicting_coordinators;
    if (publisher_.get_view() == nullptr && recorded.empty() && !conflict_.has_value()) continue;
    std::set<Address> coordinators = std::exchange(suspect_coordinators_, {});
    coordinators.insert(recorded.begin(), recorded.end());
    if (conflict_.has_value()) {
      coordinators.insert(conflict_->coordinators.begin(), conflict_->coordinators.end());
    }
    if (suspect_nodes_.empty() && coordinators.empty()) continue;

    const Duration start_time = context_.registry.get_clock();
    const std::optional<HistoryConflict> conflict = co_await find_conflict(std::move(coordinators));
    if (conflict.has_value()) {
      conflict_ = conflict;
      silence_start_time.reset();
      if (conflict->controller) co_await notify_conflicting_controller(*conflict->controller);
    } else if (get_conflicting_node().has_value()) {
      // A call fails before its timeout if the connection breaks or the node restarts.
      silence_start_time = silence_start_time.value_or(start_time);
      if (context_.registry.get_clock() - *silence_start_time < kAnswerTimeout) continue;
      conflict_.reset();
      silence_start_time.reset();
      stopped_coordinators_ = recorded;
    }
  }
}

// A controller with a view proves a conflict. So does one of `coordinators` that holds a
// conflicting branch, because they belong to a history in which a controller has run meanwhile.
Task<std::optional<HistoryConflict>> HistoryConflictMonitor::find_conflict(
    std::set<Address> coordinators) {
  const std::map<Address, RegisterValue> values =
      co_await read_conflicting_values(std::move(coordinators));
  std::set<Address> nodes = std::exchange(suspect_nodes_, {});
  for (const auto& [node, value] : values) nodes.insert(node);
  std::set<Address> controllers = co_await find_controllers({nodes.begin(), nodes.end()});
  if (conflict_.has_value() && conflict_->controller) controllers.insert(*conflict_->controller);
  for (const Address& controller : controllers) {
    std::optional<HistoryConflict> conflict = co_await find_conflict_with_controller(controller);
    if (conflict.has_value()) co_return conflict;
  }
  if (values.empty()) co_return std::nullopt;
  const auto newest = std::ranges::max_element(
      values, {}, [](const auto& entry) { return entry.second.get_order(); });
  co_return HistoryConflict{.node = newest->first,
                            .coordinators = newest->second.state.get_coordinator_addresses()};
}

// Returns the value of each of `coordinators` that holds a branch which the register lacks.
Task<std::map<Address, RegisterValue>> HistoryConflictMonitor::read_conflicting_values(
    std::set<Address> coordinators) {
  CallSet<Address, ReadRegisterReply> calls(context_.runtime, kAnswerTimeout);
  for (const Address& node : coordinators) {
    calls.add(node, context_.transport.call({node, kCoordinatorService}, ReadRegisterRequest{}));
  }
  std::map<Address, RegisterValue> values;
  while (const auto completion = co_await calls.read_next()) {
    const auto& [node, reply] = *completion;
    if (reply.is_ok() && holds_conflicting_branch(reply->state, reply->published_history,
                                                  context_.store.get_state().history)) {
      values.emplace(node, *reply->state.value);
      calls.shorten_timeout(kStragglerTimeout);
    }
  }
  co_return values;
}

// A controller that has found the conflict in the register has no view.
const ClusterState& HistoryConflictMonitor::get_own_state() const {
  const std::shared_ptr<const ClusterView>& view = publisher_.get_view();
  return view != nullptr ? view->state : context_.store.get_state();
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

Task<std::optional<HistoryConflict>> HistoryConflictMonitor::find_conflict_with_controller(
    Address controller) {
  auto call = context_.transport.call({controller, kControllerService}, ControllerStatusRequest{});
  const Result<ControllerStatus> status = co_await call.get_result(kAnswerTimeout);
  if (!status.is_ok() || !status->view.has_value() ||
      !has_conflicting_branch(status->view->state.history, get_own_state().history)) {
    co_return std::nullopt;
  }
  co_return HistoryConflict{.node = controller,
                            .coordinators = status->view->state.get_coordinator_addresses(),
                            .controller = controller};
}

// Only a restore takes a coordinator of this history to the other one. That one is then the later
// of the two, and may continue.
Task<> HistoryConflictMonitor::notify_conflicting_controller(Address controller) {
  const std::vector<Address> coordinators = get_own_state().get_coordinator_addresses();
  const std::set<Address> controllers = co_await find_controllers(coordinators);
  if (controllers.contains(controller)) co_return;
  context_.transport.send({controller, kControllerService},
                          HistoryConflictMessage{context_.node.address, coordinators});
}

}  // namespace cirrus::controller
