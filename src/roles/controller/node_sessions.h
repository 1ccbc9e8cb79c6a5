#pragma once

#include "protocol/view_messages.h"
#include "roles/controller/controller_context.h"
#include "roles/controller/disaster_recovery/history_guard.h"
#include "roles/controller/view_publisher.h"
#include "rpc/service.h"

namespace cirrus::controller {

// Serves the registrations and heartbeats. At most one process has the session of a node id, and
// only that process receives views.
class NodeSessions {
 public:
  NodeSessions(const ControllerContext& context, ViewPublisher& publisher,
               HistoryGuard& history_guard, const RecoveryStatus& recovery)
      : context_(context),
        publisher_(publisher),
        recovery_(recovery),
        history_guard_(history_guard) {}

  void add_handlers(rpc::Service& service);

 private:
  Task<> handle_register_node(RegisterNodeRequest request, rpc::StreamWriter<ClusterView> writer);
  void handle_heartbeat(HeartbeatMessage message);
  Result<RelayReceipt> handle_relayed_heartbeat(RelayedHeartbeatRequest request);

  Task<Status> check_new_process(const NodeReport& report);
  Task<Status> check_previous_address(const NodeReport& report);
  Task<> send_views(rpc::StreamWriter<ClusterView>& writer, NodeReport report);
  Task<> wait_for_suitable_view(NodeReport report);
  bool must_withhold_view(const NodeReport& report) const;
  bool may_logs_have_failed(const NodeReport& report, Duration time) const;
  Task<> wait_until_replaced(NodeId node, SessionId session);

  ControllerContext context_;
  ViewPublisher& publisher_;
  const RecoveryStatus& recovery_;
  HistoryGuard& history_guard_;
};

}  // namespace cirrus::controller
