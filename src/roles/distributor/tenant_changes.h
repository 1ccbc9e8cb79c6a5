#pragma once

// The decisions of tenant management, as functions of the metadata.

#include "protocol/backup_messages.h"
#include "protocol/tenant_messages.h"
#include "roles/distributor/metadata_editor.h"

namespace cirrus::distributor {

Result<ListTenantsReply> list_tenants(const Metadata& metadata, const ListTenantsRequest& request);

// Returns the removals and creations that remain to be applied, or the reason to refuse them. It
// does not check that the removed tenants are empty. Requires: validate_tenant_changes() succeeds.
Result<Changes> plan_tenant_changes(const Metadata& metadata, const ChangeTenantsRequest& request,
                                    uint64_t next_tenant_number);

// Returns the changes that set the lock of each existing tenant in `tenants` to `is_locked`.
Changes plan_tenant_locks(const Metadata& metadata, const std::vector<TenantId>& tenants,
                          bool is_locked);

Result<Changes> plan_lock_change(const Metadata& metadata, const ChangeTenantLockRequest& request);
// Ends the tenant's ExpiryState `state`, if it has that one.
Result<Changes> plan_expiry_change(const Metadata& metadata, TenantId id, ExpiryState state,
                                   IncarnationId suspension_id);

// Records, for a bounded number of tenants, that a restore from disk snapshots suspends expiry.
Changes plan_expiry_suspensions(const Metadata& metadata, IncarnationId suspension_id);
Result<Changes> plan_tenant_purge(const Metadata& metadata, const PurgeTenantsRequest& request);

}  // namespace cirrus::distributor
