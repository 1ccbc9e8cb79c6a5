#pragma once

#include <vector>

#include "protocol/mutation.h"

namespace cirrus {

// One committed mutation in a change feed. It is never of a versionstamped type.
struct Change {
  Bytes position;  // The versionstamp of its transaction, and a 4-byte big-endian index.
  MutationType type = MutationType::set;
  Bytes key;
  Bytes value;  // The value, the operand or the end key.

  friend bool operator==(const Change&, const Change&) = default;
};

struct ChangePage {
  std::vector<Change> changes;
  bool has_more = false;  // As in RangeResult.
};

}  // namespace cirrus
