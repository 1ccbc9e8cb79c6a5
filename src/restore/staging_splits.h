#pragma once

// A new tenant lies in one shard, and the distributor would spread it only after its rows have
// arrived. So a restore splits its large tenants first, by the sizes of their pages.

#include "backup/page_sizes.h"
#include "restore/backup_client.h"

namespace cirrus::restore {

// Returns the splits of the large ones of `tenants`, with their ids in the backup.
std::vector<StagingSplit> plan_splits(const backup::PageSizes& sizes,
                                      std::span<const TenantId> tenants, size_t min_shard_bytes);

// `splits` have the ids of staging tenants. A failure only slows the restore, so none is reported.
Task<> apply_splits(BackupClient& client, RestoreId restore, std::vector<StagingSplit> splits);

}  // namespace cirrus::restore
