#pragma once

#include "protocol/tenant_messages.h"
#include "roles/distributor/metadata_editor.h"
#include "rpc/service.h"

namespace cirrus::distributor {

// Creates, lists and deletes tenants, and sets their quotas.
class TenantManager {
 public:
  TenantManager(RoleContext context, MetadataEditor& editor, Duration maintenance_interval);

  // Requires: `service` is destroyed before the manager.
  void add_handlers(rpc::Service& service);

 private:
  Task<Result<ListTenantsReply>> handle_list(ListTenantsRequest request);
  Task<Result<rpc::Empty>> handle_change(ChangeTenantsRequest request);
  Task<Result<rpc::Empty>> handle_set_quota(SetTenantQuotaRequest request);

  Task<> synchronize();
  Result<Changes> plan_quota_change(const Metadata& metadata, const SetTenantQuotaRequest& request);
  Task<Status> apply_request(const ChangeTenantsRequest& request);
  Task<Status> check_tenants_are_empty(const std::vector<TenantId>& tenants);
  Task<> unlock_tenants(const std::vector<TenantId>& tenants);
  Task<> remove_stale_locks(Duration interval);
  Result<Changes> plan_changes(const Metadata& metadata, const ChangeTenantsRequest& request) const;

  RoleContext context_;
  MetadataEditor& editor_;
  Mutex deletion_mutex_;  // Held while this manager has tenants locked.
  size_t pending_change_count_ = 0;
  // No quota has changed after this version, unless the count of foreign deltas has.
  MetadataVersion last_quota_version_ = 0;
  int64_t checked_foreign_delta_count_ = 0;
  TaskGroup tasks_;
};

}  // namespace cirrus::distributor
