#pragma once

// Requests from other nodes and from operators' tools to storage nodes. Keys are absolute.

#include <vector>

#include "base/key_range.h"
#include "base/packed_list.h"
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
  // The disk space for each of `stored_bytes`, after prefix encoding and compression.
  double file_ratio = 1;
  CIRRUS_FIELDS((1, range), (2, stored_bytes), (3, reads_per_second), (4, writes_per_second),
                (5, size_split_key), (6, traffic_split_key), (7, file_ratio));
};

struct ShardLoadsReply {
  std::vector<ShardLoad> shards;
  CIRRUS_FIELDS((1, shards));
};

// Estimates each of `ranges`, and answers in the same order.
struct ShardLoadsRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.get_shard_loads"};
  using Reply = ShardLoadsReply;

  std::vector<KeyRange> ranges;
  CIRRUS_FIELDS((1, ranges));
};

struct RangeSizesReply {
  std::vector<uint64_t> byte_counts;
  // With these defaults, a reply is neither outdated nor outdates another one.
  Version applied_version = 0;
  Version durable_version = std::numeric_limits<Version>::max();
  CIRRUS_FIELDS((1, byte_counts), (2, applied_version), (3, durable_version));
};

// As ShardLoadsRequest, but for the sizes alone, which cost far less than split keys.
struct RangeSizesRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.get_range_sizes"};
  using Reply = RangeSizesReply;

  std::vector<KeyRange> ranges;
  // If not 0, the node counts the rows of each range up to this size, instead of sampling them.
  // Each range must then be within one tenant.
  uint64_t max_exact_bytes = 0;
  CIRRUS_FIELDS((1, ranges), (2, max_exact_bytes));
};

// Succeeds once the node, as a member of `team`, has applied its stream through `move_version`
// and has a complete, durable copy of `range`. Fails with unavailable after about a second.
struct AwaitRangeDurableRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.await_range_durable"};
  using Reply = rpc::Empty;

  TeamId team = kNoTeam;
  KeyRange range;
  Version move_version = 0;  // At or after the version of the delta that began the move.
  CIRRUS_FIELDS((1, team), (2, range), (3, move_version));
};

// Succeeds if the node has all of `ranges` on its disk, and follows its stream beyond `version`.
struct ConfirmCopyRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.confirm_copy"};
  using Reply = rpc::Empty;

  std::vector<KeyRange> ranges;
  Version version = 0;
  // The logs may be unable to continue a disk of an earlier version.
  Version min_durable_version = 0;
  CIRRUS_FIELDS((1, ranges), (2, version), (3, min_durable_version));
};

struct FetchPageReply {
  Version version = 0;
  Bytes end_key;  // `rows` are all rows in [range.begin, end_key) at `version`.
  KeyValueList rows;
  CIRRUS_FIELDS((1, version), (2, end_key), (3, rows));
};

// Reads a prefix of `range` at the committed `version`, or at a later committed one if the node no
// longer has that, or its shards have changed since.
struct FetchPageRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.fetch_page"};
  using Reply = FetchPageReply;

  KeyRange range;
  Version version = 0;
  uint64_t byte_limit = 0;
  // How long a node that is fetching the range itself waits for its first key.
  Duration arrival_timeout{};
  CIRRUS_FIELDS((1, range), (2, version), (3, byte_limit), (4, arrival_timeout));
};

struct RangeDigestReply {
  Bytes end_key;  // The digest covers [range.begin, end_key).
  uint64_t row_count = 0;
  uint64_t digest = 0;
  CIRRUS_FIELDS((1, end_key), (2, row_count), (3, digest));
};

// Hashes the rows of `range` at the committed `version`, stopping after the row that reaches
// `byte_limit`. Replicas with the same data return the same reply.
struct RangeDigestRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.get_range_digest", rpc::Access::administrator};
  using Reply = RangeDigestReply;

  KeyRange range;
  Version version = 0;
  uint64_t byte_limit = 0;
  CIRRUS_FIELDS((1, range), (2, version), (3, byte_limit));
};

struct VerifyFileReply {
  uint64_t next_position = 0;  // 0 after the last file.
  uint64_t byte_count = 0;
  CIRRUS_FIELDS((1, next_position), (2, byte_count));
};

// Checks the checksums of one file of the node's copy on the disk. Fails with data_corrupt, and the
// node then replaces its copy.
struct VerifyFileRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.verify_file", rpc::Access::administrator};
  using Reply = VerifyFileReply;

  uint64_t position = 0;  // 0 for the first file.
  CIRRUS_FIELDS((1, position));
};

}  // namespace cirrus
