#pragma once

#include "base/fields.h"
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

}  // namespace cirrus
