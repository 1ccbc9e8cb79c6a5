#pragma once

#include "protocol/history.h"
#include "rpc/message.h"

namespace cirrus {

// From a controller whose register records a fork, to the controller of the other history. The
// receiver examines `node` itself.
struct ReportForkRequest {
  static constexpr rpc::MessageSpec kSpec{"controller.report_fork"};
  using Reply = rpc::Empty;

  Address node;  // Of the sender's history.
  CIRRUS_FIELDS((1, node));
};

// Asks kNodeService to replace its HistoryEvidence, and replies once that is durable.
struct StoreHistoryEvidenceRequest {
  static constexpr rpc::MessageSpec kSpec{"node.store_history_evidence"};
  using Reply = rpc::Empty;

  HistoryEvidence evidence;
  CIRRUS_FIELDS((1, evidence));
};

}  // namespace cirrus
