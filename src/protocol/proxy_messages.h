#pragma once

// Requests from clients to the read version proxies and the commit proxies.

#include <optional>
#include <vector>

#include "protocol/last_write_messages.h"
#include "protocol/mutation.h"
#include "protocol/outcome_record.h"
#include "protocol/set_expiry.h"

namespace cirrus {

struct ReadVersionReply {
  Version version = 0;
  LastWrites last_writes;            // Of the request's `first_reads`.
  bool should_redraw_proxy = false;  // This proxy has more than its share of the requests.
  // A client whose transactions can wait should send its requests this far apart.
  uint32_t request_interval_microseconds = 0;
  // Field 4 must stay unused, because clients of 0.3.0 read it as the version of an accepted loss.
  CIRRUS_FIELDS((1, version), (2, last_writes), (3, should_redraw_proxy),
                (5, request_interval_microseconds));
};

// One request serves every transaction that the client batched into it.
struct ReadVersionRequest {
  static constexpr rpc::MessageSpec kSpec{"read_version_proxy.get_read_version",
                                          rpc::Access::tenant};
  using Reply = ReadVersionReply;

  uint32_t transaction_count = 1;
  FirstReadList first_reads;
  // The outcomes of the client's first reads since its previous request, for the metrics.
  uint32_t hit_count = 0;
  uint32_t miss_count = 0;
  // Set by the distributor, which must confirm its generation while a salvage is pending.
  bool ignores_salvage = false;
  CIRRUS_FIELDS((1, transaction_count), (2, first_reads), (3, hit_count), (4, miss_count),
                (9, ignores_salvage));
};

struct ShardLocation {
  KeyRange range;  // Tenant-relative, clipped to the tenant.
  std::vector<rpc::Endpoint> replicas;
  CIRRUS_FIELDS((1, range), (2, replicas));
};

struct LocateReply {
  std::vector<ShardLocation> shards;  // Adjacent, in key order.
  CIRRUS_FIELDS((1, shards));
};

// Returns a bounded number of the shards that intersect `range`, from its begin, or from its end
// if `is_reverse`. Locations may be stale; storage nodes then answer wrong_shard. Any peer may
// locate an outcome bucket.
struct LocateRequest {
  static constexpr rpc::MessageSpec kSpec{"read_version_proxy.locate", rpc::Access::tenant};
  using Reply = LocateReply;

  TenantId tenant = 0;
  KeyRange range;
  bool is_reverse = false;
  bool includes_all_boundaries = false;  // Otherwise adjacent shards of one team are joined.
  CIRRUS_FIELDS((1, tenant), (2, range), (3, is_reverse), (4, includes_all_boundaries));
};

struct FindTenantReply {
  TenantId tenant = 0;
  std::vector<ShardLocation> shards;  // The tenant's first shards.
  Version min_read_version = 0;       // Below it, the name may have belonged to another tenant.
  CIRRUS_FIELDS((1, tenant), (2, shards), (3, min_read_version));
};

// Reflects every tenant change acknowledged before the request. Fails with tenant_not_found.
struct FindTenantRequest {
  static constexpr rpc::MessageSpec kSpec{"read_version_proxy.find_tenant", rpc::Access::tenant};
  using Reply = FindTenantReply;

  Bytes name;
  CIRRUS_FIELDS((1, name));
};

struct CommitReply {
  Version version = 0;
  uint16_t batch_index = 0;
  // If set, this is not_committed, sent early: the transaction has not committed, and its retry
  // should read at `version` or later, which may not have committed yet.
  bool is_early_conflict = false;
  CIRRUS_FIELDS((1, version), (2, batch_index), (3, is_early_conflict));
};

// Bounds the memory of a commit in storage. FoundationDB counts at least 28 bytes for a mutation,
// and so accepts fewer.
inline constexpr size_t kMaxMutationCount = 400'000;

// All keys are tenant-relative. An error of class unknown_outcome means that the commit may
// apply; the client then sends FindOutcomeRequest. After any other error it never applies.
struct CommitRequest {
  static constexpr rpc::MessageSpec kSpec{"commit_proxy.commit", rpc::Access::tenant};
  using Reply = CommitReply;

  TenantId tenant = 0;
  CommitId id;
  // Unused if `read_ranges` is empty, so a blind write needs no read version.
  Version read_version = 0;
  // The proxy fails with commit_expired unless its batch's version is in
  // [expiry_version - max_commit_expiry, expiry_version].
  Version expiry_version = 0;
  KeyRangeList read_ranges;
  MutationList mutations;
  // Whether every mutation's key or range is a write conflict range, in addition to these.
  bool do_mutations_conflict = true;
  KeyRangeList write_ranges;

  // Both only guide the scheduling of retries. The id is the same for all attempts of one
  // transaction and unique within id.client; the count is that of its earlier conflicts.
  uint64_t transaction_id = 0;
  uint32_t conflict_count = 0;
  bool accepts_early_conflict = false;
  // If set, the commit conflicts with each later creation or deletion of a tenant whose name is in
  // `tenant_map_read_names`. Those ranges are sorted and disjoint; an empty list means all names.
  std::optional<Version> tenant_map_read_version;
  KeyRangeList tenant_map_read_names;
  std::vector<ExpirySpan> expiry_spans;  // In index order. Earlier sets do not expire.
  // The cluster's own commit, which must not wait for the tenant's quota. Needs node access.
  bool is_internal = false;
  bool is_first_in_batch = false;  // If set, the commit gets batch index 0.
  // The earlier transmissions of this attempt that a proxy has told the client to resend.
  uint32_t resend_count = 0;
  CIRRUS_FIELDS((1, tenant), (2, id), (3, read_version), (4, expiry_version), (5, read_ranges),
                (6, mutations), (7, do_mutations_conflict), (8, write_ranges), (9, transaction_id),
                (10, conflict_count), (11, accepts_early_conflict), (12, tenant_map_read_version),
                (13, tenant_map_read_names), (40, expiry_spans), (41, is_internal),
                (50, is_first_in_batch), (51, resend_count));
};

// An attempt with this `conflict_count` or more may hold a read reservation at the sequencer.
inline constexpr uint32_t kMinReservingConflictCount = 5;

// Waits for the version of an early conflict. The reply is a committed version, but not a read
// version: it may miss acknowledged commits, or lie below the requested one.
struct AwaitCommitRequest {
  static constexpr rpc::MessageSpec kSpec{"commit_proxy.await_commit", rpc::Access::tenant};
  using Reply = ReadVersionReply;

  Version version = 0;
  CIRRUS_FIELDS((1, version));
};

}  // namespace cirrus
