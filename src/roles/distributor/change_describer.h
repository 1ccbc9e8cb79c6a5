#pragma once

#include "backup/tenant_copy_messages.h"
#include "cluster/audit/audit_log.h"
#include "protocol/backup_messages.h"
#include "protocol/expiry_messages.h"
#include "protocol/feed_messages.h"

namespace cirrus::distributor {

// What the audit events say about the distributor's requests. `metadata` names the tenants.
class ChangeDescriber {
 public:
  explicit ChangeDescriber(const Metadata& metadata) : metadata_(metadata) {}

  ChangeDescriptions operator()(const ChangeTenantsRequest& request) const;
  ChangeDescriptions operator()(const SetTenantQuotaRequest& request) const;
  ChangeDescriptions operator()(const ChangeFeedRequest& request) const;
  ChangeDescriptions operator()(const ChangeTenantLockRequest& request) const;
  ChangeDescriptions operator()(const ResumeExpiryRequest& request) const;
  ChangeDescriptions operator()(const PurgeTenantsRequest& request) const;
  ChangeDescriptions operator()(const RelayConfigurationRequest& relay) const;
  ChangeDescriptions operator()(const backup::CopyTenantRequest& request) const;
  ChangeDescriptions operator()(const BeginRestoreRequest& request) const;
  ChangeDescriptions operator()(const PublishRestoreRequest& request) const;
  ChangeDescriptions operator()(const AbortRestoreRequest& request) const;

 private:
  std::string name_tenant(TenantId id) const;

  const Metadata& metadata_;
};

}  // namespace cirrus::distributor
