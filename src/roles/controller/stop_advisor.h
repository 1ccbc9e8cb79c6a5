#pragma once

#include <optional>

#include "roles/controller/controller_context.h"

namespace cirrus::controller {

// Tells nodes whether they may stop. An answer rests on an assessment that is newer than its
// request, and the requests of one maintenance interval share one.
class StopAdvisor {
 public:
  explicit StopAdvisor(const ControllerContext& context) : context_(context) {}

  Task<Result<StopApproval>> handle_check_stop(CheckStopRequest request);

 private:
  const ControllerContext& context_;
  ClusterStatus assessment_;
  uint64_t assessment_count_ = 0;
};

}  // namespace cirrus::controller
