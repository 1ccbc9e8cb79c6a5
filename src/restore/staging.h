#pragma once

// What a restore, a clone and an import share: they write into staging tenants, and publish them.
//
// Invariant: a new tenant has a new id, and gets its name only after all of its rows have
// committed, and the cluster's version exceeds that of its data. A failure leaves no tenant that
// anyone can see.

#include <functional>

#include "backup/replay.h"
#include "restore/lease_holder.h"
#include "restore/restore_options.h"

namespace cirrus::restore {

struct WrittenData {
  Version version = 0;  // In the source.
  // Set if the quota and the feeds of the only tenant are known only at that version.
  std::optional<backup::CatalogTenant> tenant;
};

struct TenantSource {
  // With the ids under which `write_data` sends their data, and with their new names.
  std::vector<backup::CatalogTenant> tenants;
  std::vector<StagingSplit> splits;  // With the same ids.
  // Set if the tenants replace those of an empty cluster.
  std::optional<ClusterReplacement> replacement;
  // Set if every run of `write_data` with this fingerprint makes the same calls. An interrupted
  // command can then be continued.
  Bytes fingerprint;
  std::string resumption_advice;  // Names what a repeated command needs for the same fingerprint.
  bool is_from_other_cluster = false;
  Duration deadline_shift{};  // Converts the source's time to this cluster's.
  std::function<Task<Result<WrittenData>>(backup::ReplayTarget&)> write_data;
};

// Fails with tenant_already_exists, or with the error of `write_data` or of a commit.
Task<Status> create_tenants(Database& database, TenantSource source, RestoreOptions options,
                            RestoreProgress& progress);

// The same under a `lease` that the caller has acquired.
Task<Status> create_tenants(Database& database, LeaseHolder& lease, TenantSource source,
                            RestoreOptions options, RestoreProgress& progress);

}  // namespace cirrus::restore
