#pragma once

#include "protocol/salvage_messages.h"
#include "simulator/checks/present_disks.h"
#include "simulator/checks/row_ledger.h"

namespace cirrus::simulator {

// Checks the promises of `cirruskv recover` against the rows of a RowLedger:
// 1. An accepted loss lists each acknowledged row that is missing afterwards, and did so after the
//    row's transaction had begun.
// 2. No row is missing that the present disks held while the command ran.
// 3. While no log is lost, no loss lists a tenant that the present disks hold completely.
// 4. The missing rows of a tenant span no more versions than the accepted losses state.
class LossOracle {
 public:
  // Requires: no node has started yet.
  LossOracle(MessageTap& tap, const ClusterOptions& options, Violations& violations);

  // Reads the disks of the running nodes, which must keep those disks for the rest of the run.
  void inspect_disks(const ProcessList& nodes, const RowLedger& ledger);
  // Requires: a call of inspect_disks() just before the listing, and no restart during it.
  void check_listing(const std::vector<LossReport>& losses);
  void record_listing(const std::vector<LossReport>& losses, const RowLedger& ledger);
  void record_acceptance(const std::vector<LossReport>& losses, const RowLedger& ledger);

  void record_loss_of_logs() { are_logs_intact_ = false; }
  // No present disk shows that the commits after `version` have existed, so no listing can.
  void record_undetectable_rollback(Version version, const RowLedger& ledger);

  void check_missing_rows(const RowLedger& ledger);

 private:
  struct AcceptedLoss {
    LossReport report;
    size_t row_count = 0;  // Of the rows whose transactions had begun at the first listing.
  };

  bool is_row_listed(const RowLedger& ledger, size_t row_index) const;
  void check_listed_duration(const RowLedger& ledger, TenantId tenant);

  const ClusterOptions& options_;
  Violations& violations_;
  LogStreams log_streams_;
  bool are_logs_intact_ = true;
  std::map<size_t, const Process*> row_holders_;     // By row index.
  std::map<Bytes, const Process*> current_holders_;  // By tenant name, at the last inspection.
  std::map<LossId, size_t> listed_row_counts_;
  std::vector<AcceptedLoss> accepted_losses_;
};

}  // namespace cirrus::simulator
