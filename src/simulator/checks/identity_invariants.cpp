#include "simulator/checks/identity_invariants.h"

namespace cirrus::simulator {

IdentityInvariants::IdentityInvariants(MessageTap& tap, Violations& violations)
    : violations_(violations) {
  tap.subscribe(TapPoint::request_sent, this, &IdentityInvariants::check_registration);
  tap.subscribe(TapPoint::reply_received, this, &IdentityInvariants::check_view);
}

void IdentityInvariants::check_registration(const TappedCall<RegisterNodeRequest>& call) {
  const NodeReport report = call.decode_request().report;
  has_node_moved_ |= report.move_count > 0;
  const Process* host =
      hosts_.try_emplace({report.node.id, report.move_count}, &call.process).first->second;
  if (host == &call.process) return;
  violations_.add("identity: {} registers as node {:x}, which runs on {}", call.process.get_name(),
                  report.node.id, host->get_name());
}

void IdentityInvariants::check_view(const TappedCall<RegisterNodeRequest>& call) {
  if (!has_node_moved_) return;
  const Result<ClusterView> view = call.decode_item();
  if (!view.is_ok()) return;
  const NodeReport report = call.decode_request().report;
  for (const NodeMove& move : view->state.node_moves) {
    if (move.node != report.node.id || move.count <= report.move_count) continue;
    violations_.add("identity: {} receives a view, although its node has moved to {}",
                    call.process.get_name(), move.address.host);
  }
}

}  // namespace cirrus::simulator
