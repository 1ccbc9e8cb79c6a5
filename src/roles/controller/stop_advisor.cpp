#include "roles/controller/stop_advisor.h"

#include "cluster/status/stop_conditions.h"
#include "runtime/ticks.h"

namespace cirrus::controller {

Task<Result<StopApproval>> StopAdvisor::handle_check_stop(CheckStopRequest request) {
  const uint64_t count_at_arrival = assessment_count_;
  co_await sleep_until_tick(context_.runtime, context_.options.maintenance_interval);
  if (assessment_count_ == count_at_arrival) {
    assessment_ = context_.store.assess_cluster();
    ++assessment_count_;
  }
  co_return check_node_may_stop(assessment_, request.node);
}

}  // namespace cirrus::controller
