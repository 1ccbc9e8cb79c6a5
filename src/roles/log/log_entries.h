#pragma once

#include <vector>

#include "protocol/identifiers.h"

namespace cirrus::log_role {

// Selects the streams of log group `remainder` of `modulus`. Modulus 0 selects one stream.
struct StreamSelector {
  uint32_t modulus = 0;
  uint32_t remainder = 0;
  CIRRUS_FIELDS((1, modulus), (2, remainder));

  bool matches(StreamId stream) const {
    return (modulus == 0 ? stream : get_log_group_index(stream, modulus)) == remainder;
  }
};

struct LogEntry {
  StreamId stream = 0;
  Version version = 0;
  Bytes payload;
  CIRRUS_FIELDS((1, stream), (2, version), (3, payload));
};

// The selected entries of the versions in (position, end_version].
struct EntryQuery {
  StreamSelector streams;
  Version position = 0;
  Version end_version = 0;
  CIRRUS_FIELDS((1, streams), (2, position), (3, end_version));
};

// The answer to a query through `end_version`. Each stream's entries are in version order.
struct EntryPage {
  std::vector<LogEntry> entries;
  Version end_version = 0;
  CIRRUS_FIELDS((1, entries), (2, end_version));
};

// From a new log to one of the previous generation. Fails with unavailable if the log ends short.
struct ReadTailRequest {
  static constexpr rpc::MessageSpec kSpec{"log.read_tail"};
  using Reply = EntryPage;

  EntryQuery query;
  CIRRUS_FIELDS((1, query));
};

}  // namespace cirrus::log_role
