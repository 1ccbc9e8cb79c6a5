#pragma once

// A clone or an export copies one live tenant in steps. The command holds the cursor, so any node
// can serve the next step, and a step can be repeated.
//
// Invariant: after the replies so far, the copy has exactly the tenant's rows below `next_key` at
// `version`.

#include "backup/manifest.h"

namespace cirrus::backup {

struct OwnedRange {
  KeyRange range;
  TeamId owner = kNoTeam;
  CIRRUS_FIELDS((1, range), (2, owner));
};

// Keys are absolute.
struct TenantCopyCursor {
  Version version = 0;
  HistoryMark history;  // Of `version`.
  Bytes next_key;
  std::vector<OwnedRange> owners;       // Of all the tenant's keys, at `version`.
  std::optional<CatalogTenant> tenant;  // At `version`. Absent from version 0.4.0.
  CIRRUS_FIELDS((1, version), (2, history), (3, next_key), (4, owners), (5, tenant));
};

// Keys are relative. No mutation affects a key of `rows`.
struct TenantCopyStep {
  MutationList mutations;  // Since the version of the request's cursor, in commit order.
  KeyValueList rows;       // From the `next_key` of the request's cursor to that of `cursor`.
  TenantCopyCursor cursor;
  CIRRUS_FIELDS((1, mutations), (2, rows), (3, cursor));
};

// To the distributor, which passes it to kBackupService of its own node. Fails with
// tenant_not_found, or with an error that satisfies is_gap() if the copy must begin again.
struct CopyTenantRequest {
  static constexpr rpc::MessageSpec kSpec{"backup.copy_tenant", rpc::Access::administrator};
  using Reply = TenantCopyStep;
  // The logs retain the versions after the cursor for this long.
  static constexpr Duration kHoldDuration = 60s;

  uint64_t copy_id = 0;  // Random.
  TenantId tenant = 0;
  std::optional<TenantCopyCursor> cursor;  // Empty in the first request.
  Version min_version = 0;                 // A committed version that the copy must include.
  CIRRUS_FIELDS((1, copy_id), (2, tenant), (3, cursor), (4, min_version));
};

inline bool is_copy_complete(const TenantCopyCursor& cursor, TenantId tenant) {
  return cursor.next_key == get_tenant_range(tenant).end;
}

}  // namespace cirrus::backup
