#pragma once

// Requests to kIncarnationService, which fenced nodes and nodes of other restores can reach.

#include <optional>
#include <string>
#include <vector>

#include "protocol/incarnation.h"

namespace cirrus {

// Records that a disk belongs to a history that an operator has superseded. Its node runs no role.
struct NodeFence {
  std::string cause;                  // A clause about the node, such as "it lacks the mark ...".
  std::vector<Address> coordinators;  // Of the history that has superseded it.
  CIRRUS_STORED_FIELDS((1, cause), (2, coordinators));

  friend bool operator==(const NodeFence&, const NodeFence&) = default;
};

struct IncarnationReport {
  NodeInfo node;
  std::string data_directory;
  // Both are those of the node's stored view, and empty without one.
  Lineage lineage;
  std::vector<Address> coordinators;
  std::optional<NodeFence> fence;
  CIRRUS_FIELDS((1, node), (2, data_directory), (3, lineage), (4, coordinators), (5, fence));

  bool has_view() const { return !coordinators.empty(); }
};

// A node repeats it while it is fenced, or while its restore id differs from that of the receiver.
struct ExchangeIncarnationsRequest {
  static constexpr rpc::MessageSpec kSpec{"incarnation.exchange"};
  using Reply = IncarnationReport;

  IncarnationReport report;
  CIRRUS_FIELDS((1, report));
};

struct ListExcludedNodesReply {
  IncarnationReport own_report;
  std::vector<IncarnationReport> excluded_nodes;
  CIRRUS_FIELDS((1, own_report), (2, excluded_nodes));
};

// Lists the fenced nodes and the nodes of other restores that the receiver has recently heard from.
struct ListExcludedNodesRequest {
  static constexpr rpc::MessageSpec kSpec{"incarnation.list_excluded_nodes",
                                          rpc::Access::administrator};
  using Reply = ListExcludedNodesReply;
};

// Whether a node with `own` must be fenced when it meets a node with `peer`: that one has completed
// a restore, and `own` has neither the mark of that restore nor one that `peer` lacks.
bool is_superseded_by_restore(const Lineage& own, const Lineage& peer);

// Returns a sentence on why the node of `report` is excluded from a cluster with `lineage`, and on
// the remedy.
std::string describe_exclusion(const IncarnationReport& report, const Lineage& lineage);

}  // namespace cirrus
