#pragma once

// Claims spread the consumers of a queue over different rows. They are hints in the memory of one
// storage node: the client reads the claimed keys as usual, and the resolver decides the conflicts.

#include "protocol/storage_messages.h"

namespace cirrus {

inline constexpr uint32_t kMaxClaimRowCount = 1000;
inline constexpr Duration kMaxClaimWait = 60s;
// Bounds the wait beyond the requested one while all rows are claimed.
inline constexpr Duration kMaxContendedClaimWait = 5s;
// A claim lapses after this time, even if its stream is open.
inline constexpr Duration kClaimTimeout = 2s;
// A waiting request gets a ClaimResult with `is_waiting` at once, and then at about this interval.
inline constexpr Duration kClaimHeartbeatInterval = 500ms;

struct ClaimResult {
  std::vector<Bytes> keys;        // In scan order.
  bool is_limited = false;        // Whether a limit has ended the scan.
  bool has_skipped_rows = false;  // Whether the scan has passed over rows of other claims.
  bool is_waiting = false;        // If set, another item follows.
  bool should_repeat =
      false;  // If set, the wait has ended early; see ClaimRowsRequest::can_repeat.
  CIRRUS_FIELDS((1, keys), (2, is_limited), (3, has_skipped_rows), (4, is_waiting),
                (5, should_repeat));
};

// Claims the first unclaimed rows of `range` at the node's committed version, which is at least
// context.version. The claim lasts until the stream closes.
struct ClaimRowsRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.claim_rows", rpc::Access::tenant, false};
  using Item = ClaimResult;

  ReadContext context;
  uint64_t claim_id = 0;  // Unique on its connection.
  KeyRange range;
  uint32_t row_limit = 0;   // 0 means kMaxClaimRowCount.
  uint32_t byte_limit = 0;  // 0 means the node's own limit.
  bool is_reverse = false;
  // If set, the request waits while all rows are claimed, and this long while there are no rows.
  std::optional<uint32_t> wait_milliseconds;
  // If set, the lapse of a claim ends the wait, and the client repeats the request. Only running
  // clients then compete for the row.
  bool can_repeat = false;
  CIRRUS_FIELDS((1, context), (2, claim_id), (3, range), (4, row_limit), (5, byte_limit),
                (6, is_reverse), (7, wait_milliseconds), (8, can_repeat));
};

// Precedes the close of the stream if the attempt has committed. The claim then lasts until the
// node has applied that commit, so that it does not offer the rows that the commit has removed.
struct ClaimCommittedMessage {
  static constexpr rpc::MessageSpec kSpec{"storage.claim_committed", rpc::Access::tenant};

  uint64_t claim_id = 0;
  Version version = 0;
  CIRRUS_FIELDS((1, claim_id), (2, version));
};

}  // namespace cirrus
