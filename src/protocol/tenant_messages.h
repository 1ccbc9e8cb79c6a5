#pragma once

// Tenant management requests to the distributor.

#include <vector>

#include "protocol/metadata.h"

namespace cirrus {

struct ListTenantsReply {
  std::vector<TenantInfo> tenants;  // In name order.
  bool has_more = false;
  uint64_t removed_tenant_count = 0;
  MetadataVersion metadata_version = 0;
  CIRRUS_FIELDS((1, tenants), (2, has_more), (3, removed_tenant_count), (4, metadata_version));
};

// Reflects every tenant change acknowledged before the request.
struct ListTenantsRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.list_tenants", rpc::Access::administrator};
  using Reply = ListTenantsReply;

  KeyRange names;
  uint32_t limit = 0;  // 0 means the server's limit.
  CIRRUS_FIELDS((1, names), (2, limit));
};

// Deletes and creates tenants atomically. After an unknown outcome, send the same request again.
//
// Fails with tenant_not_empty; with tenant_already_exists if `is_exclusive` and a name was created
// by another request; and with not_committed if the request would create a tenant and some tenant
// has been removed since the caller read `removed_tenant_count`. That last check keeps a delayed
// duplicate from creating a deleted tenant again. Deleting an absent id succeeds.
struct ChangeTenantsRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.change_tenants", rpc::Access::administrator};
  using Reply = rpc::Empty;

  uint64_t request_id = 0;
  uint64_t removed_tenant_count = 0;
  std::vector<TenantId> deleted_tenants;
  std::vector<Bytes> created_names;
  bool is_exclusive = true;
  // If true, an absent id fails with tenant_not_found. Clear it before sending the request again,
  // because the first transmission may have deleted the tenant.
  bool are_deletions_strict = false;
  CIRRUS_FIELDS((1, request_id), (2, removed_tenant_count), (3, deleted_tenants),
                (4, created_names), (5, is_exclusive), (6, are_deletions_strict));
};

// Fails with not_committed if some quota may have changed since the caller read `metadata_version`.
// That keeps a delayed duplicate from undoing a later request.
struct SetTenantQuotaRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.set_tenant_quota",
                                          rpc::Access::administrator};
  using Reply = rpc::Empty;

  Bytes name;
  TenantQuota quota;
  MetadataVersion metadata_version = 0;
  CIRRUS_FIELDS((1, name), (2, quota), (3, metadata_version));
};

}  // namespace cirrus
