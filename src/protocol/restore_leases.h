#pragma once

// Reads the restores of a cluster, and their leases, from its metadata.

#include "protocol/metadata.h"
#include "protocol/staging_tenant.h"

namespace cirrus {

// Returns the restores that have staging tenants.
std::vector<RestoreId> list_restores(const Metadata& metadata);

// Null if a node of version 0.4.0 has begun the restore, or if a salvage has lost its lease.
const RestoreLease* find_restore_lease(const Metadata& metadata, RestoreId restore);

// Whether a restore may be reading the backup with `store_id`.
bool is_store_leased(const Metadata& metadata, uint64_t store_id);

}  // namespace cirrus
