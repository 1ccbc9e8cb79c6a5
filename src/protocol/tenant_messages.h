#pragma once

// Tenant management requests to the distributor.
//
// A change applies at most once: its sender lists the tenants, and then transmits it once to the
// same distributor, with a new `request_id`, the listing's `metadata_version`, and an
// `expiry_version` after which it cannot commit. After an error of class unknown_outcome it sends
// CancelTenantChangeRequest. After any other error the change never applies.

#include <vector>

#include "base/packed_list.h"
#include "protocol/metadata.h"

namespace cirrus {

struct ListTenantsReply {
  std::vector<TenantInfo> tenants;  // In name order.
  bool has_more = false;
  uint64_t removed_tenant_count = 0;
  MetadataVersion metadata_version = 0;
  TenantQuota default_quota;
  // A fresh read version, or 0 if the distributor neither enforces expiries nor records outcomes.
  Version committed_version = 0;
  CIRRUS_FIELDS((1, tenants), (2, has_more), (3, removed_tenant_count), (4, metadata_version),
                (5, default_quota), (6, committed_version));
};

// Reflects every tenant change acknowledged before the request.
struct ListTenantsRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.list_tenants", rpc::Access::administrator};
  using Reply = ListTenantsReply;

  KeyRange names;
  uint32_t limit = 0;  // 0 means the server's limit.
  // Unless it is 0, the names and ids are those at this version. The request may then fail with
  // transaction_too_old or future_version.
  Version read_version = 0;
  CIRRUS_FIELDS((1, names), (2, limit), (3, read_version));
};

// The ids of the tenants with `names`, in name order, as a transaction has read them.
struct TenantRead {
  KeyRange names;
  std::vector<TenantId> ids;
  CIRRUS_FIELDS((1, names), (2, ids));
};

// The read conflict ranges of a transaction on ordinary keys.
struct KeyReads {
  TenantId tenant = 0;
  Version read_version = 0;
  KeyRangeList ranges;
  uint32_t conflict_count = 0;  // Of earlier attempts. It only guides the scheduling of retries.
  CIRRUS_FIELDS((1, tenant), (2, read_version), (3, ranges), (4, conflict_count));
};

struct TenantChangeReply {
  Version commit_version = 0;  // 0 if the distributor has no record of the outcome.
  CIRRUS_FIELDS((1, commit_version));
};

// Deletes and creates tenants atomically.
//
// Fails with tenant_not_empty; with tenant_already_exists if `is_exclusive` and a name was created
// by another request; and with not_committed if a read is no longer true. Without an expiry, a
// creation is also not_committed if some tenant has been removed since the caller read
// `removed_tenant_count`, so that a delayed duplicate cannot create a deleted tenant again.
struct ChangeTenantsRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.change_tenants", rpc::Access::administrator};
  using Reply = TenantChangeReply;

  uint64_t request_id = 0;
  uint64_t removed_tenant_count = 0;
  std::vector<TenantId> deleted_tenants;
  std::vector<Bytes> created_names;
  bool is_exclusive = true;
  bool are_deletions_strict = false;  // If true, an absent id fails with tenant_not_found.
  MetadataVersion metadata_version = 0;
  Version expiry_version = 0;
  std::vector<TenantRead> tenant_reads;
  std::optional<KeyReads> key_reads;
  CIRRUS_FIELDS((1, request_id), (2, removed_tenant_count), (3, deleted_tenants),
                (4, created_names), (5, is_exclusive), (6, are_deletions_strict),
                (7, metadata_version), (8, expiry_version), (9, tenant_reads), (10, key_reads));
};

// Checks the names, the key ranges and the size limits. `size_limit_bytes` can only lower the limit
// on the encoded request.
Status validate_tenant_changes(const ChangeTenantsRequest& request,
                               size_t size_limit_bytes = kMaxTransactionBytes);

// Fails with not_committed if some quota may have changed since the caller read `metadata_version`,
// or if the name no longer has the id `tenant`.
struct SetTenantQuotaRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.set_tenant_quota",
                                          rpc::Access::administrator};
  using Reply = TenantChangeReply;

  Bytes name;
  TenantQuota quota;
  MetadataVersion metadata_version = 0;
  bool is_default = false;  // Sets the quota of future tenants, and ignores `name`.
  uint64_t request_id = 0;
  Version expiry_version = 0;
  std::optional<TenantId> tenant;
  CIRRUS_FIELDS((1, name), (2, quota), (3, metadata_version), (4, is_default), (5, request_id),
                (6, expiry_version), (7, tenant));
};

// Cancels a change of tenants or of a quota unless it has applied, and returns its final outcome.
// Fails with commit_unknown_result_fatal if that is no longer recorded.
struct CancelTenantChangeRequest {
  static constexpr rpc::MessageSpec kSpec{"distributor.cancel_tenant_change",
                                          rpc::Access::administrator};
  using Reply = RequestOutcome;

  // Both are those of the change.
  uint64_t request_id = 0;
  MetadataVersion metadata_version = 0;
  CIRRUS_FIELDS((1, request_id), (2, metadata_version));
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
