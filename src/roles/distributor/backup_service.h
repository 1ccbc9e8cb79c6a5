#pragma once

#include <set>

#include "backup/tenant_copy_messages.h"
#include "cluster/audit/audit_log.h"
#include "protocol/backup_messages.h"
#include "protocol/expiry_messages.h"
#include "protocol/tenant_sample_messages.h"
#include "roles/distributor/restore_changes.h"
#include "roles/distributor/tenant_manager.h"
#include "rpc/service.h"

namespace cirrus::distributor {

// Serves the requests of BackupClient, and the changes of a tenant's ExpiryState.
class BackupService {
 public:
  BackupService(RoleContext context, MetadataEditor& editor, TenantManager& tenant_manager);

  // Requires: `service` is destroyed before this object.
  void add_handlers(rpc::Service& service);

 private:
  Task<Result<BackupStatus>> handle_get_status(BackupStatusRequest request);
  Task<Result<TenantSample>> handle_sample_tenant(SampleTenantRequest request);
  Task<Result<rpc::Empty>> handle_relay_configuration(RelayConfigurationRequest relay);
  Task<Result<backup::TenantCopyStep>> handle_copy_tenant(backup::CopyTenantRequest request);
  Task<Result<rpc::Empty>> handle_change_lock(ChangeTenantLockRequest request);
  Task<Result<rpc::Empty>> handle_enable_expiry(EnableExpiryRequest request);
  Task<Result<rpc::Empty>> handle_resume_expiry(ResumeExpiryRequest request);
  Task<Result<rpc::Empty>> handle_purge_tenants(PurgeTenantsRequest request);
  Task<Result<BeginRestoreReply>> handle_begin_restore(BeginRestoreRequest request);
  Task<Result<rpc::Empty>> handle_renew_restore(RenewRestoreRequest request);
  Task<Result<rpc::Empty>> handle_publish_restore(PublishRestoreRequest request);
  Task<Result<rpc::Empty>> handle_abort_restore(AbortRestoreRequest request);

  // Fails with unavailable while the tenants or their rows may change without a commit.
  Task<Status> synchronize_metadata();
  const ClusterState& get_state() const { return context_.views.get()->state; }
  // Requires: a successful synchronize_metadata().
  LeaseContext make_lease_context() const;
  Task<Result<rpc::Empty>> commit_edit(Edit edit);
  Changes plan_expiry_activations(const Metadata& metadata,
                                  const std::vector<TenantId>& tenants) const;
  Task<> maintain_periodically();
  Task<> expire_leases();
  Task<> record_expiry_suspensions();

  RoleContext context_;
  MetadataEditor& editor_;
  TenantManager& tenant_manager_;
  Version read_version_ = 0;  // Of the last synchronize_metadata().
  // The metadata of this salvage has had all its suspensions of expiry recorded.
  std::optional<Version> suspended_salvage_version_;
  // The tenants that wait for their first expiry, and the lock of the delta for some of them.
  std::set<TenantId> enabling_tenants_;
  Mutex enabling_mutex_;
  AuditedHandlers audited_handlers_{context_.runtime};
  TaskGroup tasks_;
};

}  // namespace cirrus::distributor
