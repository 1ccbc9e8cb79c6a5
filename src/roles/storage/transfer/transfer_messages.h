#pragma once

// Requests between storage nodes. Keys are absolute.

#include <string>

#include "base/key_range.h"
#include "protocol/identifiers.h"
#include "protocol/shard_messages.h"
#include "roles/storage/transfer/file_fingerprint.h"

namespace cirrus::storage {

// The next bytes of one file. Files arrive one after another, each in at least one chunk.
struct CheckpointChunk {
  std::string file_name;
  Bytes data;
  // The receiver has this file already. All such chunks precede the others.
  bool is_held = false;
  // A committed version at or before that of the checkpoint; 0 from a release before 0.5.0.
  Version base_version = 0;
  CIRRUS_FIELDS((1, file_name), (2, data), (3, is_held), (4, base_version));
};

// Streams the files of a new checkpoint of the node's copy of `team`, then ends with
// end_of_stream.
struct CopyCheckpointRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.copy_checkpoint"};
  using Item = CheckpointChunk;

  TeamId team = kNoTeam;
  std::vector<FileFingerprint> held_files;  // What earlier attempts have delivered.
  // The checkpoint replaces a copy, which may be the only one with the rows that this node lacks.
  bool requires_complete_copy = false;
  bool supports_plain_values = false;  // Whether the receiver obeys kPlainValuesFileName.
  CIRRUS_FIELDS((1, team), (2, held_files), (3, requires_complete_copy),
                (4, supports_plain_values));
};

struct ReadableRangesReply {
  std::vector<KeyRange> ranges;  // Empty until a damaged copy has been scanned.
  CIRRUS_FIELDS((1, ranges));
};

// Asks a member of `team` with a damaged or incomplete copy for the ranges that it can read. Any
// other node fails with unavailable.
struct ReadableRangesRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.list_readable_ranges"};
  using Reply = ReadableRangesReply;

  TeamId team = kNoTeam;
  CIRRUS_FIELDS((1, team));
};

struct DescribeConversionReply {
  bool is_pending = false;  // The node has yet to convert its copy, or to finish that.
  CIRRUS_FIELDS((1, is_pending));
};

// Fails unless the node has a complete copy of `team` that keeps up with the team's stream.
struct DescribeConversionRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.describe_conversion"};
  using Reply = DescribeConversionReply;

  TeamId team = kNoTeam;
  CIRRUS_FIELDS((1, team));
};

// One-way: a copy of the node's checkpoint was damaged, so the node verifies its own engine.
struct SuspectDamageMessage {
  static constexpr rpc::MessageSpec kSpec{"storage.suspect_damage"};
};

// Returns the reply of `owner` to `request`, for a sender that cannot reach `owner`.
struct RelayConfirmationRequest {
  static constexpr rpc::MessageSpec kSpec{"storage.relay_confirmation"};
  using Reply = rpc::Empty;

  rpc::Endpoint owner;
  ConfirmCopyRequest request;
  CIRRUS_FIELDS((1, owner), (2, request));
};

}  // namespace cirrus::storage
