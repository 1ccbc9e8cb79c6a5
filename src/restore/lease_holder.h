#pragma once

#include "restore/backup_client.h"

namespace cirrus::restore {

// Whether `status` says that the lease has expired, or that a recovery may have lost its rows.
inline bool is_lease_lost(const Status& status) {
  return status.has_error(ErrorCode::tenant_not_found) ||
         status.has_error(ErrorCode::commit_unknown_result_fatal);
}

// Holds the lease of one restore, which keeps its staging tenants and the objects of its backup.
class LeaseHolder {
 public:
  // `store_id` is that of the backup that the restore reads, or 0.
  LeaseHolder(Database& database, uint64_t store_id);

  RestoreId get_restore_id() const { return restore_; }
  uint64_t get_store_id() const { return store_id_; }

  // Takes the lease, and renews it until end_renewals() or the destruction.
  Task<Status> acquire_lease();
  // Aborts the own restore, and holds the lease of `restore` instead.
  Task<Status> adopt_restore(RestoreId restore);
  void end_renewals() { renewals_.cancel_all(); }
  // Deletes the staging tenants and the lease, or leaves that to its expiry.
  Task<> abort_restore();

  // Returns once the cluster has refused a renewal.
  Task<Status> wait_for_loss();

 private:
  Task<> renew_periodically();

  BackupClient client_;
  RestoreId restore_;
  uint64_t store_id_;
  Status status_;
  Condition lost_;
  TaskGroup renewals_;
};

}  // namespace cirrus::restore
