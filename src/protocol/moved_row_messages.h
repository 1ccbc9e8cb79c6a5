#pragma once

// How an accepted recovery plan updates rows from the streams of the teams that have held them.

#include <vector>

#include "base/key_range.h"
#include "protocol/identifiers.h"

namespace cirrus {

// `stream` has every mutation of `range` in the versions (begin_version, end_version].
struct StreamSegment {
  KeyRange range;
  StreamId stream = 0;
  Version begin_version = 0;
  Version end_version = 0;
  CIRRUS_FIELDS((1, range), (2, stream), (3, begin_version), (4, end_version));
};

// Asks a node to apply `segments`, in order, to its stranded copy. The first segment of each key
// begins at the version of its rows. The node ignores the message unless its copy is at
// `copy_version`, and its next descriptions show the progress.
struct ContinueRowsMessage {
  static constexpr rpc::MessageSpec kSpec{"storage.continue_rows"};

  Version copy_version = 0;
  std::vector<StreamSegment> segments;
  CIRRUS_FIELDS((1, copy_version), (2, segments));
};

// The same for the FormerCopy with `id`, whose node may serve another copy.
struct ContinueFormerCopyMessage {
  static constexpr rpc::MessageSpec kSpec{"storage.continue_former_copy"};

  uint64_t id = 0;
  ContinueRowsMessage rows;
  CIRRUS_FIELDS((1, id), (2, rows));
};

struct LoggedStreams {
  std::vector<StreamId> streams;  // Sorted.
  // The log serves the versions in (begin_version, end_version]. Both are 0 if it is damaged.
  Version begin_version = 0;
  Version end_version = 0;
  CIRRUS_FIELDS((1, streams), (2, begin_version), (3, end_version));
};

// Asks a log for the streams of its durable entries. The reply may include trimmed ones.
struct ListStreamsRequest {
  static constexpr rpc::MessageSpec kSpec{"log.list_streams"};
  using Reply = LoggedStreams;
};

}  // namespace cirrus
