#pragma once

// Requests from the backup manager to kBackupService. Workers keep no state, and their objects have
// random names. A task therefore has no effect until a manifest lists its objects.

#include "backup/manifest.h"
#include "protocol/wall_clock_messages.h"

namespace cirrus::backup {

struct TaskContext {
  BackupDestination destination;
  SequenceNumber sequence = 0;  // Of the next manifest, for the names of the objects.
  CIRRUS_FIELDS((1, destination), (2, sequence));
};

// From `version` on, the stream's mutations of `range` are or are not duplicates of the owner's.
struct DuplicationChange {
  Version version = 0;
  KeyRange range;
  bool is_duplicate = false;
  CIRRUS_FIELDS((1, version), (2, range), (3, is_duplicate));
};

struct StreamAssignment {
  TeamId team = kNoTeam;
  std::vector<DuplicationChange> changes;  // In order. No range is a duplicate before the first.
  CIRRUS_FIELDS((1, team), (2, changes));
};

struct CopyMutationsReply {
  std::vector<DataObject> objects;
  // Set if the objects end at this version, which lies between the bounds of the request.
  std::optional<Version> reached_version;
  CIRRUS_FIELDS((1, objects), (2, reached_version));
};

// Copies (begin_version, end_version] of the streams. Fails with stream_trimmed or history_diverged
// if the logs no longer have these versions.
struct CopyMutationsRequest {
  static constexpr rpc::MessageSpec kSpec{"backup.copy_mutations"};
  using Reply = CopyMutationsReply;
  static constexpr size_t kMaxCountPerWorker = 8;

  TaskContext context;
  Version begin_version = 0;
  Version end_version = 0;
  HistoryMark history;          // Of `end_version`.
  GenerationId generation = 0;  // Of the view from which `history` derives.
  std::vector<StreamAssignment> streams;
  // If set, the task may stop reading after this time, and report its progress.
  std::optional<Duration> max_read_duration;
  CIRRUS_FIELDS((1, context), (2, begin_version), (3, end_version), (4, history), (5, generation),
                (6, streams), (7, max_read_duration));
};

// Copies a non-empty prefix of `range`, in pages at or after the committed `min_version`.
struct CopyPagesRequest {
  static constexpr rpc::MessageSpec kSpec{"backup.copy_pages"};
  using Reply = PageObject;
  static constexpr size_t kMaxCountPerWorker = 6;

  TaskContext context;
  KeyRange range;
  Version min_version = 0;
  CIRRUS_FIELDS((1, context), (2, range), (3, min_version));
};

// Fails unless the node can read the identity of `destination`.
struct CheckStoreRequest {
  static constexpr rpc::MessageSpec kSpec{"backup.check_store"};
  using Reply = rpc::Empty;

  BackupDestination destination;
  CIRRUS_FIELDS((1, destination));
};

}  // namespace cirrus::backup
