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
  TenantQuota default_quota;
  CIRRUS_FIELDS((1, tenants), (2, has_more), (3, removed_tenant_count), (4, metadata_version),
                (5, default_quota));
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
  bool is_default = false;  // Sets the quota of future tenants, and ignores `name`.
  CIRRUS_FIELDS((1, name), (2, quota), (3, metadata_version), (4, is_default));
};

// An estimate of the keys and values of one replica, before compression.
struct TenantSize {
  TenantId id = 0;
  Bytes name;
  uint64_t stored_bytes = 0;
  uint64_t quota_bytes = 0;
  CIRRUS_FIELDS((1, id), (2, name), (3, stored_bytes), (4, quota_bytes));
};

// Omits a tenant that does not exist, or that has a shard of which no replica answers.
struct TenantSizesReply {
  std::vector<TenantSize> tenants;  // Largest first.
  CIRRUS_FIELDS((1, tenants));
};

struct MeasureTenantsRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.measure_tenants",
                                          rpc::Access::administrator};
  using Reply = TenantSizesReply;
  static constexpr size_t kMaxTenantCount = 256;

  std::vector<TenantId> tenants;
  CIRRUS_FIELDS((1, tenants));
};

// Among many tenants, it can miss one that is smaller than a shard.
struct FindLargestTenantsRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.find_largest_tenants",
                                          rpc::Access::administrator};
  using Reply = TenantSizesReply;
  static constexpr size_t kMaxTenantCount = 20;
};

struct TenantWrites {
  TenantId tenant = 0;
  uint64_t byte_count = 0;
  CIRRUS_FIELDS((1, tenant), (2, byte_count));
};

// From a commit proxy: the mutations that tenants have sent since its previous message. They tell
// the distributor which tenants to measure.
struct TenantWritesMessage {
  static constexpr rpc::MessageSpec kSpec{"distributor.report_tenant_writes"};

  std::vector<TenantWrites> tenants;
  CIRRUS_FIELDS((1, tenants));
};

}  // namespace cirrus
