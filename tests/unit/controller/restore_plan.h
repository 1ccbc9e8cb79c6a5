#pragma once

#include "cluster/disaster_recovery/recover_procedure.h"
#include "simulator/simulated_cluster.h"

namespace cirrus::simulator {

// Runs `cirruskv recover --accept-data-loss` with a cluster file of `restored_nodes`.
inline Status accept_restore_plan(SimulatedCluster& cluster, const ProcessList& restored_nodes) {
  ClusterFile file{cluster.get_cluster_file().cluster_id};
  for (const Process* node : restored_nodes) file.coordinators.push_back(node->get_address());
  Task<RecoverOutcome> command = run_recover_procedure(
      cluster.get_transport(), file, {.is_data_loss_accepted = true},
      [&](std::string_view text) { cluster.get_world().log("recover_output", std::string(text)); });
  return cluster.run(std::move(command), 10min).status;
}

}  // namespace cirrus::simulator
