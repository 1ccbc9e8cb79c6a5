#include "simulator/scenarios/cost_model.h"

#include "protocol/log_messages.h"
#include "protocol/storage_messages.h"

namespace cirrus::simulator {

CpuModel make_calibrated_cpu_model() {
  CpuModel model;
  model.turn_cost = 3us;
  model.send_cost = 6us;
  model.receive_cost = 2us;
  model.cost_per_kibibyte = 1us;
  model.disk_job_cost = 5us;
  model.frame_cost = 500ns;
  model.request_costs = {
      {rpc::kMessageType<GetValueRequest>, 3us}, {rpc::kMessageType<GetRangeRequest>, 10us},
      {rpc::kMessageType<CommitRequest>, 4us},   {rpc::kMessageType<FindTenantRequest>, 2us},
      {rpc::kMessageType<AppendMessage>, 3us},
  };
  return model;
}

}  // namespace cirrus::simulator
