#pragma once

#include <map>

#include "cluster/role.h"
#include "roles/backup/backup_options.h"
#include "roles/backup/step_mutations.h"
#include "rpc/responder.h"

namespace cirrus::backup {

// Serves the steps of clones and exports. Its only state is the version of each recent cursor,
// which its health asks the logs to retain.
class TenantCopier final : public Role {
 public:
  TenantCopier(RoleContext context, const BackupOptions& options)
      : context_(context), options_(options) {}

  // Serves only nodes, because the distributor audits an administrator's request.
  Task<> handle_copy_tenant(CopyTenantRequest request, rpc::Responder<TenantCopyStep> responder);

  // Empty unless a copy is running.
  std::optional<Version> find_retained_version() const;

  RoleHealth get_health() const override;
  std::vector<Metric> get_metrics() const override { return {}; }

 private:
  struct Hold {
    Version version = 0;
    Instant end_time;
  };

  // Requires: this node's view and metadata were current after the request was sent.
  Task<Result<TenantCopyStep>> copy_step(CopyTenantRequest request);
  Result<TenantCopyCursor> make_first_cursor(TenantId tenant) const;
  void renew_hold(uint64_t copy_id, Version version);
  Task<Status> read_changes(Version begin_version, StepMutations& changes);

  RoleContext context_;
  const BackupOptions& options_;
  std::map<uint64_t, Hold> holds_;
};

}  // namespace cirrus::backup
