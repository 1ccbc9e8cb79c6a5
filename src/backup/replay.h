#pragma once

#include "backup/restore_plan.h"

namespace cirrus::backup {

// Receives the data of a restore. Tenants have their ids in the backup, and keys are relative.
class ReplayTarget {
 public:
  virtual ~ReplayTarget() = default;

  // No earlier call has affected the keys of `rows`.
  virtual Task<Status> write_rows(TenantId tenant, KeyValueList rows) = 0;

  // The mutations must apply after all earlier writes of their keys.
  virtual Task<Status> write_mutations(TenantId tenant, MutationList mutations) = 0;
};

// Sends `target` the writes that produce `tenants` at plan.version. It reads only the manifests,
// the indexes and the blocks of these tenants, and its memory does not depend on their size.
Task<Status> replay_tenants(const Repository& repository, RestorePlan plan,
                            std::vector<TenantId> tenants, ReplayTarget& target);

}  // namespace cirrus::backup
