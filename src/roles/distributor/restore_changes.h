#pragma once

// The steps of a restore, as functions of the metadata. Each returns no change once it has applied.

#include "protocol/backup_messages.h"
#include "roles/distributor/metadata_editor.h"

namespace cirrus::distributor {

Result<Changes> plan_restore_begin(const Metadata& metadata, const BeginRestoreRequest& request,
                                   uint64_t next_tenant_number);
Result<Changes> plan_restore_publication(const Metadata& metadata,
                                         const PublishRestoreRequest& request);

// Returns the removals of a bounded number of the restore's staging tenants.
Changes plan_restore_abort(const Metadata& metadata, RestoreId restore);

// Returns the restores that have staging tenants.
std::vector<RestoreId> list_restores(const Metadata& metadata);

}  // namespace cirrus::distributor
