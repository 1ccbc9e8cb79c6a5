#pragma once

// Commit proxies ask for the sizes of stored rows, to learn what a commit adds to its tenant.

#include "protocol/storage_messages.h"

namespace cirrus {

struct RowSizes {
  uint64_t byte_count = 0;  // Of the keys, and of the values in their stored form.

  // For a range of several keys: from its first counted row to just after its last.
  KeyRange counted_range;
  bool has_more = false;  // If set, the range may have rows after `counted_range`.

  // For a single key.
  bool has_header = false;
  uint64_t value_checksum = 0;  // Without the header.
  CIRRUS_FIELDS((1, byte_count), (2, counted_range), (3, has_more), (4, has_header),
                (5, value_checksum));
};

struct MeasureRowsReply {
  std::vector<RowSizes> ranges;  // For the first ranges of the request, and at least one.
  CIRRUS_FIELDS((1, ranges));
};

// The node must own all `ranges`, whose keys are tenant-relative. It stops after the row that
// reaches `byte_limit`, or at its own limit. The request uses none of the tenant's read quota.
struct MeasureRowsRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.measure_rows"};
  using Reply = MeasureRowsReply;

  ReadContext context;
  KeyRangeList ranges;
  uint64_t byte_limit = 0;
  uint64_t checksum_seed = 0;
  CIRRUS_FIELDS((1, context), (2, ranges), (3, byte_limit), (4, checksum_seed));
};

}  // namespace cirrus
