#pragma once

#include <functional>

#include "cluster/disaster_recovery/recover_procedure.h"
#include "simulator/checks/loss_oracle.h"

namespace cirrus::simulator {

// An operator who runs the shipped procedure of `cirruskv recover`, and accepts every loss that it
// lists. Each listing and acceptance goes to the oracle.
class RecoveryOperator {
 public:
  RecoveryOperator(SimulatedCluster& cluster, RowLedger& ledger, LossOracle& oracle)
      : cluster_(cluster), ledger_(ledger), oracle_(oracle) {}

  // Passes --without-logs from now on.
  void give_up_lost_logs() { options_.may_omit_log_groups = true; }

  // Runs the world until the cluster is fully replicated, or for `timeout`. Up to three times, one
  // of `unstable_nodes` loses power and restarts, at any step of the procedure.
  void recover_until_replicated(Duration timeout, ProcessList unstable_nodes);

 private:
  bool is_recovery_blocked();
  void run_command();
  void pass_time();

  SimulatedCluster& cluster_;
  World& world_ = cluster_.get_world();
  RowLedger& ledger_;
  LossOracle& oracle_;
  RecoverOptions options_{.is_data_loss_accepted = true};
  ProcessList unstable_nodes_;
  int64_t remaining_restart_count_ = 0;
  Duration restart_end_time_{};  // Until then, a listing may omit a node that is restarting.
};

}  // namespace cirrus::simulator
