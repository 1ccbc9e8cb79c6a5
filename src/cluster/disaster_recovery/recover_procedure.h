#pragma once

// The steps of `cirruskv recover`. The command and the simulator's operator both run them.

#include <functional>
#include <optional>
#include <string_view>
#include <vector>

#include "protocol/cluster_file.h"
#include "protocol/salvage_messages.h"
#include "rpc/transport.h"

namespace cirrus {

struct RecoverOptions {
  bool is_data_loss_accepted = false;    // --accept-data-loss
  bool may_omit_log_groups = false;      // --without-logs
  std::vector<LossId> accepted_losses;   // --accept-loss
  std::optional<PlanId> accepted_plan;   // --accept-plan
  bool has_applied_revocations = false;  // Whether the command has changed the cluster already.
};

struct RecoverOutcome {
  Status status;                   // The command exits with 0 exactly if this is ok.
  bool is_applied = false;         // Whether the metadata has the result of the lossy recovery.
  std::vector<LossReport> losses;  // Those that the command has listed for a decision.
  std::vector<LossReport> accepted_losses;
  // Set if the procedure has replaced lost coordinators.
  std::optional<ClusterFile> new_cluster_file;
};

// Receives whole lines of text for the operator.
using OutputFunction = std::function<void(std::string_view)>;

// Runs one invocation of the command.
Task<RecoverOutcome> run_recover_procedure(rpc::Transport& transport, ClusterFile cluster_file,
                                           RecoverOptions options, OutputFunction write_output);

}  // namespace cirrus
