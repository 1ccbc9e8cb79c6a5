#pragma once

#include <map>
#include <set>

#include "node/node_identity.h"
#include "rpc/service.h"

namespace cirrus::node {

// Exchanges lineages with the nodes that the transport keeps apart from this one, so that a
// superseded node learns of the restore and `status` can list it.
//
// Invariant: only a completed restore fences a node. A mark on one disk stops no running cluster.
class IncarnationExchange {
 public:
  // `identity` must outlive this object, and may change.
  IncarnationExchange(rpc::Transport& transport, NodeInfo node, const NodeIdentity& identity);

  // Becomes ready when a peer shows that a restore has superseded the history of `identity`.
  const Future<NodeFence>& wait_for_fence() const { return fence_; }

 private:
  struct ExcludedNode {
    IncarnationReport report;
    Instant report_time;
  };

  IncarnationReport make_report() const;
  Result<IncarnationReport> handle_exchange(const ExchangeIncarnationsRequest& request);
  Result<ListExcludedNodesReply> handle_list(const ListExcludedNodesRequest& request);
  void record_report(const IncarnationReport& report);
  void remove_expired_reports();
  std::set<Address> list_contacts() const;
  Task<> run_exchanges();

  rpc::Transport& transport_;
  Runtime& runtime_;
  NodeInfo node_;
  const NodeIdentity& identity_;
  std::map<Address, ExcludedNode> excluded_nodes_;
  // Of the last peer whose history has superseded this node's, or will.
  std::vector<Address> successor_coordinators_;
  Future<NodeFence> fence_;
  rpc::Service service_;
  TaskGroup tasks_;
};

}  // namespace cirrus::node
