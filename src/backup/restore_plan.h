#pragma once

#include <map>

#include "backup/page_sizes.h"
#include "backup/repository.h"

namespace cirrus::backup {

// At most one field is set. With none, it is the latest restorable version.
struct RestorePoint {
  std::optional<Version> version;
  std::optional<UnixTime> time;
};

// The tenants at one version, without staging tenants.
struct TenantCatalog {
  std::map<Bytes, CatalogTenant> tenants;  // By name.
  // The last deletion of each name since the snapshot pass began.
  std::map<Bytes, Version> deletion_versions;
  TenantQuota default_quota;
  PageSizes page_sizes;
};

// The data at `version` consists of the pages of `pass` and the later mutations, all of which are
// in the manifests from pass.first_sequence through `last_sequence`.
//
// Invariant: pass.end.version <= version, so no page is newer than `version`.
struct RestorePlan {
  Version version = 0;
  CompletedPass pass;
  SequenceNumber last_sequence = 0;
  UnixTime window_end_time{};     // By the wall clocks.
  Duration wall_offset{};         // That of the source's ClockState, which its deadlines lack.
  IncarnationId incarnation = 0;  // Of `version`.
};

// Fails with not_restorable, and then lists the windows or the time samples around the point. If
// windows of several incarnations contain the point, it uses the newest.
Task<Result<RestorePlan>> plan_restore(const Repository& repository, RestorePoint point);

// Returns not_restorable if retention has caused `error` in a read for `plan`, or else `error`.
Task<Error> explain_read_error(const Repository& repository, RestorePlan plan, Error error);

Task<Result<TenantCatalog>> read_catalog(const Repository& repository, RestorePlan plan);

std::string describe_window(const RestorableWindow& window);

}  // namespace cirrus::backup
