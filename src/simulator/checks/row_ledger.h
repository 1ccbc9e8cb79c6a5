#pragma once

#include <set>

#include "simulator/simulated_cluster.h"
#include "workloads/violations.h"

namespace cirrus::simulator {

// A workload whose checks hold even if commits are lost. It keeps creating tenants and adding rows
// to them, one commit at a time, and checks that no tenant id and no version is used twice.
class RowLedger {
 public:
  // An acknowledged row.
  struct Row {
    TenantId tenant = 0;
    Bytes key;
    Version version = 0;
    bool is_missing = false;  // Set by check_rows().
  };

  RowLedger(SimulatedCluster& cluster, Violations& violations);

  const std::vector<Row>& get_rows() const { return rows_; }
  const std::map<TenantId, Bytes>& get_tenant_names() const { return tenant_names_; }
  // A lossy recovery may have renamed the tenant.
  bool is_name_of_tenant(BytesView name, TenantId tenant) const;
  Version get_last_version() const { return rows_.empty() ? 0 : rows_.back().version; }

  // Runs the world until `commit_count` further rows are acknowledged. A timeout is a violation.
  void wait_for_commits(uint64_t commit_count, Duration timeout);

  // Only a Database that is open at some time between these calls may fail with history_diverged.
  void begin_loss() { is_loss_in_progress_ = may_database_diverge_ = true; }
  void end_loss() { is_loss_in_progress_ = false; }

  // Records that an operator has accepted a loss that lists `tenant_name`.
  void accept_loss(const Bytes& tenant_name) { accepted_names_.insert(tenant_name); }

  // Stops writing, and reads every tenant. Each must hold only its own rows, and all that were
  // committed at versions outside (last_kept_version, first_new_version). Apart from accepted
  // losses, no row may outlast an earlier one. It runs the world.
  void check_rows(Version last_kept_version, Version first_new_version);

 private:
  using RowSet = std::set<std::pair<TenantId, Bytes>>;

  Task<> reopen_diverged_database();
  Task<Status> write_rows();
  Task<> add_row(Bytes tenant_name, Bytes key);
  Task<Result<RowSet>> read_rows();
  void check_surviving_prefix(const RowSet& found_rows);

  SimulatedCluster& cluster_;
  World& world_;
  Violations& violations_;
  Process& process_;
  Database* database_;
  std::map<TenantId, Bytes> tenant_names_;  // No name is created twice.
  std::vector<Row> rows_;
  std::set<Bytes> accepted_names_;
  bool is_loss_in_progress_ = false;
  bool may_database_diverge_ = false;
  bool should_stop_ = false;
  Future<Status> writer_;
};

}  // namespace cirrus::simulator
