#pragma once

// Requests from the distributor and from operators' tools to storage nodes. Keys are absolute.

#include <vector>

#include "base/key_range.h"
#include "protocol/identifiers.h"

namespace cirrus {

struct ShardLoad {
  KeyRange range;
  uint64_t stored_bytes = 0;
  // Recent reads and mutations on this node; an operation counts once more for each KiB.
  double reads_per_second = 0;
  double writes_per_second = 0;
  // Keys strictly inside `range` that halve its bytes and its traffic; empty if there is none.
  Bytes size_split_key;
  Bytes traffic_split_key;
};

struct ShardLoadsReply {
  std::vector<ShardLoad> shards;
};

// Estimates each of `ranges`, and answers in the same order.
struct ShardLoadsRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.get_shard_loads"};
  using Reply = ShardLoadsReply;

  std::vector<KeyRange> ranges;
};

// Succeeds once the node, as a member of `team`, has applied its stream through `move_version`
// and has a complete, durable copy of `range`. Fails with unavailable after about a second.
struct AwaitRangeDurableRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.await_range_durable"};
  using Reply = rpc::Empty;

  TeamId team = kNoTeam;
  KeyRange range;
  Version move_version = 0;  // At or after the version of the delta that began the move.
};

struct RangeDigestReply {
  Bytes end_key;  // The digest covers [range.begin, end_key).
  uint64_t row_count = 0;
  uint64_t digest = 0;
};

// Hashes the rows of `range` at the committed `version`, stopping after the row that reaches
// `byte_limit`. Replicas with the same data return the same reply.
struct RangeDigestRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.get_range_digest", rpc::Access::administrator};
  using Reply = RangeDigestReply;

  KeyRange range;
  Version version = 0;
  uint64_t byte_limit = 0;
};

}  // namespace cirrus
