#include "roles/controller/node_sessions.h"

#include <algorithm>

#include "protocol/identity_messages.h"
#include "runtime/combinators.h"

namespace cirrus::controller {
namespace {

constexpr Duration kIdentifyTimeout = 2s;

// Returns the last generation of `state` while its recovery is past the fence, and 0 otherwise.
GenerationId find_recoverable_generation(const RecoveryStatus& recovery,
                                         const ClusterState& state) {
  const bool has_passed_fence =
      recovery.phase == RecoveryPhase::recruit || recovery.phase == RecoveryPhase::publish;
  return has_passed_fence && !state.generations.empty() ? state.generations.back().id : 0;
}

}  // namespace

void NodeSessions::add_handlers(rpc::Service& service) {
  service.add_handler(this, &NodeSessions::handle_register_node);
  service.add_handler(this, &NodeSessions::handle_heartbeat);
  service.add_handler(this, &NodeSessions::handle_relayed_heartbeat);
}

Task<> NodeSessions::handle_register_node(RegisterNodeRequest request,
                                          rpc::StreamWriter<ClusterView> writer) {
  const NodeInfo node = request.report.node;
  Status admitted = co_await check_new_process(request.report);
  if (admitted.is_ok()) admitted = co_await check_previous_address(request.report);
  if (admitted.is_ok()) admitted = context_.registry.check_address(request.report);
  if (admitted.is_ok()) admitted = history_guard_.admit_node(request.report);
  if (admitted.has_error(ErrorCode::duplicate_node) ||
      admitted.has_error(ErrorCode::history_diverged)) {
    context_.runtime.log(Severity::warning, "node_refused", "{}", admitted.get_error().message);
  }
  if (admitted.has_error(ErrorCode::unavailable))
    context_.registry.record_deferred_report(request.report);
  if (!admitted.is_ok()) co_return writer.fail(admitted.get_error());

  const SessionId session = context_.registry.open_session(request.report);
  context_.runtime.log(Severity::debug, "node_registered", "{}", node.address.to_string());
  context_.nodes_changed.notify_all();
  co_await race(send_views(writer, std::move(request.report)),
                wait_until_replaced(node.id, session));
  writer.fail(make_error(ErrorCode::unavailable, "another registration replaced this session"));
  context_.runtime.log(Severity::info, "node_disconnected", "{}", node.address.to_string());
  context_.registry.close_session(node.id, session);
  context_.nodes_changed.notify_all();
}

Task<> NodeSessions::send_views(rpc::StreamWriter<ClusterView>& writer, NodeReport report) {
  co_await race(wait_for_suitable_view(std::move(report)), writer.wait_until_closed());
  if (!writer.is_closed()) co_await publisher_.serve_node(writer);
}

Task<> NodeSessions::wait_for_suitable_view(NodeReport report) {
  const Duration registration_time = context_.registry.get_clock();
  while (may_logs_have_failed(report, registration_time)) co_await context_.nodes_changed.wait();
  co_await publisher_.wait_for_generation(report.newest_generation);
  while (must_withhold_view(report)) co_await context_.nodes_changed.wait();
}

// Whether the node has missed the view's generation, and no log of it has reported since `time`. A
// restored node can register before this controller has noticed the end of the generation.
bool NodeSessions::may_logs_have_failed(const NodeReport& report, Duration time) const {
  if (publisher_.get_view() == nullptr || publisher_.has_generation_ended()) return false;
  const Generation& generation = publisher_.get_view()->get_generation();
  if (report.view_id != ViewId{} || report.newest_generation == 0 ||
      report.newest_generation >= generation.id) {
    return false;
  }
  return std::ranges::none_of(generation.log_groups.front().replicas, [&](const RoleInstance& log) {
    const NodeRecord* record = context_.registry.find_node(log.node.id);
    return record != nullptr && record->last_report_time > time &&
           std::ranges::count(record->report.roles, log.service, &RoleHealth::service) > 0;
  });
}

// While the recovery lacks the logs of the view's ended generation, the node of `report` may be a
// restored snapshot, and the view would replace the stored state that names the snapshot's logs. A
// recovery that can recruit must not withhold the view, because a full disk needs it to delete
// retired logs.
bool NodeSessions::must_withhold_view(const NodeReport& report) const {
  if (!history_guard_.may_take_view(report)) return true;
  if (!publisher_.has_generation_ended() || report.view_id != ViewId{}) return false;
  return report.newest_generation < publisher_.get_view()->get_generation().id &&
         find_recoverable_generation(recovery_, context_.store.get_state()) == 0;
}

// Of two processes with one address, the node is the one that answers there.
Task<Status> NodeSessions::check_new_process(const NodeReport& report) {
  const NodeRecord* record = context_.registry.find_node(report.node.id);
  const bool has_other_boot_id = record != nullptr && record->report.boot_id != report.boot_id;
  if (!has_other_boot_id && !context_.registry.is_address_shared(report.node)) co_return Status();
  const Result<IdentifyReply> owner =
      co_await context_.transport.call({report.node.address, kNodeService}, IdentifyRequest{});
  CIRRUS_CO_RETURN_IF_ERROR(owner);
  co_return check_address_owner(*owner, report.node, report.boot_id);
}

// A moved directory knows only its own previous address, but the node may run at a third one.
Task<Status> NodeSessions::check_previous_address(const NodeReport& report) {
  const std::vector<NodeMove> moves = context_.registry.list_moves();
  const auto move = std::ranges::find(moves, report.node.id, &NodeMove::node);
  if (move == moves.end() || move->count >= report.move_count) co_return Status();
  auto call = context_.transport.call({move->address, kNodeService}, IdentifyRequest{});
  const Result<IdentifyReply> owner = co_await call.get_result(kIdentifyTimeout);
  const Status status =
      check_original_is_stopped(owner, move->address, report.node, report.boot_id);
  if (status.is_ok() || !context_.store.get_state().generations.empty()) co_return status;
  // The register may yet show that the other process is the stale one.
  co_return Error{ErrorCode::unavailable, status.get_error().message};
}

Task<> NodeSessions::wait_until_replaced(NodeId node, SessionId session) {
  while (true) {
    const NodeRecord* record = context_.registry.find_node(node);
    if (record == nullptr || record->session != session) co_return;
    co_await context_.registry.wait_for_replaced_session();
  }
}

void NodeSessions::handle_heartbeat(HeartbeatMessage message) {
  const bool has_failure = std::ranges::any_of(
      message.report.roles, [](const RoleHealth& role) { return role.failure.has_value(); });
  context_.registry.record_heartbeat(std::move(message.report));
  if (has_failure) context_.nodes_changed.notify_all();
}

Result<RelayReceipt> NodeSessions::handle_relayed_heartbeat(RelayedHeartbeatRequest request) {
  const Status admitted = history_guard_.admit_node(request.report);
  if (admitted.has_error(ErrorCode::unavailable))
    context_.registry.record_deferred_report(request.report);
  CIRRUS_RETURN_IF_ERROR(admitted);
  const NodeRecord* record = context_.registry.find_node(request.report.node.id);
  const bool has_reported = record != nullptr && record->report.boot_id == request.report.boot_id;
  const bool can_confirm_view =
      publisher_.get_view() != nullptr && !must_withhold_view(request.report) &&
      !may_logs_have_failed(
          request.report, has_reported ? record->last_report_time : context_.registry.get_clock());
  RelayReceipt receipt{context_.registry.record_relayed_heartbeat(
      std::move(request.report), request.token, draw_identifier(context_.runtime.get_random()))};
  if (can_confirm_view) receipt.published_view_id = publisher_.get_view()->id;
  receipt.recoverable_generation =
      find_recoverable_generation(recovery_, context_.store.get_state());
  return receipt;
}

}  // namespace cirrus::controller
