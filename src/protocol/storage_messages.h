#pragma once

// Requests from clients to storage nodes. All keys are tenant-relative. A read fails with
// wrong_shard, tenant_not_found, transaction_too_old, future_version or process_behind when the
// node cannot answer it exactly.

#include <optional>
#include <vector>

#include "base/packed_list.h"
#include "protocol/proxy_messages.h"

namespace cirrus {

struct ReadContext {
  TenantId tenant = 0;
  Version version = 0;
  // False if the application chose the version: it is served only once known committed.
  bool is_known_committed = true;
  // If not 0, a read of a value or a range waits for no version. The node chooses the newest one up
  // to this limit that it has applied and knows to be committed, as `version` is.
  Version max_version = 0;
  // The client waits for its read version anyway, so such a delay does not slow it.
  uint32_t tolerated_delay_microseconds = 0;
  // The cluster's own read, which must not wait for the tenant's quota. Needs node access.
  bool is_internal = false;
  // Another replica may still answer the read, so a node with a queue refuses it.
  bool is_hedge = false;
  // If not 0, the read leaves its tenant's quota to waiting reads with a higher value. An attempt
  // that risks expiring at the quota sends a value that grows with its served reads.
  uint32_t quota_rank = 0;
  CIRRUS_FIELDS((1, tenant), (2, version), (3, is_known_committed), (4, max_version),
                (5, tolerated_delay_microseconds), (6, is_internal), (7, is_hedge),
                (8, quota_rank));
};

struct GetValueReply {
  std::optional<Bytes> value;
  Version version = 0;  // That was read.
  CIRRUS_FIELDS((1, value), (2, version));
};

struct GetValueRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.get_value", rpc::Access::tenant};
  using Reply = GetValueReply;

  ReadContext context;
  Bytes key;
  CIRRUS_FIELDS((1, context), (2, key));
};

struct GetRangeReply {
  KeyValueList rows;
  // False if `rows` completes the range. True requires at least one row; continue after the last.
  bool has_more = false;
  Version version = 0;  // That was read.
  CIRRUS_FIELDS((1, rows), (2, has_more), (3, version));
};

// The node must own all of `range`. It stops at `row_limit` rows, after the row that reaches
// `byte_limit`, or at its own byte limit.
struct GetRangeRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.get_range", rpc::Access::tenant};
  using Reply = GetRangeReply;

  ReadContext context;
  KeyRange range;
  uint32_t row_limit = 0;   // 0 means no limit.
  uint32_t byte_limit = 0;  // 0 means no limit.
  bool is_reverse = false;
  CIRRUS_FIELDS((1, context), (2, range), (3, row_limit), (4, byte_limit), (5, is_reverse));
};

struct FindOutcomeReply {
  enum class Outcome : uint8_t {
    committed,
    absent,     // No record in the range has the id.
    forgotten,  // The id was not found, and part of the range is past the retention.
  };

  Outcome outcome = Outcome::absent;
  CommitReply commit;
  CIRRUS_FIELDS((1, outcome), (2, commit));
};

// Searches the records in (after_version, min(expiry_version, context.version)] of the outcome
// bucket `context.tenant`. `absent` is final only if context.version >= expiry_version.
struct FindOutcomeRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.find_outcome", rpc::Access::tenant};
  using Reply = FindOutcomeReply;

  ReadContext context;
  CommitId id;
  Version after_version = 0;
  Version expiry_version = 0;
  CIRRUS_FIELDS((1, context), (2, id), (3, after_version), (4, expiry_version));
};

struct WatchFired {
  Version version = 0;
  CIRRUS_FIELDS((1, version));
};

// Sends one item once the key's value differs from `value` at a committed version at or after
// context.version. It is a stream so that the client can cancel it.
struct WatchRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.watch", rpc::Access::tenant, false};
  using Item = WatchFired;

  ReadContext context;
  Bytes key;
  std::optional<Bytes> value;
  CIRRUS_FIELDS((1, context), (2, key), (3, value));
};

struct EstimateSizeReply {
  uint64_t byte_count = 0;
  std::vector<Bytes> split_keys;  // Strictly inside the range, in order.
  CIRRUS_FIELDS((1, byte_count), (2, split_keys));
};

// Estimates the keys and values in `range`, which the node must own.
struct EstimateSizeRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.estimate_size", rpc::Access::tenant};
  using Reply = EstimateSizeReply;

  TenantId tenant = 0;
  KeyRange range;
  uint64_t chunk_bytes = 0;  // If not 0, also returns keys that split the range into such chunks.
  CIRRUS_FIELDS((1, tenant), (2, range), (3, chunk_bytes));
};

}  // namespace cirrus
