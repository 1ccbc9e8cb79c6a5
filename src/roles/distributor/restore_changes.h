#pragma once

// The steps of a restore, as functions of the metadata. Each returns no change once it has applied.

#include "protocol/backup_messages.h"
#include "protocol/restore_leases.h"
#include "roles/distributor/metadata_editor.h"

namespace cirrus::distributor {

// What a lease records about the cluster, at a recent committed version.
struct LeaseContext {
  IncarnationId incarnation = 0;
  int64_t service_seconds = 0;
  uint64_t next_tenant_number = 0;
};

// Fails with tenant_not_found after the lease, or with commit_unknown_result_fatal if the staging
// tenants may lack an acknowledged commit.
Status check_restore_continues(const Metadata& metadata, RestoreId restore,
                               IncarnationId incarnation);

Result<Changes> plan_restore_begin(const Metadata& metadata, const BeginRestoreRequest& request,
                                   LeaseContext context);
// Fails with unavailable while the tenant's keys are in a move.
Result<Changes> plan_staging_split(const Metadata& metadata, RestoreId restore,
                                   const StagingSplit& split);
Result<Changes> plan_restore_renewal(const Metadata& metadata, RestoreId restore,
                                     LeaseContext context);
Result<Changes> plan_restore_publication(const Metadata& metadata,
                                         const PublishRestoreRequest& request,
                                         IncarnationId incarnation);

// Gives a restore without a lease one that only expires, and begins to abort an expired one.
Changes plan_lease_expiry(const Metadata& metadata, RestoreId restore, LeaseContext context);

// Returns the removals of a bounded number of the restore's staging tenants.
Changes plan_restore_abort(const Metadata& metadata, RestoreId restore);

}  // namespace cirrus::distributor
