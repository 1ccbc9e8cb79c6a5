#pragma once

#include "cluster/audit/audit_log.h"
#include "protocol/feed_messages.h"
#include "roles/distributor/deletion_guard.h"
#include "roles/distributor/metadata_editor.h"
#include "rpc/service.h"

namespace cirrus::distributor {

// Creates, lists and deletes tenants, and changes their quotas and feeds.
class TenantManager {
 public:
  TenantManager(RoleContext context, MetadataEditor& editor, Duration maintenance_interval);

  // Requires: `service` is destroyed before the manager.
  void add_handlers(rpc::Service& service);

  // Commits `edit`, which removes `tenant` if that exists. Fails with tenant_not_empty.
  Task<Status> replace_empty_tenant(TenantId tenant, Edit edit);

 private:
  Task<Result<ListTenantsReply>> handle_list(ListTenantsRequest request);
  Task<Result<TenantChangeReply>> handle_change(ChangeTenantsRequest request);
  Task<Result<TenantChangeReply>> handle_set_quota(SetTenantQuotaRequest request);
  Task<Result<TenantChangeReply>> handle_change_feed(ChangeFeedRequest request);
  Task<Result<RequestOutcome>> handle_cancel(CancelTenantChangeRequest request);

  // Returns a read version.
  Task<Version> synchronize();
  // Returns the final result of `request`, if the recorded outcomes determine it.
  template <typename Request>
  std::optional<Status> find_recorded_status(const Request& request) const;
  Result<TenantChangeReply> make_reply(uint64_t request_id, const Status& status) const;
  // Commits the changes of `edit` along with the outcome of `request`, unless that has one.
  template <typename Request>
  Task<Status> commit_once(const Request& request, Edit edit, std::optional<KeyReads> key_reads,
                           bool is_applied = true);
  Result<Changes> plan_quota_change(const Metadata& metadata, const SetTenantQuotaRequest& request);
  Task<Status> apply_request(const ChangeTenantsRequest& request, const Edit& edit,
                             DeletionGuard& guard);
  // Returns whether the key reads of `request` were current at the version of the lock. The locks
  // hold for as long as the count of foreign deltas equals `foreign_delta_count`, which it sets.
  Task<Result<bool>> lock_tenants(const ChangeTenantsRequest& request, const Edit& edit,
                                  int64_t& foreign_delta_count);
  Task<Status> check_tenants_are_empty(const std::vector<TenantId>& tenants,
                                       int64_t foreign_delta_count);
  // Ignores the tenants that are not in `empty_tenants_`.
  void set_unlock_deadline(const std::vector<TenantId>& tenants, Instant deadline);
  // Leaves out the tenants that stay locked for the next transmission of an expired deletion.
  Task<> unlock_tenants(std::vector<TenantId> tenants);
  Task<> remove_stale_locks(Duration interval);
  Result<Changes> plan_changes(const Metadata& metadata, const ChangeTenantsRequest& request) const;

  RoleContext context_;
  MetadataEditor& editor_;
  RunningDeletions deletions_;
  // Tenants that were found empty and have been locked since, unless the count of foreign deltas
  // has changed. The check of many tenants can outlast every expiry, so each stays locked until its
  // deadline here, and the next transmission does not check it again. The deadline is
  // Instant::max() while a request to delete the tenant is queued or running.
  HashMap<TenantId, Instant> empty_tenants_;
  int64_t lock_foreign_delta_count_ = 0;  // Of `empty_tenants_`.
  size_t pending_change_count_ = 0;
  // No quota has changed after this version, unless the count of foreign deltas has.
  MetadataVersion last_quota_version_ = 0;
  int64_t checked_foreign_delta_count_ = 0;
  AuditedHandlers audited_handlers_{context_.runtime};
  TaskGroup tasks_;
};

}  // namespace cirrus::distributor
