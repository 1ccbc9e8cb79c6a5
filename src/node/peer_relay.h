#pragma once

#include <functional>

#include "cluster/call_set.h"
#include "node/link_monitor.h"
#include "node/session_options.h"
#include "protocol/view_messages.h"

namespace cirrus::node {

// While the controller is unreachable, sends the node's heartbeats and receives its views through
// peers. It does the same for them. Requires: the node has joined a cluster instance.
class PeerRelay {
 public:
  PeerRelay(RoleContext context, const SessionOptions& options, const LinkMonitor& links,
            std::function<NodeReport()> make_report,
            std::function<bool(const History&)> has_forked_from,
            std::function<void(const ClusterState&)> add_coordinator_contacts);

  // Whether the last relayed heartbeat showed that the node has the controller's view.
  bool is_view_current() const { return is_view_current_; }

 private:
  // Takes or ignores the view of `reply`, or returns it if its generation needs a confirmation.
  std::optional<ClusterView> process_view(RelayReply& reply, const NodeReport& report);
  Task<> take_view_if_serving(ClusterView view);
  Task<> send_heartbeats();
  Task<> send_heartbeat();
  Task<> fetch_recoverable_view();
  std::vector<Address> choose_peers() const;
  void call_peers(const RelayRequest& request, CallSet<Address, RelayReply>& calls) const;
  Task<Result<RelayReply>> handle_relay(RelayRequest request);

  RoleContext context_;
  SessionOptions options_;
  const LinkMonitor& links_;
  std::function<NodeReport()> make_report_;
  // Whether the history of the node's newest view, stored or not, has forked from the argument.
  std::function<bool(const History&)> has_forked_from_;
  std::function<void(const ClusterState&)> add_coordinator_contacts_;
  std::optional<Address> relay_;  // The peer that delivered the last heartbeat.
  uint64_t token_ = 0;
  bool is_view_current_ = false;
  rpc::Service service_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
