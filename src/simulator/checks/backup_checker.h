#pragma once

#include <deque>

#include "restore/backup_client.h"
#include "simulator/checks/modeled_tenant.h"
#include "simulator/simulated_cluster.h"
#include "workloads/violations.h"

namespace cirrus::simulator {

// Runs a backup to a store with faults, from a process that no other fault affects. It restores its
// own tenants to random versions, copies them, and compares the results with their models. It never
// runs the cluster's world.
class BackupChecker {
 public:
  BackupChecker(SimulatedCluster& cluster, Violations& violations);

  // Ends the writes and the faults of the store. The backup must then reach the last commit, and
  // each tenant is restored once more.
  void request_stop() { is_stopping_ = true; }
  bool is_finished() const { return is_finished_; }
  std::string describe_progress() const;

  // Restores all tenants into an empty cluster in a world of its own. Requires: is_finished().
  void check_restore_into_new_cluster();

  uint64_t get_restore_count() const { return restore_count_; }

 private:
  Task<> run_phases();
  Task<> inject_store_faults();
  Task<> interrupt_store();
  Task<> lose_recent_objects();
  bool needs_lost_object(const backup::ChainState& state) const;
  Task<> start_backup();
  Task<> refresh_status();
  Task<> restore_random_version(ModeledTenant& tenant);
  Task<Status> check_restore(ModeledTenant& tenant, Version version);
  Task<Status> check_failed_restore(Bytes name, Version version, Error error);

  World& world_;
  Violations& violations_;
  Random random_;
  Process& process_;
  Database& database_;
  backup::StoreAccess store_;
  BackupClient client_{database_};
  std::deque<ModeledTenant> tenants_;
  BackupStatus status_;
  std::map<std::string, backup::SequenceNumber>
      lost_objects_;  // With the manifest that needs each.
  uint64_t restore_count_ = 0;
  bool has_store_faults_ = false;
  bool is_stopping_ = false;
  bool is_finished_ = false;
};

}  // namespace cirrus::simulator
