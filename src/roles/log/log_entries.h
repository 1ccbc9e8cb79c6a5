#pragma once

#include <vector>

#include "protocol/identifiers.h"

namespace cirrus::log_role {

// Selects the streams whose id modulo `modulus` is `remainder`. Modulus 0 selects one stream.
struct StreamSelector {
  uint32_t modulus = 0;
  uint32_t remainder = 0;

  bool matches(StreamId stream) const {
    return (modulus == 0 ? stream : stream % modulus) == remainder;
  }
};

struct LogEntry {
  StreamId stream = 0;
  Version version = 0;
  Bytes payload;
};

// The selected entries of the versions in (position, end_version].
struct EntryQuery {
  StreamSelector streams;
  Version position = 0;
  Version end_version = 0;
};

// The answer to a query through `end_version`. Each stream's entries are in version order.
struct EntryPage {
  std::vector<LogEntry> entries;
  Version end_version = 0;
};

// From a new log to one of the previous generation. Fails with unavailable if the log ends short.
struct ReadTailRequest {
  static constexpr rpc::MessageSpec kSpec{"log.read_tail"};
  using Reply = EntryPage;

  EntryQuery query;
};

}  // namespace cirrus::log_role
