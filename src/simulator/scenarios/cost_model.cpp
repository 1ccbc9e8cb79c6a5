#include "simulator/scenarios/cost_model.h"

#include "protocol/controller_messages.h"
#include "protocol/log_messages.h"
#include "protocol/proxy_messages.h"
#include "protocol/rate_limiter_messages.h"
#include "protocol/resolver_messages.h"
#include "protocol/storage_messages.h"

namespace cirrus::simulator {

CpuModel make_calibrated_cpu_model() {
  CpuModel model;
  model.turn_cost = 1us;
  model.wakeup_cost_percent = 7;
  model.max_wakeup_cost = 200us;
  model.send_cost = 5us;
  model.receive_cost = 1500ns;
  model.cost_per_kibibyte = 1us;
  model.disk_job_cost = 80us;  // Includes the disk thread.
  model.frame_cost = 500ns;
  model.request_costs = {
      {rpc::kMessageType<GetValueRequest>, 3us},
      {rpc::kMessageType<GetRangeRequest>, 10us},
      {rpc::kMessageType<ReadVersionRequest>, 2us},
      {rpc::kMessageType<FindTenantRequest>, 2us},
      {rpc::kMessageType<CommitRequest>, 6us},
      {rpc::kMessageType<ResolveRequest>, 70us},  // A batch of about 64 commits.
      {rpc::kMessageType<AppendMessage>, 3us},
      {rpc::kMessageType<HeartbeatMessage>, 10us},
      {rpc::kMessageType<ReportUsageRequest>, 45us},
  };
  return model;
}

}  // namespace cirrus::simulator
